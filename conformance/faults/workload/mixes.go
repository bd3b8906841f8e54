package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/internal/wire/pause"
)

// A Mix is a kind of load. The store takes other paths when calls are few, or replies large.
// The zero value is a busy load of small values.
type Mix string

// The other mixes.
const (
	// Sparse has at most four reads under way at a router, and leaves the shard without writes for seconds.
	Sparse Mix = "sparse"
	// Bulky is the busy load with values of up to 17 KB, and clients that list all of them.
	Bulky Mix = "bulky"
	// Packable is Bulky with values that are alike, in a way that keeps changing, so that the shard learns new dictionaries.
	Packable Mix = "packable"
	// Varied is Packable with values of every kind, from none to 1.4 MiB, and with range deletes, revocations and narrow watches.
	Varied Mix = "varied"
)

func (m *Mix) String() string { return string(*m) }

// Set makes a Mix a flag.Value.
func (m *Mix) Set(name string) error {
	if *m = Mix(name); *m != Sparse && *m != Bulky && *m != Packable && *m != Varied {
		return errors.New("the mixes are sparse, bulky, packable and varied")
	}
	return nil
}

func (r *Run) startMix() {
	switch r.Mix {
	case Sparse:
		for _, client := range r.pinned {
			r.spawn(func(dice *rand.Rand) { r.writeInBursts(client, dice) })
			// A slow reader is likely to be free when a failover has left the others waiting.
			for _, pause := range []time.Duration{10 * time.Millisecond, 400 * time.Millisecond, time.Second} {
				r.spawn(func(dice *rand.Rand) { r.readAlone(client, pause, dice) })
			}
		}
		r.spawn(r.roam)
	case Bulky, Packable, Varied:
		r.lastID.Store(map[Mix]int64{Bulky: firstBulkyID, Packable: firstPackableID, Varied: firstVariedID}[r.Mix])
		for _, client := range r.pinned {
			r.spawn(func(dice *rand.Rand) { r.listAll(client, dice) })
		}
		r.startActors()
		if r.Mix == Varied {
			r.every(250*time.Millisecond, r.fillAndClear)
			r.every(200*time.Millisecond, r.watchNarrowly)
			r.every(100*time.Millisecond, func(int) { r.do(r.any, history.Op{Kind: history.Put, Key: r.Prefix + tinyKeys[1:]}) })
		}
	default:
		r.startActors()
	}
	if r.Impatient {
		for i := range r.pinned {
			r.spawn(func(dice *rand.Rand) { r.hurry(i, dice) })
		}
	}
}

// fillAndClear deletes a range while its keys are still being written, and lists it afterwards. Every other delete is in haste.
func (r *Run) fillAndClear(n int) {
	prefix := fmt.Sprint(r.Prefix, "cleared/", n, "/")
	for i := range 12 {
		r.actors.Go(func() {
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			r.do(r.any, history.Op{Kind: history.Put, Key: fmt.Sprint(prefix, i%8)})
		})
	}
	time.Sleep(80 * time.Millisecond)
	r.note(r.send(r.ended, []time.Duration{timeout, 300 * time.Millisecond}[n%2], r.any, history.Op{Kind: history.Clear, Key: prefix, Hasty: true}))
	r.insist(r.any, history.Op{Kind: history.List, Key: prefix})
}

// Copy lists the run's keys in another cluster, for History.CheckCopy.
func (r *Run) Copy(ctx context.Context, client *clientv3.Client) ([]history.Version, error) {
	l := &listing{Op: history.Op{Key: r.Prefix}, run: r, client: client}
	err := l.inPages(ctx, 500)
	return l.Saw, err
}

func (r *Run) writeInBursts(client *clientv3.Client, dice *rand.Rand) {
	const cycle, burst = 3 * time.Second, time.Second
	for pause.For(r.stopping, time.Duration(dice.IntN(20))*time.Millisecond) {
		if r.Now()%cycle < burst {
			r.do(client, history.Op{Kind: history.Put, Key: fmt.Sprint(r.contended(), dice.IntN(contendedKeys))})
		}
	}
}

