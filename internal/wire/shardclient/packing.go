package shardclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Values are packed here on their way in, and unpacked here on their way out. Neither ever waits for
// a dictionary: until the Client has the shard's, values travel plain.

const (
	fetchAgainAfter = 20 * time.Millisecond
	// Replicas drop a dictionary at different times, so a fetch need not bring the leader's set.
	refreshAgainAfter = 2 * time.Second
)

// dictionaries is the Client's copy of its shard's.
type dictionaries struct {
	held      atomic.Pointer[heldDictionaries]
	fetching  atomic.Bool
	refreshAt time.Duration // the earliest; the Client's lock guards it
}

type heldDictionaries struct {
	set packing.Set
	ids []packing.ID
}

// currentDictionaries returns those that the Client holds, and the one to pack with or nil. If it lacks that, it begins to fetch it.
func (c *Client) currentDictionaries() (held heldDictionaries, newest *packing.Dictionary) {
	if h := c.dictionaries.held.Load(); h != nil {
		held = *h
	}
	news := &c.routes.Load().news
	if newest = held.set.Find(news.Dictionary); newest == nil && news.Dictionary != 0 && c.dictionaries.fetching.CompareAndSwap(false, true) {
		go c.fetchDictionaries(held, news.Revision)
	}
	return held, newest
}

// refreshDictionariesLocked has the Client let go of text that the shard has, and take up the remnants in its place.
func (c *Client) refreshDictionariesLocked(now time.Duration) {
	ds, news := &c.dictionaries, &c.routes.Load().news
	if held := ds.held.Load(); held != nil && held.set.Sum() != news.Dictionaries && now >= ds.refreshAt && ds.fetching.CompareAndSwap(false, true) {
		ds.refreshAt = now + refreshAgainAfter
		go c.fetchDictionaries(*held, news.Revision)
	}
}

func (c *Client) fetchDictionaries(old heldDictionaries, revision int64) {
	ctx, cancel := context.WithTimeout(c.ctx, session.MaxWait)
	defer cancel()
	reply := c.Read(ctx, Read{Op: shardapi.OpDictionaries, Bulk: true, MinRevision: revision})
	if reply.Code == shardapi.OK {
		set := shardapi.ParseDictionaries(reply.Body, old.set)
		c.dictionaries.held.Store(&heldDictionaries{set, set.IDs()})
	}
	time.AfterFunc(fetchAgainAfter, func() { c.dictionaries.fetching.Store(false) })
}

var parsers = sync.Pool{New: func() any { return new(etcdwire.Request) }}

// pack returns nil for a write that goes as it is.
func (c *Client) pack(w *session.Write) *session.Packed {
	if w.Op != shardapi.OpPut && w.Op != shardapi.OpTxn && w.Op != shardapi.OpStep && w.Op != shardapi.OpMirror || len(w.Body) < packing.MinValueBytes {
		return nil
	}
	_, d := c.currentDictionaries()
	if d == nil {
		return nil
	}
	if w.Op == shardapi.OpStep {
		return packLoad(d, w.Body)
	}
	if w.Op == shardapi.OpMirror {
		return packMirrorStep(d, w.Body)
	}
	put := firstPut(w)
	if len(put.Value) < packing.MinValueBytes {
		return nil
	}
	p := session.NewPacked()
	var ok bool
	if p.Value, ok = d.Pack(p.Value[:0], put.Key, put.Value); ok {
		p.Body, ok = etcdwire.AppendWithout(p.Body[:0], w.Body, put.Value)
	}
	if !ok {
		p.Recycle()
		return nil
	}
	return p
}

func firstPut(w *session.Write) session.Put {
	if w.Put.Key != nil {
		return w.Put
	}
	request := parsers.Get().(*etcdwire.Request)
	defer parsers.Put(request)
	if request.Parse(w.Op, w.Body) != nil {
		return session.Put{}
	}
	return session.FirstPut(request)
}

