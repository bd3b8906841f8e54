package served

import "time"

// A round of writes to every node costs each a system call and several packets, however little it brings. So after one, a feed
// gathers its changes for a while, and they share the next. The first change after a calm never waits. See journal/cheaper-events.md.
const (
	gatherPerWatch             = 100 * time.Microsecond
	leastGather, longestGather = time.Millisecond, 100 * time.Millisecond
)

// gatherLocked follows each round, and each change.
func (f *Feed) gatherLocked() {
	length := min(time.Duration(f.log.Readers())*gatherPerWatch, longestGather)
	if f.byName || f.gathering || length < leastGather {
		return
	}
	f.gathering = true
	f.log.Gather(turnBytes)
	time.AfterFunc(length, f.releaseGathered)
}

func (f *Feed) releaseGathered() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.gathering = false
	if f.log != nil && f.log.Release() {
		f.gatherLocked()
	}
}