func (r *Run) readAlone(client *clientv3.Client, longestPause time.Duration, dice *rand.Rand) {
	for pause.For(r.stopping, time.Duration(dice.Int64N(int64(longestPause)))) {
		op := history.Op{Kind: history.Get, Key: fmt.Sprint(r.contended(), dice.IntN(contendedKeys))}
		if dice.IntN(4) == 0 {
			op = history.Op{Kind: history.List, Key: r.contended()}
		}
		r.do(client, op)
	}
}

// A listing is one list of the whole prefix, which may take several replies.
type listing struct {
	history.Op
	run    *Run
	client *clientv3.Client
	dawdle time.Duration // after each reply
	total  int64         // the count that the store gave
}

// listAll lists in one reply, as a stream, and in pages. Some lists are of the
// past, and some are read so slowly that a compaction overtakes them.
func (r *Run) listAll(client *clientv3.Client, dice *rand.Rand) {
	for pause.For(r.stopping, 200*time.Millisecond) {
		l := &listing{Op: history.Op{Kind: history.List, Key: r.Prefix}, run: r, client: client}
		if dice.IntN(3) == 0 {
			l.Stale, l.Revision = true, max(r.first, r.slowestWatch()-dice.Int64N(int64(2*r.Renewals)))
		}
		if dice.IntN(3) == 0 {
			l.dawdle = time.Duration(dice.IntN(150)) * time.Millisecond
		}
		limit := []int64{0, 0, 0, 500, 1500}[dice.IntN(5)]
		fetch := func(ctx context.Context) error { return l.inPages(ctx, limit) }
		if limit == 0 && dice.IntN(3) > 0 {
			fetch = l.asStream
		}
		l.Call, _ = r.call(r.ended, patience, fetch) // the Call has the error
		if l.Outcome != history.Answered {
			l.Saw, l.Revision = nil, 0
		} else if l.total != int64(len(l.Saw)) {
			l.miscounted(l.total)
		}
		r.note(l.Op)
	}
}

// miscounted adds a version that no log has.
func (l *listing) miscounted(count int64) {
	l.Saw = append(l.Saw, history.Version{Key: fmt.Sprint("a count of ", count), ID: -1})
}

func (l *listing) add(kvs []*mvccpb.KeyValue) {
	for _, kv := range kvs {
		l.Saw = append(l.Saw, l.run.version(kv))
	}
	time.Sleep(l.dawdle)
}

func (l *listing) inPages(ctx context.Context, limit int64) error {
	end := clientv3.WithRange(clientv3.GetPrefixRangeEnd(l.Key))
	for from := l.Key; ; from = l.Saw[len(l.Saw)-1].Key + "\x00" {
		page, err := l.client.Get(ctx, from, end, clientv3.WithLimit(limit), clientv3.WithRev(l.Revision))
		if err != nil {
			return err
		}
		if l.Revision == 0 {
			l.Revision = page.Header.Revision
		}
		if len(l.Saw) == 0 {
			l.total = page.Count
		} else if page.Count != l.total-int64(len(l.Saw)) {
			l.miscounted(page.Count)
			return nil
		}
		if l.add(page.Kvs); !page.More {
			return nil
		}
	}
}

func (l *listing) asStream(ctx context.Context) error {
	chunks, err := l.client.GetStream(ctx, l.Key, clientv3.WithPrefix(), clientv3.WithRev(l.Revision))
	if err != nil {
		return err
	}
	for chunk := range chunks {
		if err := chunk.Err(); err != nil {
			return err
		}
		if l.Revision == 0 {
			l.Revision = chunk.GetHeader().GetRevision()
		}
		l.total = chunk.Count
		l.add(chunk.Kvs)
	}
	return ctx.Err()
}