// packLoad leaves each value in its place in the body.
func packLoad(d *packing.Dictionary, body []byte) *session.Packed {
	step, err := shardapi.ParseStep(body)
	if err != nil || step.Op != shardapi.OpLoad {
		return nil
	}
	load, err := shardapi.ParseLoad(step.Body)
	if err != nil {
		return nil
	}
	step.Body = shardapi.Load{Leases: load.Leases}.Append(nil)
	return packKeyValues(d, step.Append(nil), load.KVs)
}

func packMirrorStep(d *packing.Dictionary, body []byte) *session.Packed {
	step, err := shardapi.ParseMirrorStep(body)
	if err != nil {
		return nil
	}
	return packKeyValues(d, slices.Clone(body[:len(body)-len(step.KVs)]), step.KVs)
}

// packKeyValues returns a body that has them after its head.
func packKeyValues(d *packing.Dictionary, head, plain []byte) *session.Packed {
	kvs, err := etcdwire.ParseKeyValues(plain)
	if err != nil {
		return nil
	}
	p := &session.Packed{Body: head}
	var value []byte
	for _, kv := range kvs {
		if value, kv.Packed = d.Pack(value[:0], kv.Key, kv.Value); kv.Packed {
			kv.Value = value
		}
		p.Body = kv.Append(p.Body, 2)
	}
	return p
}

// dictionariesFor returns those with which the replies to a read may be packed. A small read's are not: the replica unpacks as quickly.
func (c *Client) dictionariesFor(q Read) (held heldDictionaries) {
	if q.Bulk && q.Op.AnswersWithPage() || q.Op == shardapi.OpChanges || q.Op == shardapi.OpDictionaries || q.PackedWith != nil {
		held, _ = c.currentDictionaries()
	}
	if q.PackedWith != nil {
		*q.PackedWith = held.set
	}
	return held
}

// expand returns a reply to OpChanges with its events in etcd's form.
func expand(reply shardapi.Reply, set packing.Set, restore func([]brief.Change) error) (result, error) {
	changes, err := shardapi.ParseChanges(reply.Body)
	if err != nil {
		return result{}, err
	}
	head := reply.Body[:len(reply.Body)-len(changes.Events)]
	body, buffer := link.Room(len(head) + brief.PlainSize(changes.Events))
	reply.Body, err = brief.Expand(append(body, head...), changes.Events, set, restore)
	return result{Reply: reply, buffer: buffer}, err
}

// A large page is shared among a few cores. A client that lists page by page waits for each to be unpacked.
const leastKeysBytes, mostStretches = 24 << 10, 4

// unpack returns a copy of a reply with its values plain, or false if there is nothing to unpack.
func unpack(op shardapi.Op, reply shardapi.Reply, set packing.Set) (result, bool) {
	if len(set) == 0 || reply.Code != shardapi.OK || !op.AnswersWithPage() {
		return result{}, false
	}
	page, _ := shardapi.ParsePage(reply.Body) // its reader reports a bad one
	stretches, tail := etcdwire.CutKeyValues(page.KVs, min(1+len(page.KVs)/leastKeysBytes, mostStretches)), reply.Body[len(page.KVs):]
	if stretches == nil {
		return result{}, false
	}

	size := 0
	for _, s := range stretches {
		size += s.PlainSize
	}
	total := size
	body, buffer := link.Room(total + len(tail))
	var others errgroup.Group
	var err error
	for i, s := range slices.Backward(stretches) {
		room := body[size-s.PlainSize : size-s.PlainSize : size]
		fill := func() error {
			filled, err := etcdwire.UnpackKeyValues(room, s.Elements, set)
			if err == nil && len(filled) != cap(room) {
				return packing.ErrCorrupt
			}
			return err
		}
		if size -= s.PlainSize; i > 0 {
			others.Go(fill)
		} else {
			err = fill()
		}
	}
	if errors.Join(err, others.Wait()) != nil {
		return failure(shardapi.Malformed), true
	}
	body = append(body[:total], tail...)
	r := result{Reply: reply, buffer: buffer, packedBytes: len(reply.Body)}
	r.Body = body
	return r, true
}
