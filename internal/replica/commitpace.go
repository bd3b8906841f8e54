package replica

import "time"

const (
	// Commits that are this far apart are slow. Until they have been quick for slowFor, more such are expected.
	slowCommit, slowFor = time.Second, 10 * time.Second
	// A stripe that is slower than this is better excluded. Reads of every key wait for several of its commits, and would fail.
	mostCommitWait = 2 * time.Second
	standByEvery   = 400 * time.Millisecond
	// The pace is the mean of about so many commits. One that is late must not cost an exclusion, which takes five more to end.
	usualOf = 8
)

// A commitPace tells a stripe with slow disks when to report between its commits. If it reported only with them,
// reads would have it excluded between any two, and it would skip every write.
type commitPace struct {
	index                              uint64
	committedAt, reportedAt, slowUntil time.Duration
	usual                              time.Duration // between commits, since they became slow
}

// wantsReport takes the index of the last committed entry. It must be called several times in standByEvery.
func (p *commitPace) wantsReport(index uint64, now time.Duration) bool {
	if index != p.index {
		gap := now - p.committedAt
		if p.usual += (gap - p.usual) / usualOf; now >= p.slowUntil {
			p.usual = gap
		}
		if p.index == 0 || p.usual > mostCommitWait {
			p.slowUntil = 0
		} else if gap > slowCommit {
			p.slowUntil = now + slowFor
		}
		p.index, p.committedAt, p.reportedAt = index, now, now
	}
	if now >= p.slowUntil || now-p.committedAt > mostCommitWait || now-p.reportedAt < standByEvery {
		return false
	}
	p.reportedAt = now
	return true
}
