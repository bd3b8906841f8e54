package consensus

import "slices"

// A leader judges every voter, itself too, by comparing how long work waits there with how long it waits on
// the others. So overload, or a stall that all share, makes nobody sick.
//
// At each tick, a replica's score rises by its wait minus twice the others' wait and allowedTicks. If that is not positive, the score
// falls. A replica that stops is thus sick in about ten ticks, and one that is always a little slow in a second.
const (
	allowedTicks = 2 // a wait this short is never held against a replica
	sickScore    = 40
	mendPerTick  = 2

	fadeTicks, idleFadeTicks = 2, 8 // see fadePeak

	// A follower says what it has applied only when it answers, so that news may be this old.
	reportTicks = idleHeartbeatTicks + 2*heartbeatTicks
)

// An Illness says what is slow on a replica. It is empty for one that keeps up.
type Illness string

// The illnesses.
const (
	SlowDisk  Illness = "its disk is slower than its peers'"
	SlowApply Illness = "it applies the log slower than its peers"
	Starved   Illness = "it has less CPU than its peers"
	Behind    Illness = "it has fallen behind its peers"
)

// A chart is what a leader has seen of one voter.
type chart struct {
	wait  int // in ticks
	peak  int // of recent waits; it fades, since a shared stall may end later for one replica than for another
	score int

	fadedAt uint64 // the index that it had applied when peak last fell

	illness Illness
	wellAt  int // since when it has been answering, reached by all routers and not ill

	// The leader had applied index mark at markedAt. Both move on once the replica has applied it too,
	// so their age shows how far behind it is.
	mark     uint64
	markedAt int
}

// examine updates every voter's chart.
func (n *Node) examine() {
	var causes [8]Illness
	for i, id := range n.members.voters {
		c := n.chartOf(id)
		c.wait, causes[i%len(causes)] = n.longestWait(id, c)
		n.fadePeak(id, c)
		c.peak = min(max(c.peak, c.wait), maxTimeoutTicks)
	}
	for i, id := range n.members.voters {
		c := n.chartOf(id)
		if id != n.id && !n.isFit(id) {
			*c = chart{wellAt: n.now, markedAt: n.now, illness: c.illness, score: c.score}
			continue
		}
		excess := n.excessWait(id)
		if id == n.id && n.starved() {
			excess, causes[i%len(causes)] = max(excess, sickScore/starvedFactor), Starved
		}
		if excess > 0 {
			c.score = min(c.score+excess, 2*sickScore)
		} else {
			c.score = max(c.score-mendPerTick, 0)
		}
		if c.score >= sickScore && c.illness == "" {
			c.illness = causes[i%len(causes)]
			n.log.Warn("a replica is sick", "replica", n.name(id), "why", c.illness)
		} else if c.score == 0 {
			c.illness = ""
		}
		if c.illness != "" || n.isUnreached(id) {
			c.wellAt = n.now
		}
	}
}

// fadePeak is slow for a replica that has applied nothing new. It may only be waiting for the others, which does not show that it is quick.
func (n *Node) fadePeak(id uint64, c *chart) {
	applied := n.AppliedBy(id)
	if id == n.id {
		applied = n.applied.Index
	}
	if n.now%idleFadeTicks == 0 || n.now%fadeTicks == 0 && applied != c.fadedAt {
		c.peak, c.fadedAt = c.peak-1, applied
	}
}

func (n *Node) chartOf(id uint64) *chart {
	if id == n.id {
		return &n.policy.chart
	}
	return &n.peers[id].chart
}

// longestWait returns the age of a replica's oldest unfinished work, and the illness that this would be a sign of.
func (n *Node) longestWait(id uint64, c *chart) (int, Illness) {
	disk, apply, behind := n.health.disk.age(n.now), n.health.apply.age(n.now), 0
	if p := n.peers[id]; p != nil {
		if p.applied >= c.mark {
			c.mark, c.markedAt = n.applied.Index, n.now
		}
		disk, apply, behind = p.diskTicks, p.applyTicks, n.now-c.markedAt-reportTicks-n.extraTimeout()
	}
	switch wait := max(disk, apply, behind); {
	case 2*disk >= wait:
		return wait, SlowDisk
	case apply == wait:
		return wait, SlowApply
	default:
		return wait, Behind
	}
}

// excessWait returns by how much a replica's wait exceeds what is allowed beside the quickest peers that would make a quorum with it.
func (n *Node) excessWait(id uint64) int {
	peaks := make([]int, 0, 8)
	for _, other := range n.members.voters {
		if other != id && (other == n.id || n.isFit(other)) {
			peaks = append(peaks, n.chartOf(other).peak)
		}
	}
	if len(peaks) == 0 {
		return 0
	}
	slices.Sort(peaks)
	wait, usual := n.chartOf(id).wait, peaks[min(n.members.quorum()-1, len(peaks))-1]
	if id == n.id {
		// Followers' reports may be out of date, so the leader blames itself only if one of them is also ahead of it.
		if to := n.successor(); to == 0 || n.peers[to].applied <= min(n.applied.Index, n.syncedIndex()) {
			return 0
		}
		// Count the disk's wait only up to the last entry applied: until then the followers were committing without it.
		wait = max(n.health.disk.age(n.health.appliedAt), n.health.apply.age(n.now))
		usual = max(usual, n.policy.answeringTicks)
	}
	return wait - 2*usual - allowedTicks - n.extraTimeout()
}

// SetAnswering tells a leader, before each tick, whether its state is building large replies. Followers are spared
// that work and so get ahead. It is not counted as sickness, since any other leader would have the same work.
func (n *Node) SetAnswering(answering bool) {
	if p := &n.policy; answering {
		p.answeringTicks = max(p.answeringTicks, n.health.apply.age(n.now))
	} else if len(n.health.apply) == 0 || n.now%2 == 0 {
		p.answeringTicks = max(p.answeringTicks-1, 0)
	}
}

// IllnessOf returns what this leader finds slow on a replica that is answering. Other replicas find nothing.
func (n *Node) IllnessOf(id uint64) Illness {
	if !n.Serving() || (id != n.id && !n.isFit(id)) {
		return ""
	}
	return n.chartOf(id).illness
}
