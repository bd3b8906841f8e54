package consensus

// A leader that is short of CPU holds up its followers too, so none gets ahead of it, and no job waits long by its own ticks.
// It is known by how late its ticks come, of which each replica keeps a moving average.
const (
	// StarvedLateness is the average from which a leader may be starved. One late tick counts for at most mostLateness.
	StarvedLateness = 256
	mostLateness    = 6 * StarvedLateness
	latenessSpan    = 16 // ticks

	starvedFactor = 4 // by which its peers must be less late
)

// Late tells the Node, before a tick, how long its process has waited for a core.
func (n *Node) Late(lateness int) { n.examiner.noteLate(lateness) }

func (x *examiner) noteLate(lateness int) {
	x.lateness += (min(lateness, mostLateness) - x.lateness) / latenessSpan
	x.circling.starved = x.circling.starved || x.lateness >= StarvedLateness
}

// hasLessCPU reports whether a peer would be starved if it led, and is much later than this replica.
func (x *examiner) hasLessCPU(id uint64) bool {
	return x.peers[id].lateness >= max(StarvedLateness, 2*x.lateness)
}

// starved reports whether this leader has much less CPU than the peers that would go on without it.
func (x *examiner) starved() bool {
	better := 0
	for _, id := range x.members.voters {
		if id != x.id && x.isFit(id) && starvedFactor*x.peers[id].lateness < x.lateness {
			better++
		}
	}
	return x.lateness >= StarvedLateness && better >= x.members.quorum()
}
