package proposer

import "time"

// A Total is a sum of times, and how many there were.
type Total struct {
	Sum   time.Duration
	Count uint64
}

func (t *Total) add(sum time.Duration, count int) {
	t.Sum, t.Count = t.Sum+sum, t.Count+uint64(count)
}

// StageTimes say where the writes that this replica has answered spent their time.
type StageTimes struct {
	Gathering  Total // from a write's arrival until its entry is proposed
	Committing Total // from then until a quorum has synced it
	Applying   Total // from then until it is answered, which on a stripe includes its ordering
	// RoundTrip is from a router's sending a write until it has the answer, as routers report it.
	// What it has beyond the other three was spent in the network, or waiting to be read.
	RoundTrip Total
}

func (s *StageTimes) delivered(b *Batch, now time.Duration) {
	forAll := func(each time.Duration) time.Duration { return time.Duration(b.arrived) * each }
	s.Gathering.add(forAll(b.proposedAt-b.receivedAt)-b.arrivedAfterFirst, b.arrived)
	s.Committing.add(forAll(b.committedAt-b.proposedAt), b.arrived)
	s.Applying.add(forAll(now-b.committedAt), b.arrived)
}

// StageTimes returns the totals since the Proposer was made.
func (p *Proposer) StageTimes() StageTimes { return p.stageTimes }
