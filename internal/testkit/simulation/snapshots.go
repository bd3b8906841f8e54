package simulation

import (
	"bytes"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
)

// planSnapshot saves snapshots and truncates the log far more often than the product does.
func (p *process) planSnapshot() {
	p.later(p.between(100*time.Millisecond, 2*time.Second), func() {
		if !p.node.Status().Readable || p.conf == nil || p.store.Stats().Incomplete {
			p.planSnapshot()
			return
		}
		at, take := p.applied, p.store.Snapshot
		if at.Index%4 == 0 {
			take = p.store.LeanSnapshot
		} else if p.shard != nil && at.Index%2 == 1 {
			take = p.store.CompactedSnapshot // as on a full disk
		}
		p.saving = take()
		p.planSave(p.saving, consensus.Metadata(at, *p.conf), p.upTo(500*time.Millisecond), 12)
	})
}

// planSave waits for a lean snapshot to become usable, up to some number of tries.
func (p *process) planSave(snapshot *state.Snapshot, meta *raftpb.SnapshotMetadata, delay time.Duration, tries int) {
	p.once(&p.diskStalled, delay, func() {
		usable, err := snapshot.Usable()
		if usable = usable && p.node.MaySnapshot(meta.GetIndex()); !usable && err == nil && tries > 0 {
			p.planSave(snapshot, meta, 400*time.Millisecond, tries-1)
			return
		}
		defer p.planSnapshot()
		defer p.abandonSnapshot()
		if p.saving != snapshot || !usable {
			return
		}
		err = p.log.SaveSnapshot(meta, writerOf(snapshot))
		keepFrom := pick(p.world, meta.GetIndex()+1, p.node.NeededFrom())
		if p.keepsLogFrom != 0 {
			keepFrom = min(keepFrom, p.keepsLogFrom)
		}
		if err = errors.Join(err, p.log.Truncate(keepFrom)); err != nil {
			p.explain(err)
		}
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
	p.later(p.upTo(100*time.Millisecond)+p.fillDelay(), func() {
		_, r, err := p.log.OpenSnapshot()
		must(err)
		file, err := io.ReadAll(r)
		must(errors.Join(err, r.Close()))
		p.sendToPeer(to, func(peer *process) {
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
