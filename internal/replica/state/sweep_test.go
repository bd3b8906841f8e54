package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func goOn() error { return nil }

func sweepCommand(oldest packing.ID) shardapi.Command {
	return shardapi.Command{Op: shardapi.OpSweep, Body: codec.AppendUint(nil, uint64(oldest))}
}

// randomText has zeros, which a value may take from a place that has been trimmed.
func randomText(r *rand.Rand, n int) []byte {
	text := make([]byte, n)
	for i := range text {
		text[i] = byte(r.IntN(256) * min(r.IntN(8), 1))
	}
	return text
}

func dictionaryOf(texts ...[]byte) *packing.Dictionary {
	sample := packing.Sample{Value: slices.Concat(texts...)}
	return packing.Learn([]packing.Sample{sample, sample})
}

// A sweptReplica follows a log at its own pace.
type sweptReplica struct {
	*shard
	applied int
	sweep   *Sweep
	saving  *Snapshot
	savedAt int
}

// stepSweep does the next part of any sweep, and reports whether that finished one.
func (s *sweptReplica) stepSweep() bool {
	switch {
	case s.sweep == nil:
		s.sweep = TakeSweep(s.Store)
	case !s.sweep.read:
		same(s, "error", s.sweep.Read(goOn), nil)
	default:
		done, _, err := s.sweep.Finish()
		if done || err != nil {
			s.sweep = nil
		}
		return done
	}
	return false
}

// everything is all that can be read: the keys at the oldest revision that is kept, and every change since.
func (s *shard) everything(router packing.Set) string {
	s.Helper()
	from := max(s.kept, 1)
	keys := s.readUnpacking(router, shardapi.OpRangeMore, encode(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: from}))
	return answer(s.expect(keys, shardapi.OK)) + answer(s.expect(s.readUnpacking(router, shardapi.OpChanges, allChanges(from)), shardapi.OK))
}

// A sweptGroup has a first replica that is never behind, and a store that is sent the same values plain.
type sweptGroup struct {
	*rand.Rand
	plain    *shard
	replicas []*sweptReplica
	log      [][]byte
	want     []string // everything, after so many entries
	texts    [][]byte
	routers  [3]packing.Set
}

func (g *sweptGroup) append(plain, sent shardapi.Command) {
	g.plain.now += time.Duration(g.Int64N(int64(time.Second)))
	g.plain.apply(plain)
	g.log, g.want = append(g.log, entryOf(g.plain.now, sent)), append(g.want, g.plain.everything(nil))
	g.catchUp(g.replicas[0], 1)
}

func (g *sweptGroup) catchUp(s *sweptReplica, most int) {
	for ; most > 0 && s.applied < len(g.log); most, s.applied = most-1, s.applied+1 {
		same(s, "error", s.Apply(g.log[s.applied], nil), nil)
	}
}

func (g *sweptGroup) own(c shardapi.Command) { g.append(sweepCommand(0), c) }

func (g *sweptGroup) both(op shardapi.Op, body []byte) {
	g.append(shardapi.Command{Op: op, Body: body}, shardapi.Command{Op: op, Body: body})
}

func (g *sweptGroup) trimNewest() {
	d, err := TrimNewest(g.replicas[0].Store, goOn)
	if same(g.plain, "error", err, nil); d != nil {
		g.own(shardapi.Command{Op: shardapi.OpAddDictionary, Body: d.Bytes()})
	}
}

func (g *sweptGroup) put(key string, value []byte) {
	c, open := putCommand(key, value, 0), g.replicas[0].dictionaries.open
	g.append(c, packed(c, open[g.IntN(len(open))]))
}

func (g *sweptGroup) write() {
	key, text := fmt.Sprint("k", g.IntN(12)), g.texts[g.IntN(len(g.texts))]
	switch g.IntN(16) {
	case 0: // there are few of these, so they are added again after they were closed
		g.own(shardapi.Command{Op: shardapi.OpAddDictionary, Body: dictionaryOf(g.texts[g.IntN(3):]...).Bytes()})
	case 1:
		g.trimNewest()
	case 2:
		g.own(sweepCommand(g.replicas[0].Stats().Dictionary))
	case 3, 4:
		g.both(shardapi.OpCompact, encode(&pb.CompactionRequest{Revision: g.plain.Stats().Revision - g.Int64N(3)}))
	case 5, 6:
		g.both(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte(key)}))
	case 7, 8:
		g.both(shardapi.OpPut, encode(&pb.PutRequest{Key: []byte(key), IgnoreValue: true}))
	default:
		g.put(key, slices.Concat(text[g.IntN(60):][:70], make([]byte, g.IntN(3)), randomText(g.Rand, 4)))
	}
}

// step has a replica do something, and reports whether it finished a sweep.
func (g *sweptGroup) step(s *sweptReplica) bool {
	switch n := g.IntN(24); {
	case n < 8:
		g.catchUp(s, g.IntN(8))
	case n < 20:
		return s.stepSweep()
	case n < 22:
		g.routers[g.IntN(len(g.routers))] = s.Dictionaries()
	case s.saving == nil:
		s.saving, s.savedAt = s.Snapshot(), s.applied
	default:
		saved, at, to := s.save(s.saving), s.savedAt, g.replicas[1+g.IntN(2)]
		to.restore(saved)
		s.saving, to.saving, to.sweep, to.applied = nil, nil, nil, at
	}
	return false
}

