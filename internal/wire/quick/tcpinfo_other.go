//go:build !linux

package quick

import "time"

// Resent is known only on Linux.
func (*Socket) Resent() (segments uint32) { return 0 }

// SteadyTrip is known only on Linux.
func (*Socket) SteadyTrip() time.Duration { return 0 }

// QueueDelay returns 0, since the system does not tell.
func (s *Socket) QueueDelay() time.Duration { return 0 }
