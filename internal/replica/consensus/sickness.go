package consensus

import (
	"slices"
	"time"
)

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
	wellAt  int // since when it has been answering, reached by all routers, not ill and not on a much slower machine

	// The leader had applied index mark at markedAt. Both move on once the replica has applied it too,
	// so their age shows how far behind it is.
	mark     uint64
	markedAt int
}

// An examiner keeps a leader's charts.
type examiner struct {
	*view
	reach *reach

	charts         map[uint64]*chart
	slowness       Slowness
	circling       circling
	lateness       int           // see Late
	distance       time.Duration // Message.Distance
	answeringTicks int           // how long large replies have lately held up this replica's state
}

func (x *examiner) startCharts() {
	*x.chartOf(x.id) = chart{wellAt: x.now}
	for id := range x.peers {
		*x.chartOf(id) = chart{wellAt: x.now, markedAt: x.now}
	}
}

func (x *examiner) chartOf(id uint64) *chart {
	if x.charts[id] == nil {
		x.charts[id] = new(chart)
	}
	return x.charts[id]
}

// handoverFailed has both ends of a handover judged afresh.
func (x *examiner) handoverFailed(to uint64) {
	own := x.chartOf(x.id)
	own.score, own.illness, x.chartOf(to).wellAt = 0, "", x.now
}

// examine updates every voter's chart.
func (x *examiner) examine() {
	var causes [8]Illness
	for i, id := range x.members.voters {
		c := x.chartOf(id)
		c.wait, causes[i%len(causes)] = x.longestWait(id, c)
		x.fadePeak(id, c)
		c.peak = min(max(c.peak, c.wait), maxTimeoutTicks)
	}
	for i, id := range x.members.voters {
		c := x.chartOf(id)
		if id != x.id && !x.isFit(id) {
			*c = chart{wellAt: x.now, markedAt: x.now, illness: c.illness, score: c.score}
			continue
		}
		excess := x.excessWait(id)
		if id == x.id && x.starved() {
			excess, causes[i%len(causes)] = max(excess, sickScore/starvedFactor), Starved
		}
		if excess > 0 {
			c.score = min(c.score+excess, 2*sickScore)
		} else {
			c.score = max(c.score-mendPerTick, 0)
		}
		if c.score >= sickScore && c.illness == "" {
			c.illness = causes[i%len(causes)]
			x.log.Warn("a replica is sick", "replica", x.name(id), "why", c.illness)
		} else if c.score == 0 {
			c.illness = ""
		}
		if c.illness != "" || x.reach.isUnreached(id) || x.onSlowerMachine(id) {
			c.wellAt = x.now
		}
	}
}

// fadePeak is slow for a replica that has applied nothing new. It may only be waiting for the others, which does not show that it is quick.
func (x *examiner) fadePeak(id uint64, c *chart) {
	applied := x.AppliedBy(id)
	if id == x.id {
		applied = x.applied.Index
	}
	if x.now%idleFadeTicks == 0 || x.now%fadeTicks == 0 && applied != c.fadedAt {
		c.peak, c.fadedAt = c.peak-1, applied
	}
}

// longestWait returns the age of a replica's oldest unfinished work, and the illness that this would be a sign of.
func (x *examiner) longestWait(id uint64, c *chart) (int, Illness) {
	disk, apply, behind := x.health.disk.age(x.now), x.health.apply.age(x.now), 0
	if p := x.peers[id]; p != nil {
		if p.applied >= c.mark {
			c.mark, c.markedAt = x.applied.Index, x.now
		}
		disk, apply, behind = p.diskTicks, p.applyTicks, x.now-c.markedAt-reportTicks-x.extraTimeout()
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
func (x *examiner) excessWait(id uint64) int {
	peaks := make([]int, 0, 8)
	for _, other := range x.members.voters {
		if other != id && (other == x.id || x.isFit(other)) {
			peaks = append(peaks, x.chartOf(other).peak)
		}
	}
	if len(peaks) == 0 {
		return 0
	}
	slices.Sort(peaks)
	wait, usual := x.chartOf(id).wait, peaks[min(x.members.quorum()-1, len(peaks))-1]
	if id == x.id {
		// Followers' reports may be out of date, so the leader blames itself only if one of them is also ahead of it.
		if to := x.successor(); to == 0 || x.peers[to].applied <= min(x.applied.Index, x.syncedIndex()) {
			return 0
		}
		// Count the disk's wait only up to the last entry applied: until then the followers were committing without it.
		wait = max(x.health.disk.age(x.health.appliedAt), x.health.apply.age(x.now))
		usual = max(usual, x.answeringTicks)
	}
	return wait - 2*usual - allowedTicks - x.extraTimeout()
}

// SetAnswering tells a leader, before each tick, whether its state is building large replies. Followers are spared
// that work and so get ahead. It is not counted as sickness, since any other leader would have the same work.
func (n *Node) SetAnswering(answering bool) { n.examiner.setAnswering(answering) }

func (x *examiner) setAnswering(answering bool) {
	if answering {
		x.answeringTicks = max(x.answeringTicks, x.health.apply.age(x.now))
	} else if len(x.health.apply) == 0 || x.now%2 == 0 {
		x.answeringTicks = max(x.answeringTicks-1, 0)
	}
}

// IllnessOf returns what this leader finds slow on a replica that is answering. Other replicas find nothing.
func (n *Node) IllnessOf(id uint64) Illness { return n.examiner.illnessOf(id) }

func (x *examiner) illnessOf(id uint64) Illness {
	if !x.Serving() || (id != x.id && !x.isFit(id)) {
		return ""
	}
	return x.chartOf(id).illness
}

// stalled reports whether clients are waiting for this leader, or will be once its unsynced entries fill their room.
func (x *examiner) stalled() bool {
	return x.excessWait(x.id) > 0 && (!x.Serving() || x.now-x.health.appliedAt >= stallTicks || x.health.disk.age(x.now) >= 2*stallTicks)
}

// successor returns the follower that could best lead, or 0. It is a sick one only if all are, and a stranded one only if this replica is too.
func (x *examiner) successor() uint64 {
	if id := x.bestOf(x.members.voters, func(id uint64) bool { return x.chartOf(id).wellAt < x.now }); id != 0 {
		return id
	}
	return x.bestOf(x.members.voters, func(id uint64) bool { return !x.peers[id].unreached.Has(id) || x.reach.unreached().Has(x.id) })
}
