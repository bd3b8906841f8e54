package simulation

import (
	"hash/crc32"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	clusterversion "example.com/keyspace.git/internal/wire/version"
)

// This file plays the reads that settle only their own keys: see shardapi.FrameKeyRead.

func (p *process) settlesByKey() bool { return p.store.Stats().Version >= clusterversion.KeyReads }

// A keyRead is what makes a request such a read.
type keyRead struct {
	keys    [][]byte
	reign   shardapi.Reign
	bar     shardapi.Permit                    // see shardapi.HoldersLate; or zero
	stamped func(*process, shardapi.ReadStamp) // or nil
}

// getByKey returns a get whose stamp comes back to this router.
func (r *router) getByKey(key string, reply func(shardapi.Reply)) request {
	stamped := func(p *process, s shardapi.ReadStamp) {
		r.network.send(p.id, clientSide, func() {
			if c := r.connections[p.id-1]; c != nil && c.process == p && !r.stopped {
				r.writer.HearStamp(c.up, s.Term, s.Stamp, r.now)
				r.line.Probe() // as for a swap
			}
		})
	}
	get := shardapi.Command{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key)})}
	return request{Command: get, reply: reply, byKey: &keyRead{keys: [][]byte{[]byte(key)}, stamped: stamped}}
}

// readKeys begins such a read. A stripe asks its ordering group meanwhile.
func (p *process) readKeys(r request) {
	missing := 1
	var held int64
	var runThrough uint64
	step := func() {
		if missing--; missing > 0 {
			return
		}
		p.note("read by key")
		if p.store.Progress() == nil {
			r.answer(p.store.Read(r.Op, r.Body, nil))
			return
		}
		p.answerOnceRun(r, held, runThrough, p.now+time.Second)
	}
	if progress := p.store.Progress(); progress != nil && p.node.Serving() {
		missing++
		known := false
		p.askOrderBy(&keyRead{}, shardapi.OpDirectives, progress.Report, func(d shardapi.Directives) {
			if !known && p.store.Progress().Knows(d) {
				known = true
				step()
			}
		})
	}
	deferred := p.store.Progress() != nil
	if deferred {
		p.later(p.upTo(2*time.Millisecond), func() { p.proposer.ConfirmDeferred(p.node) })
	}
	p.proposer.ReadKeys(p.node, proposer.KeyRead{Keys: r.byKey.keys, Reign: r.byKey.reign, Bar: r.byKey.bar, Deferred: deferred, Done: func(outcome proposer.KeyReadOutcome, ok bool) {
		p.later(p.upTo(time.Millisecond), func() {
			if !ok {
				r.answer(shardapi.Reply{Code: shardapi.Resend})
				return
			}
			if outcome.RunThrough != 0 {
				p.note("read past others' writes")
			}
			if r.byKey.stamped != nil {
				r.byKey.stamped(p, outcome.ReadStamp)
			}
			if progress := p.store.Progress(); progress != nil {
				held, runThrough = progress.Held.Slots, outcome.RunThrough
			}
			step()
		})
	}}, p.monotonic())
}

func (p *process) answerOnceRun(r request, held int64, runThrough uint64, deadline time.Duration) {
	now := p.store.Progress()
	ran := now.Ran.Slots >= held || runThrough != 0 && now.Ran.Index >= runThrough
	if ran && now.Logged >= now.FloorKept {
		r.answer(p.store.Read(r.Op, r.Body, nil))
	} else if p.now < deadline {
		p.later(10*time.Millisecond, func() { p.answerOnceRun(r, held, runThrough, deadline) })
	}
}

// nameKeys leaves some puts unnamed, so that they go the way of a range delete or a Revoke.
func nameKeys(received *proposer.Batch, put *etcdwire.Request) {
	if crc32.ChecksumIEEE(put.FirstPut().Value)%8 != 0 {
		received.NameKeys(put)
	}
}

// deleteAndGiveUp cancels a delete across stripes while it may be anywhere on its way, and at once has any router get one of its keys.
// Its router may still learn the outcome, which must then be no later than that get.
func (r *stripedRouter) deleteAndGiveUp(key string) {
	w := r.order
	var deletedAt, readAt int64
	check := func() {
		if readAt != 0 && deletedAt > readAt && !r.historyEnded {
			violated("a get at revision %d did not settle the range delete at revision %d", readAt, deletedAt)
		}
	}
	body := parsed(proto.Marshal(&etcdserverpb.DeleteRangeRequest{Key: []byte("key-"), RangeEnd: []byte("key.")}))
	cancel := r.clients[w].router.submitFor(shardapi.OpDeleteAcross, body, time.Second, &caller{done: func(shardapi.Reply) {}, late: func(reply shardapi.Reply) {
		if reply.Code == shardapi.OK {
			deletedAt = reply.Revision
			check()
		}
	}})
	w.after(w.upTo(50*time.Millisecond), func() {
		if !cancel() {
			return
		}
		w.note("range delete canceled")
		pick(w, r.routers...).getByKey(key, func(reply shardapi.Reply) {
			readAt = reply.Revision
			check()
		})
	})
}

// getByKey asks every replica of the key's stripe, so done may be called several times, or never.
func (r *stripedRouter) getByKey(key string, done func(shardapi.Reply)) {
	stripe := r.stripeOf(key)
	stripe.askAll(r.clients[stripe].router.getByKey(key, func(reply shardapi.Reply) {
		if reply.Code != shardapi.Resend {
			done(reply)
		}
	}))
}
