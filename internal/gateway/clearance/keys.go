package clearance

import (
	"errors"
	"time"

	"example.com/keyspace.git/internal/gateway/encryption"
)

// The gateway writes only with a key that every ready apiserver has itself been seen to write with. So it stores nothing that is harder to
// read than an apiserver's own writes, and it gives an old key up soon after they do. See journal/encrypting-direct-writes.md.

const (
	// An apiserver shows no sign when it takes up another key, so encrypted resources are probed this often.
	probeKeyEvery = 5 * time.Second
	// An apiserver's own Lease under another key counts for at least this long, which is until it should have been renewed.
	otherKeyCounts = 15 * time.Second
)

var (
	errKeyUntested = errors.New("it has yet to show that it writes with the gateway's present key, or with none if that has none")
	errOtherKey    = errors.New("the store shows that an apiserver encrypts its own Lease otherwise than the gateway's --encryption-provider-config says")
)

// leaseKeys has the apiservers' own Leases that were last renewed with another key than the gateway's, by their names.
type leaseKeys map[string]otherKey

type otherKey struct {
	ours   encryption.ID
	seenAt time.Time
}

func (l leaseKeys) learn(lease string, ours encryption.ID, same bool) {
	if same {
		delete(l, lease)
	} else {
		l[lease] = otherKey{ours, time.Now()}
	}
}

// fault takes the last time at which an apiserver was shown to write with the gateway's key.
func (l leaseKeys) fault(key encryption.ID, confirmedAt time.Time) error {
	for _, other := range l {
		if other.ours == key && (time.Since(other.seenAt) < otherKeyCounts || other.seenAt.After(confirmedAt)) {
			return errOtherKey
		}
	}
	return nil
}
