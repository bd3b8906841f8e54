package replica

import (
	"encoding/binary"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keyspace/internal/codec"
	"keyspace/internal/shardapi"
	"keyspace/internal/shardclient"
	"keyspace/internal/state"
)

// An experiment, built only far enough to be timed: a stripe's leader draws a block of revisions before it
// proposes an entry, from a counter in the memory of the ordering group's leader. It has no leases, compaction or range
// deletes, and does not survive a change of that leader. See journal/stripes.md.

type counter struct {
	mu       sync.Mutex
	frontier shardapi.Frontier
	moved    chan struct{}
}

var drawn = counter{moved: make(chan struct{})}

// serveCounter answers a draw, or a wait for the frontier.
func (r *reader) serveCounter(q shardapi.ReadRequest) {
	drawn.mu.Lock()
	f := &drawn.frontier
	if f.Last == nil {
		*f = shardapi.Frontier{Revision: 1, Kept: -1, Last: make([]int64, len(r.self.Shard.Stripes))}
	}
	if moved := drawn.moved; len(q.Body) == 0 && f.Revision < q.MinRevision {
		drawn.mu.Unlock()
		q.MinRevision, q.Body = 0, nil
		go func() {
			select {
			case <-moved:
			case <-time.After(catchUpWithin):
			}
			r.serveCounter(q)
			r.conn.Flush()
		}()
		return
	}
	if len(q.Body) > 0 {
		fields := codec.NewReader(q.Body)
		stripe, slots, floor := fields.Int(), fields.Int(), fields.Int()
		if f.Revision = max(f.Revision, floor) + slots; slots > 0 {
			f.Last[stripe] = f.Revision
			close(drawn.moved)
			drawn.moved = make(chan struct{})
		}
	}
	reply := shardapi.Reply{Revision: f.Revision, Body: f.Append(nil)}
	drawn.mu.Unlock()
	r.reply(q, reply)
}

// number puts the revision after which an entry is to run at its end.
func (s *stripe) number(entry []byte, slots int) []byte {
	body := codec.AppendInt(codec.AppendInt(codec.AppendInt(nil, int64(s.self.Shard.Stripe)), int64(slots)), s.store.Load().Stats().Revision)
	reply := s.order.Read(s.ctx, shardclient.Read{Op: shardapi.OpFrontier, Body: body})
	return binary.BigEndian.AppendUint64(entry, uint64(reply.Revision-int64(slots)))
}

func (s *stripe) runNumbered(entry *raftpb.Entry, answerer state.Answerer) error {
	store, data := s.store.Load(), entry.GetData()
	if err := store.Hold(entry.GetIndex(), entry.GetTerm(), data[:len(data)-8], answerer); err != nil {
		return err
	}
	p, base := store.Progress(), max(int64(binary.BigEndian.Uint64(data[len(data)-8:])), store.Stats().Revision)
	run := shardapi.Directive{Number: p.Done + 1, Kind: shardapi.RunEntries, Revision: base, Compacted: -1, Through: p.Held}
	return store.Learn(shardapi.Directives{List: []shardapi.Directive{run}, Epoch: p.Epoch, Issued: run.Number, Compacted: -1}, answerer)
}
