package held

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A pair is a replica's history, and a router that follows it.
type pair struct {
	*testing.T
	random    *rand.Rand
	set       packing.Set
	revisions [][]brief.Change // from revision 1
	live      map[string]etcdwire.KeyValue
	omitter   *Omitter
	own       *Own
	fed       *Fed
	edits     bool // updates change little, and may be sent as edits
}

func newPair(t *testing.T, seed uint64, limitBytes int64) *pair {
	return &pair{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), set: packing.Set{packing.Learn(nil)},
		live: map[string]etcdwire.KeyValue{}, omitter: new(Omitter), own: NewOwn(limitBytes), fed: NewFed(limitBytes),
	}
}

// write makes a revision of some keys. A size of 0 deletes those that exist. The router offers the values if they are its own.
func (p *pair) write(first, keys, size int, own bool) {
	var changes []brief.Change
	for i := range keys {
		kv := etcdwire.KeyValue{Key: fmt.Append(nil, "/registry/pods/", first+i), Mod: int64(len(p.revisions) + 1)}
		prev := p.live[string(kv.Key)]
		if delete(p.live, string(kv.Key)); size > 0 || prev.Version == 0 {
			kv.Version, kv.Create, kv.Lease = prev.Version+1, max(prev.Create, kv.Mod*max(1-prev.Version, 0)), p.random.Int64N(3)-1
			for kv.Value = make([]byte, size/2*p.random.IntN(2)); len(kv.Value) < size; {
				kv.Value = append(kv.Value, byte(p.random.Uint32()))
			}
			if p.edits && prev.Packed {
				kv.Value = slices.Insert(p.plain(prev), p.random.IntN(packing.MinValueBytes), kv.Value[max(0, size-20):]...)
			}
			if packed, ok := p.set[0].Pack(nil, kv.Key, kv.Value); ok {
				kv.Value, kv.Packed = packed, true
			}
			if p.live[string(kv.Key)] = kv; own && SuitsOwn(kv.Value) {
				p.must(p.omitter.Offered(p.own.Keep(nil, kv.Key, kv.Value)))
			}
		}
		changes = append(changes, brief.Change{KV: kv, Prev: prev})
	}
	p.revisions = append(p.revisions, changes)
}

func (p *pair) plain(kv etcdwire.KeyValue) []byte {
	if !kv.Packed {
		return kv.Value
	}
	value, err := p.set.Unpack(nil, kv.Key, kv.Value)
	p.must(err)
	return value
}

func (p *pair) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p *pair) begin(from int64) *shardapi.Held {
	h := p.own.Begin()
	h.From = p.fed.Begin(from)
	return h
}

// page returns the changes from a revision on, as they travel and as a watcher must get them.
func (p *pair) page(h *shardapi.Held, from int64) (page, want []byte) {
	var w brief.Writer
	omit := p.omitter.For(h)
	for _, changes := range p.revisions[from-1:] {
		for _, c := range changes {
			prev := &c.Prev
			if prev.Version == 0 {
				prev = nil
			}
			want, _ = etcdwire.AppendPlainEvent(want, &c.KV, prev, p.set)
			var edits []byte
			if prev != nil && p.edits && brief.MayEdit(&c.KV, prev) {
				edits = brief.Edits(p.plain(*prev), p.plain(c.KV), len(c.KV.Value))
			}
			if omit(&c.KV, false); prev != nil {
				omit(prev, true)
			}
			page = w.Append(page, &c.KV, prev, edits)
		}
	}
	return brief.End(page, len(want)), want
}

func (p *pair) take(page, want []byte) error {
	return p.fed.Take(p.own, func(restore func([]brief.Change) error) error {
		got, err := brief.Expand(make([]byte, 0, brief.PlainSize(page)), page, p.set, restore)
		if err == nil && !bytes.Equal(got, want) {
			p.Fatalf("by revision %d, a page is not as it was written", len(p.revisions))
		}
		return err
	})
}

// get returns how many bytes the answers took.
func (p *pair) get(first, count int) int {
	var keys, answers, want []byte
	for i := range count {
		keys = codec.AppendBytes(keys, fmt.Sprint("/registry/pods/", first+i))
	}
	h := p.own.Begin()
	p.must(p.omitter.Offered(p.own.OffersFor(keys)))
	omit := p.omitter.For(h)
	for r := codec.NewReader(keys); r.Len() > 0; {
		if kv, ok := p.live[string(r.Bytes())]; ok {
			want = etcdwire.AppendFound(want, kv)
			omit(&kv, false)
			answers = etcdwire.AppendFound(answers, kv)
		} else {
			want, answers = etcdwire.AppendAbsent(want), etcdwire.AppendAbsent(answers)
		}
	}
	got, offers, err := p.own.TakeGets(keys, answers, func([]byte) bool { return true }, func(int) []byte { return nil })
	if p.must(errors.Join(err, p.omitter.Offered(offers))); !bytes.Equal(got, want) {
		p.Fatalf("at revision %d, gets found what is not stored", len(p.revisions))
	}
	return len(answers)
}

