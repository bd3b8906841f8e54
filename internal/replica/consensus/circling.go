package consensus

// On starved machines the load silences whichever replica leads. Its followers or its routers then depose it, and the routers
// send the whole load again to the next. So once a starved replica has seen several leaders in quick succession,
// each further one gets twice as long to be heard. Faults on sound machines, however frequent, change nothing here.
const (
	quickReignTicks = 400
	leadersInCircle = 4
	mostCircleSteps = 4
)

// A circling counts the leaders that have followed each other quickly.
type circling struct {
	leaders   int
	term      uint64 // of the latest
	changedAt int
	starved   bool // this replica has been, since the first of them
}

func (c *circling) over(now int) bool { return now-c.changedAt > quickReignTicks }

func (c *circling) noteLeader(term uint64, now int) {
	if term == c.term {
		return
	}
	if c.over(now) {
		*c = circling{}
	}
	c.leaders, c.term, c.changedAt = c.leaders+1, term, now
}

// doublings returns how many times the waits for a leader are doubled.
func (c *circling) doublings(now int) int {
	if !c.starved || c.over(now) {
		return 0
	}
	return min(max(c.leaders-leadersInCircle+1, 0), mostCircleSteps)
}

// slowCircling runs when a leader becomes known. Routers add the rise in the election timeout to their own patience.
func (n *Node) slowCircling() {
	c := &n.examiner.circling
	c.noteLeader(n.term, n.now)
	n.timeout = max(n.timeout, min(n.minTimeout<<c.doublings(n.now), maxTimeoutTicks))
}
