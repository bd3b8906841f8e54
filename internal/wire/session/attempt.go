package session

import "time"

// LastAttempt returns how long the shard had the last attempt of a write that has ended, or 0 if it was never sent.
// One that was not answered counts until its deadline.
func (w *Write) LastAttempt() time.Duration {
	p := &w.progress
	if p.roundTrip == 0 && p.sentAt != 0 {
		return p.answerBy - p.sentAt
	}
	return p.roundTrip
}

// Settled reports whether a write that has ended is a swap that failed, and whose reply is that of a linearizable read of its keys.
func (w *Write) Settled() bool { return w.progress.settled }