// Reads overlap, move between replicas, and outlast what the router holds. None may fail for that.
func TestEveryReferenceIsReplacedByItsValue(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			p, next := newPair(t, seed, slabBytes<<seed), int64(1)
			for r := p.random; len(p.revisions) < 1500; time.Sleep(time.Millisecond << r.IntN(14)) {
				p.edits = r.IntN(4) > 0
				p.get(r.IntN(300), r.IntN(20))
				for range r.IntN(30) {
					p.write(r.IntN(300), 1+r.IntN(1+100*(r.IntN(50)/49)), r.IntN(1<<r.IntN(13))+mostBytes*(r.IntN(200)/199), r.IntN(2) == 0)
				}
				switch from := max(1, next-r.Int64N(2)*r.Int64N(20)); r.IntN(30) {
				case 0:
					p.fed.Skip()
				case 1:
					p.omitter = new(Omitter)
					fallthrough
				default:
					p.must(p.take(p.page(p.begin(from), from)))
				}
				next = int64(len(p.revisions) + 1)
			}
		})
	}
}

func TestAValueCrossesTheLinkOnceAtMost(t *testing.T) {
	const keys, size, perChange = 100, 4000, 32
	p := newPair(t, 1, 64<<20)
	stored := func() (bytes int) {
		for _, kv := range p.live {
			bytes += len(kv.Value)
		}
		return bytes
	}
	check := func(what string, sent, values int) {
		if sent < values || sent > values+keys*perChange {
			t.Errorf("%s took %d bytes, for %d of values that the router lacked", what, sent, values)
		}
	}
	update := func(own bool) int {
		p.write(0, keys, size, own)
		from := int64(len(p.revisions))
		page, want := p.page(p.begin(from), from)
		p.must(p.take(page, want))
		return len(page)
	}
	p.write(0, keys, size, false)
	check("the first gets", p.get(0, keys), stored())
	check("the feed of the swaps after those", update(true), 0)
	check("gets of what the router wrote", p.get(0, keys), 0)
	check("the feed of another router's swaps", update(false), stored())
	check("gets of what that wrote", p.get(0, keys), stored())
}

func TestUpdatesTravelAsEdits(t *testing.T) {
	const updates = 40
	p, sent := newPair(t, 1, 64<<20), 0
	for p.edits = true; len(p.revisions) < updates; {
		p.write(0, 1, 8000, false)
		from := int64(len(p.revisions))
		page, want := p.page(p.begin(from), from)
		sent += len(page)
		p.must(p.take(page, want))
	}
	if sent > updates*4000/4 {
		t.Errorf("%d small updates of a value took %d bytes", updates, sent)
	}
	for _, s := range p.fed.shelf.slabs {
		s.data[len(s.data)-8] ^= 1
	}
	p.write(0, 1, 8000, false)
	if p.take(p.page(p.begin(updates+1), updates+1)) == nil {
		t.Error("edits were applied to a value that had changed")
	}
}

func TestAFeedThatPassedOverAChangeFailsOnce(t *testing.T) {
	p := newPair(t, 1, 64<<20)
	p.write(0, 1, 1000, false)
	p.must(p.take(p.page(p.begin(1), 1)))
	p.write(0, 1, 1000, false)
	p.write(0, 1, 1000, false)
	if err := p.take(p.page(p.begin(3), 3)); !errors.Is(err, ErrGone) {
		t.Fatalf("a reference to a value that never came gave %v", err)
	}
	p.must(p.take(p.page(p.begin(3), 3)))
}

func TestMemoryIsBounded(t *testing.T) {
	const limit = 16 * slabBytes
	p := newPair(t, 1, limit)
	for revision := range int64(100) {
		p.write(int(revision)*50, 50, 4000, true)
		p.must(p.take(p.page(p.begin(revision+1), revision+1)))
	}
	if most := max(len(p.fed.shelf.slabs), len(p.own.shelf.slabs)); most*slabBytes > limit*7/4 || len(p.own.newest) > limit/2000 {
		t.Errorf("a shelf has %d slabs, and %d keys are known", most, len(p.own.newest))
	}
}