// settle has every replica do a whole sweep with no history left.
func (g *sweptGroup) settle() {
	g.put("last", nil)
	g.both(shardapi.OpCompact, encode(&pb.CompactionRequest{Revision: g.plain.Stats().Revision}))
	g.trimNewest()
	g.plain.now += compactionGrace
	g.own(sweepCommand(g.replicas[0].Stats().Dictionary))
	for _, s := range g.replicas {
		if g.catchUp(s, len(g.log)); s.saving != nil {
			s.saving.Close()
		}
		for range 5 {
			s.stepSweep()
		}
	}
}

func newSweptGroup(t *testing.T, seed uint64) *sweptGroup {
	g := &sweptGroup{Rand: rand.New(rand.NewPCG(seed, 1)), plain: newShard(t)}
	g.want = []string{g.plain.everything(nil)}
	for range 3 {
		g.replicas = append(g.replicas, &sweptReplica{shard: newShard(t)})
	}
	for range 8 {
		g.texts = append(g.texts, randomText(g.Rand, 130))
	}
	g.own(shardapi.Command{Op: shardapi.OpAddDictionary, Body: dictionaryOf(g.texts...).Bytes()})
	return g
}

// Replicas lag, sweep at their own pace, hold snapshots open and start from each other's. Routers keep what any of them once held.
func TestSweepsChangeNoAnswerAndLeaveNoDeletedText(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g, finished := newSweptGroup(t, seed), 0
			for range 500 {
				g.write()
				for _, s := range g.replicas {
					if g.step(s) {
						finished++
					}
					same(t, "what a router reads", s.everything(g.routers[g.IntN(len(g.routers))]), g.want[s.applied])
				}
			}
			if finished < 10 {
				t.Errorf("only %d sweeps finished", finished)
			}
			g.own(shardapi.Command{Op: shardapi.OpAddDictionary, Body: dictionaryOf(g.texts...).Bytes()})
			g.own(sweepCommand(g.replicas[0].Stats().Dictionary))
			g.put("stays", g.texts[0])
			g.both(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}))
			g.settle()
			for _, s := range g.replicas {
				same(t, "what is read in the end", s.everything(g.replicas[0].Dictionaries()), g.want[len(g.log)])
				same(t, "dictionaries", s.Dictionaries().Sum(), g.replicas[0].Dictionaries().Sum())
				same(t, "digest", s.Stats().Sum, g.replicas[0].Stats().Sum)
				saved := s.save(s.Snapshot())
				for i, text := range g.texts {
					same(t, fmt.Sprint("a snapshot has text ", i), bytes.Contains(saved, text[60:70]), i == 0)
				}
			}
		})
	}
}

func TestSweepsAddNoDictionariesAndOldValuesStillTravelPacked(t *testing.T) {
	const sweeps = 40
	g := newSweptGroup(t, 1)
	g.texts = [][]byte{randomText(g.Rand, 2000)}
	for range sweeps {
		g.texts = append(g.texts, randomText(g.Rand, 100))
	}
	d := dictionaryOf(g.texts...)
	g.own(shardapi.Command{Op: shardapi.OpAddDictionary, Body: d.Bytes()})
	g.own(sweepCommand(d.ID()))
	for i, text := range g.texts[1:] {
		g.put(fmt.Sprint(i), text)
	}
	for i := range sweeps {
		g.put(fmt.Sprint(i), g.texts[0])
		g.settle()
	}
	held, s := g.replicas[0].Dictionaries(), g.replicas[1]
	same(t, "dictionaries", len(held), 2)
	same(t, "those that the remnant stands for", len(held[0].StandsFor()), sweeps)
	s.restore(s.save(s.Snapshot()))
	same(t, "the time of the last sweep", s.Stats().SweptAt, g.plain.now)
	if list := s.ReadFor(Asker{Dictionaries: held.IDs()}, shardapi.OpRange, encode(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}), nil); len(list.Body) > sweeps*100 {
		t.Errorf("a list takes %d bytes", len(list.Body))
	}
	s.restore(s.backUp())
	same(t, "what a backup has", s.everything(held), g.want[len(g.log)])
}

func TestASweepWaitsForAReadOfDeletedValues(t *testing.T) {
	s, text := &sweptReplica{shard: newShard(t)}, randomText(rand.New(rand.NewPCG(1, 1)), 2000)
	d := dictionaryOf(text)
	s.do(shardapi.OpAddDictionary, d.Bytes(), shardapi.OK)
	for i := range 300 {
		s.apply(packed(putCommand(fmt.Sprint("k", i), text, 0), d))
	}
	list := encode(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	want, paused := answer(s.Read(shardapi.OpRange, list, nil)), false
	got := s.ReadFor(Asker{GoesOn: func() bool {
		if !paused {
			paused = true
			s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}), shardapi.OK)
			s.compact(s.apply(packed(putCommand("stays", text[:100], 0), d))[0].Revision)
			s.apply(sweepCommand(s.addDictionary(1).ID()))
			s.pass(compactionGrace)
			s.stepSweep()
			s.stepSweep()
			s.stepSweep()
		}
		return true
	}}, shardapi.OpRange, list, nil)
	same(t, "the list is whole", answer(got) == want, true)
	same(t, "the sweep finishes afterwards", s.stepSweep(), true)
}
