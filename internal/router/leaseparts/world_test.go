package leaseparts

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/version"
)

// A world has real shards' states, and runs their calls one at a time in an order that its seed decides. It must be in a synctest bubble.
type world struct {
	*testing.T
	*rand.Rand
	version version.Number
	shards  map[string]*testShard

	mu      sync.Mutex
	waiting []*call
}

type testShard struct {
	*state.Store
	world *world
	name  string
	clock time.Duration
	down  bool // it answers nothing, and its clock stands still
	saved []byte
}

type call struct {
	caller int
	to     *testShard
	op     shardapi.Op
	body   []byte
	reply  chan shardapi.Reply // nil once its caller has been told that it timed out
}

// lease returns enough of the body to tell small IDs apart. The rest may have an intent's name, which no seed decides.
func (c *call) lease() []byte { return c.body[:min(len(c.body), 2)] }

type callerKey struct{}

func newWorldAt(t *testing.T, v version.Number, seed uint64, names ...string) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), version: v, shards: map[string]*testShard{}}
	for _, name := range names {
		s := &testShard{Store: state.New(), world: w, name: name}
		w.shards[name] = s
		s.must(s.Apply(v.Stamp(state.EncodeEntry(0, nil)), nil))
		s.save()
		t.Cleanup(func() { s.Close() })
	}
	return w
}

func (w *world) reach(name string) Shard { return w.shards[name] }

func (s *testShard) Do(ctx context.Context, op shardapi.Op, body []byte, _ admission.Ticket) shardapi.Reply {
	reply := make(chan shardapi.Reply, 1)
	s.world.mu.Lock()
	s.world.waiting = append(s.world.waiting, &call{ctx.Value(callerKey{}).(int), s, op, body, reply})
	s.world.mu.Unlock()
	select {
	case r := <-reply:
		return r
	case <-ctx.Done():
		return shardapi.Reply{Code: shardapi.Unknown}
	}
}

func (s *testShard) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	return s.Do(ctx, q.Op, q.Body, admission.Ticket{})
}

func (s *testShard) must(err error) {
	if err != nil {
		s.world.Fatal(err)
	}
}

func (s *testShard) run(op shardapi.Op, body []byte) (reply shardapi.Reply) {
	if !op.IsWrite() {
		return s.Store.Read(op, body, nil)
	}
	s.must(s.Apply(state.EncodeEntry(s.clock, shardapi.Command{Op: op, Body: body}.Append(nil)), func(_ int, r shardapi.Reply) {
		reply, reply.Body = r, bytes.Clone(r.Body)
	}))
	return reply
}

func (s *testShard) save() {
	snapshot := s.Snapshot()
	defer snapshot.Close()
	var b bytes.Buffer
	_, err := snapshot.WriteTo(&b)
	s.must(err)
	s.saved = b.Bytes()
}

func (s *testShard) restore() {
	restored, err := state.Restore(bytes.NewReader(s.saved))
	s.must(err)
	s.Close()
	s.Store, s.clock = restored, restored.Stats().Clock
}

// recoverFromSaved loses all that came after the last save.
func (s *testShard) recoverFromSaved() {
	epoch := s.Stats().Epoch + 1
	s.restore()
	s.run(shardapi.OpNewEpoch, codec.AppendBool(codec.AppendUint(nil, epoch), true))
}

// inTurn is for a caller that a timer may have woken. Only a reply would order it after the test's own steps, and apart from other callers.
func (w *world) inTurn(record func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	record()
}

func (w *world) pass(d time.Duration) {
	w.inTurn(func() {}) // all that the test has done so far comes before those callers' turns
	time.Sleep(d)
	synctest.Wait()
	for _, s := range w.shards {
		if !s.down {
			s.clock += d
			s.must(s.Apply(state.EncodeEntry(s.clock, nil), nil))
		}
	}
	synctest.Wait()
}

// deliver takes any waiting call. One in faults is refused, or times out and may still run.
func (w *world) deliver(faults int) {
	defer synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) == 0 {
		return
	}
	slices.SortStableFunc(w.waiting, func(a, b *call) int {
		return cmp.Or(cmp.Compare(a.caller, b.caller), cmp.Compare(a.to.name, b.to.name), cmp.Compare(a.op, b.op), bytes.Compare(a.lease(), b.lease()))
	})
	i := w.IntN(len(w.waiting))
	c, reply := w.waiting[i], shardapi.Reply{Code: shardapi.NoLeader}
	switch fault := w.IntN(2 * faults); {
	case fault == 0 && c.reply != nil:
		c.reply <- shardapi.Reply{Code: shardapi.Unknown}
		c.reply = nil
		return
	case fault != 1 && !c.to.down:
		reply = c.to.run(c.op, c.body)
	}
	if w.waiting = slices.Delete(w.waiting, i, i+1); c.reply != nil {
		c.reply <- reply
	}
}

// runAlone runs a caller to its end, with no fault.
func (w *world) runAlone(caller func(context.Context)) {
	go caller(context.WithValue(w.Context(), callerKey{}, 0))
	for synctest.Wait(); w.hasWaiting(); {
		w.deliver(math.MaxInt32)
	}
}

func (w *world) hasWaiting() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.waiting) > 0
}

func (w *world) dropWaiting() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = nil
}
