package replica

import (
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// To a router, a few lost packets in a row look like a cut, and among many routers that is always happening to one.
// A move of leadership holds up the writes of all. So the more routers reach the leader for each that does not,
// the longer a complaint about it must last before it counts. It must also last if this replica loses packets to that router too,
// since the next leader would then do no better. None of that holds if the router has found the path cut: see shardapi.Complaint.
// See journal/bugs/one-routers-losses-moved-the-leader.md.
const (
	fewRouters         = 8 // or fewer are believed at once
	patienceEachRouter = 100 * time.Millisecond
	// mostPatience outlasts the third time that TCP sends a packet again, which is 1.4 s after the first.
	mostPatience = 1500 * time.Millisecond
	lossCounts   = 10 * time.Second
	// A router repeats its complaint well within this time.
	complaintLasts = 400 * time.Millisecond
)

// A complaint is one router's unbroken claim that it cannot reach the leader of a term.
type complaint struct {
	term         uint64
	since, until time.Duration
}

func (k *complaint) stands(term uint64, now time.Duration) bool {
	return k.term == term && now < k.until
}

func (k *complaint) repeat(term uint64, now time.Duration) {
	if !k.stands(term, now) {
		k.term, k.since = term, now
	}
	k.until = now + complaintLasts
}

func complaintPatience(routers, complaining int, lossy bool) time.Duration {
	if lossy {
		return mostPatience
	}
	return min(patienceEachRouter*time.Duration(max(routers-fewRouters, 0))/time.Duration(complaining), mostPatience)
}

// hearUnreached passes on which replicas a router cannot reach, or answers its roll call.
func (c *core) hearUnreached(from *router, payload []byte) error {
	said, err := shardapi.ParseComplaint(payload)
	if err != nil {
		return err
	}
	c.drive(func(n *consensus.Node) {
		status, replicas := n.Status(), said.Unreached
		if replicas == shardapi.RollCall {
			from.conn.Send(shardapi.FramePresent, shardapi.Present{Slack: time.Duration(status.SlackTicks) * tickEvery}.Append)
			return
		}
		if status.Leader != 0 && replicas.Has(status.Leader) && !c.heedsComplaintLocked(from, status.Term) && !said.Cut.Has(status.Leader) {
			replicas &^= shardapi.Only(status.Leader)
		}
		n.Unreached(consensus.Set(replicas))
	})
	return nil
}

// heedsComplaintLocked notes that a router cannot reach the leader, and reports whether that has lasted long enough.
func (c *core) heedsComplaintLocked(from *router, term uint64) bool {
	now, complaining := c.now(), 0
	from.complaint.repeat(term, now)
	for r := range c.routers {
		if r.complaint.stands(term, now) {
			complaining++
		}
	}
	return now-from.complaint.since >= complaintPatience(len(c.routers), complaining, from.conn.LostWithin(lossCounts))
}
