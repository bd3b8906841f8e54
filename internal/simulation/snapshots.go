package simulation

import (
	"bytes"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keyspace/internal/consensus"
)

// planSnapshot saves snapshots and truncates the log far more often than the product does.
func (p *process) planSnapshot() {
	p.later(p.between(100*time.Millisecond, 2*time.Second), func() {
		if !p.node.Status().Readable || p.conf == nil {
			p.planSnapshot()
			return
		}
		at, conf, snapshot := p.applied, p.conf, p.store.Snapshot()
		p.saving = snapshot
		p.once(&p.diskStalled, p.upTo(500*time.Millisecond), func() {
			defer p.planSnapshot()
			if p.saving != snapshot {
				return
			}
			err := p.log.SaveSnapshot(&raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: conf}, writerOf(snapshot))
			p.abandonSnapshot()
			if err = errors.Join(err, p.log.Truncate(pick(p.world, at.Index+1, p.node.NeededFrom()))); err != nil {
				p.explain(err)
			}
		})
	})
}

func (p *process) abandonSnapshot() {
	if p.saving != nil {
		p.saving.Close()
		p.saving = nil
	}
}

func (p *process) SendSnapshot(to uint64, m consensus.Message) {
	const giveUpAfter = time.Second
	decode, ended := overWire(m), false
	end := func(ok bool) {
		if !ended {
			ended = true
			p.node.SnapshotSent(to, ok)
		}
	}
	p.later(giveUpAfter, func() { end(false) })
	p.later(p.upTo(100*time.Millisecond), func() {
		_, r, err := p.log.OpenSnapshot()
		must(err)
		file, err := io.ReadAll(r)
		must(errors.Join(err, r.Close()))
		p.sendTo(p.machines[to-1], func(peer *process) {
			peer.receiveSnapshot(file, decode(), func() {
				peer.sendTo(p.machine, func(*process) { p.run(func() { end(true) }) })
			})
		})
	})
}

func (p *process) receiveSnapshot(file []byte, m consensus.Message, confirm func()) {
	if !p.node.Joined() {
		return
	}
	p.once(&p.diskStalled, p.diskDelay(), func() {
		meta, err := p.log.ReceiveSnapshot(bytes.NewReader(file))
		if err != nil {
			p.explain(err)
			return
		}
		p.later(p.upTo(50*time.Millisecond), func() {
			p.note("snapshot received", "replica", p.id, "index", meta.GetIndex())
			m.Raft.Snapshot = &raftpb.Snapshot{Metadata: meta}
			p.node.Step(m)
			confirm()
		})
	})
}
