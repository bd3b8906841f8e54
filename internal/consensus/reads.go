package consensus

// reads holds linearizable reads. Each passes through the three lists in turn.
type reads struct {
	next      []read // arrived after the round under way began
	inRound   []read // wait for a quorum to confirm that we still lead
	confirmed []read // wait for the state
}

type read struct {
	index uint64
	done  func(ok bool)
}

// Read calls done(true) once the state holds every entry that was committed, or
// was in this leader's log, when Read was called. Waiting for the whole log, not
// just its committed part, is what lets a read settle a write that timed out.
// If the Node stops leading first, it calls done(false). Done must not call the Node.
func (n *Node) Read(done func(ok bool)) {
	if !n.Serving() {
		done(false)
		return
	}
	n.reads.next = append(n.reads.next, read{index: n.last.Index, done: done})
	n.startReadRound()
	n.flush()
}

// startReadRound asks a quorum on behalf of the reads that are waiting. Raft
// repeats the question with each heartbeat, and forgets it when the term ends.
func (n *Node) startReadRound() {
	if r := &n.reads; len(r.inRound) == 0 && len(r.next) > 0 {
		r.inRound, r.next = r.next, nil
		n.raft.ReadIndex(nil)
	}
}

func (n *Node) readRoundConfirmed() {
	r := &n.reads
	r.confirmed, r.inRound = append(r.confirmed, r.inRound...), nil
	n.releaseReads()
	n.startReadRound()
}

func (n *Node) releaseReads() {
	r := &n.reads
	for len(r.confirmed) > 0 && r.confirmed[0].index <= n.applied.Index {
		r.confirmed[0].done(true)
		r.confirmed[0].done, r.confirmed = nil, r.confirmed[1:]
	}
}

func (n *Node) failReads() {
	for _, list := range [][]read{n.reads.confirmed, n.reads.inRound, n.reads.next} {
		for _, r := range list {
			r.done(false)
		}
	}
	n.reads = reads{}
}
