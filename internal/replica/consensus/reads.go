package consensus

import (
	"bytes"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// reads holds linearizable reads. Each passes through the first three lists in turn.
type reads struct {
	*view

	next      []read // arrived after the round under way began
	inRound   []read // wait for a quorum to confirm that we still lead
	confirmed []read // wait for the state

	withEntries []read // pass through none of those

	asked uint64 // how many times a quorum has been
}

type read struct {
	index uint64
	done  func(ok bool)
}

// Read calls done(true) once the state holds every entry that was committed, or
// was in this leader's log, when Read was called. Waiting for the whole log, not
// just its committed part, is what lets a read settle a write that timed out.
// If the Node stops leading first, it calls done(false). Done must not call the Node.
func (n *Node) Read(done func(ok bool)) { n.readThrough(n.last.Index, done) }

// ReadCommitted is Read for a reader to whom the entries that are not yet committed make no difference.
func (n *Node) ReadCommitted(done func(ok bool)) { n.readThrough(n.commit, done) }

func (n *Node) readThrough(index uint64, done func(ok bool)) {
	if !n.Serving() {
		done(false)
		return
	}
	n.reads.next = append(n.reads.next, read{index: index, done: done})
	n.reads.startReadRound()
	n.flush()
}

// ReadWithProposal is Read for one that began before the entry that has just been proposed. It needs no round of its own:
// if that entry commits, no later leader had committed any when it was made.
func (n *Node) ReadWithProposal(done func(ok bool)) { n.reads.readWithProposal(done) }

func (r *reads) readWithProposal(done func(ok bool)) {
	r.withEntries = append(r.withEntries, read{index: r.last.Index, done: done})
}

// Vouches stands in for a round of Read, for a reader that asks the replicas itself. If a reign's leader and
// enough of its voters for a majority each vouch after a read began, no later leader had been elected by
// then, and the leader's state holds all that Read would have waited for. It takes no clock.
func (n *Node) Vouches(r shardapi.Reign) bool {
	if r.Leader == 0 || r.Leader != n.leader || r.Term != n.term || r.History != n.Name() || n.recovery.stage != proven || n.retired {
		return false
	}
	if r.Roster != n.members.active.Version || r.Voters != len(n.members.voters) || !n.members.votes(n.id) {
		return false
	}
	// With the whole log applied, no change of members is under way.
	return r.Leader != n.id || n.Serving() && n.applied.Index == n.last.Index
}

// startReadRound asks a quorum on behalf of the reads that are waiting. Raft
// repeats the question with each heartbeat, and forgets it when the term ends.
func (r *reads) startReadRound() {
	if len(r.inRound) == 0 && len(r.next) > 0 {
		r.inRound, r.next = r.next, nil
		r.askQuorum()
	}
}

// askQuorum is repeated when the members change. Raft counts the answers only when one comes, and a leader that is left alone gets none.
func (r *reads) askQuorum() {
	if len(r.inRound) > 0 {
		r.asked++
		r.raft.ReadIndex(r.question())
	}
}

func (r *reads) question() []byte { return codec.AppendUint(nil, r.asked) }

// quorumAnswered ignores the answer to any question but the last, which may be older than the reads in the round.
func (r *reads) quorumAnswered(question []byte) {
	if bytes.Equal(question, r.question()) {
		r.readRoundConfirmed()
	}
}

func (r *reads) readRoundConfirmed() {
	r.confirmed, r.inRound = append(r.confirmed, r.inRound...), nil
	r.releaseReads()
	r.startReadRound()
}

func (r *reads) releaseReads() {
	r.confirmed, r.withEntries = r.releaseApplied(r.confirmed), r.releaseApplied(r.withEntries)
}

func (r *reads) releaseApplied(list []read) (rest []read) {
	for ; len(list) > 0 && list[0].index <= r.applied.Index; list = list[1:] {
		list[0].done(true)
		list[0].done = nil
	}
	return list
}

func (r *reads) failReads() {
	for _, list := range [][]read{r.withEntries, r.confirmed, r.inRound, r.next} {
		for _, r := range list {
			r.done(false)
		}
	}
	*r = reads{view: r.view, asked: r.asked}
}
