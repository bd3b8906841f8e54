package migrate

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// Locks, elections, queues and barriers go by which key was created or changed first, and most take a tie for a win.
// The copy writes keys in batches and in no order. So after each round, their creations and last changes are
// made again as the shard made them, one revision of etcd for each of the shard's.

// objectMarks begin what kube-apiserver stores: protobuf, a compressed frame, ciphertext, CBOR and JSON. It sorts nothing
// by revision, and changes its objects faster than etcd could take them in order.
var objectMarks = []string{"k8s\x00", "\x00k8s", "k8s:enc:", "\xd9\xd9\xf7", `{"apiVersion":`, `{"kind":`}

func (t *transfer) isObject(kv *keyValue) bool {
	return bytes.HasPrefix(kv.Key, []byte(t.cluster.EtcdPrefix)) &&
		slices.ContainsFunc(objectMarks, func(mark string) bool { return bytes.HasPrefix(kv.Value, []byte(mark)) })
}

// isOfLock reports whether a key is named as clientv3 and the Lock and Election services name theirs.
func isOfLock(kv *keyValue) bool {
	return kv.Lease != 0 && bytes.HasSuffix(kv.Key, fmt.Appendf(nil, "/%x", kv.Lease))
}

func (m *exporter) keepsOrder(kv *keyValue) bool { return !m.isObject(kv) || isOfLock(kv) }

// A line is the keys that go from one shard to one etcd, other than Kubernetes' objects.
type line struct {
	to     *etcd
	begun  bool
	raised []string // a key for each put by which the last ordering raised versions

	mu      sync.Mutex
	through int64               // the shard's revision up to which etcd has its order
	pending map[string]keyValue // the keys that have changed since
}

type lineID struct{ from, to livecopy.Store }

func newLines(routes []livecopy.Route) map[lineID]*line {
	lines := map[lineID]*line{}
	for _, r := range routes {
		lines[lineID{r.From, r.To}] = &line{to: r.To.(*etcd), pending: map[string]keyValue{}}
	}
	return lines
}

func (m *exporter) note(kv *keyValue) {
	from, to := m.Owners(kv.Key)
	l := m.lines[lineID{from, to}]
	m.attached.note(l.to, kv)
	m.noteWaiter(kv)
	l.mu.Lock()
	defer l.mu.Unlock()
	if kv.Version == 0 || kv.Mod <= l.through || !m.keepsOrder(kv) {
		delete(l.pending, string(kv.Key))
		return
	}
	own := *kv
	own.Key, own.Value = bytes.Clone(kv.Key), bytes.Clone(kv.Value)
	if m.willRestart(string(kv.Key)) {
		own.Version = min(own.Version, 2) // which its turns give it
	}
	l.pending[string(kv.Key)] = own
}

func (m *exporter) orderLines(ctx context.Context) error {
	if err := m.keepPace(time.Now()); err != nil {
		return err
	}
	defer func() { m.pace.took = time.Since(m.pace.began) }()
	if err := m.regrantBeforeOrdering(ctx); err != nil {
		return err
	}
	return each(ctx, slices.Collect(maps.Values(m.lines)), func(ctx context.Context, l *line) error { return l.order(ctx) })
}

// A turn is one revision's puts, or as many of them as fit a Txn. The Mod of each is that revision, and so is its Create if it creates the key.
type turn []keyValue

// turns returns the pending ones, in order.
func (l *line) turns() (turns []turn) {
	byRevision := map[int64][]keyValue{}
	for _, kv := range l.pending {
		if kv.Create < kv.Mod && kv.Create > l.through {
			byRevision[kv.Create] = append(byRevision[kv.Create], keyValue{Key: kv.Key, Create: kv.Create, Mod: kv.Create, Version: 1})
		}
		if kv.Mod > l.through {
			byRevision[kv.Mod] = append(byRevision[kv.Mod], kv)
		}
	}
	for _, revision := range slices.Sorted(maps.Keys(byRevision)) {
		puts := byRevision[revision]
		slices.SortFunc(puts, func(a, b keyValue) int { return bytes.Compare(a.Key, b.Key) })
		for _, batch := range livecopy.Batches(puts) {
			turns = append(turns, batch)
		}
	}
	return turns
}

// copies returns the pending keys as etcd has them, without their values.
func (l *line) copies(ctx context.Context) (map[string]keyValue, error) {
	copies := map[string]keyValue{}
	for _, batch := range livecopy.Batches(slices.Collect(maps.Values(l.pending))) {
		var gets []clientv3.Op
		for _, kv := range batch {
			gets = append(gets, clientv3.OpGet(string(kv.Key), clientv3.WithKeysOnly()))
		}
		reply, err := call(ctx, l.to, func(ctx context.Context) (*clientv3.TxnResponse, error) { return l.to.Txn(ctx).Then(gets...).Commit() })
		if err != nil {
			return nil, err
		}
		for _, found := range reply.Responses {
			for _, kv := range found.GetResponseRange().GetKvs() {
				copies[string(kv.Key)] = fromEtcd(kv)
			}
		}
	}
	return copies, nil
}

// skipOrdered moves through past the turns that etcd has in order already, as after an earlier run.
func (l *line) skipOrdered(copies map[string]keyValue) {
	copiedAt := func(put keyValue) int64 {
		switch original, copied := l.pending[string(put.Key)], copies[string(put.Key)]; {
		case copied.Version < put.Version:
			return 0
		case put.Create < put.Mod:
			return copied.Mod
		case original.Create == original.Mod && copied.Create != copied.Mod:
			return 0
		default:
			return copied.Create
		}
	}
	var last int64
	for _, t := range l.turns() {
		at := copiedAt(t[0])
		if at <= last || slices.ContainsFunc(t, func(put keyValue) bool { return copiedAt(put) != at }) {
			l.through = t[0].Mod - 1
			break
		}
		last, l.through = at, t[0].Mod
	}
}

// order takes the pending turns. No other step of the copy may run beside it.
func (l *line) order(ctx context.Context) error {
	copies, err := l.copies(ctx)
	if err != nil {
		return err
	}
	if !l.begun {
		l.skipOrdered(copies)
	}
	counts, err := l.countsFor(copies)
	if err != nil {
		return err
	}
	var deletions []keyValue
	for _, kv := range l.pending {
		if kv.Create > l.through {
			deletions = append(deletions, keyValue{Key: kv.Key})
		}
	}
	turns := counts.asTurns(l.turns())
	if l.begun, l.pending = true, map[string]keyValue{}; len(turns) == 0 {
		return nil
	}
	if err := each(ctx, livecopy.Batches(deletions), l.to.Write); err != nil {
		return err
	}
	if err := counts.makeDue(ctx); err != nil {
		return err
	}
	before, err := l.to.Revision(ctx)
	untaken := func(put keyValue) clientv3.Cmp {
		switch key := string(put.Key); {
		case put.Create == put.Mod:
			return clientv3.Compare(clientv3.Version(key), "=", 0)
		case put.Create > l.through:
			return clientv3.Compare(clientv3.Version(key), "<", put.Version)
		default:
			return clientv3.Compare(clientv3.ModRevision(key), "<", before+1)
		}
	}
	for rest := turns; len(rest) > 0 && err == nil; {
		if n := counts.admit(rest[:fitTogether(rest)]); n > 0 {
			err, rest = l.to.take(ctx, rest[:n], untaken), rest[n:]
		} else {
			err = counts.makeDue(ctx)
		}
	}
	l.through = turns[len(turns)-1][0].Mod
	return err
}

// Each of the turns that are taken together is sent as many times as there are turns.
const togetherTurns, togetherBytes = 16, 32 << 10

// fitTogether returns how many of the first turns take may be given.
func fitTogether(turns []turn) (n int) {
	for puts, size := 0, 0; n < min(len(turns), togetherTurns); n++ {
		for _, put := range turns[n] {
			puts, size = puts+1, size+len(put.Key)+len(put.Value)
		}
		if n > 0 && (puts >= livecopy.MaxBatchKeys || size > togetherBytes) {
			break
		}
	}
	return n
}

// take gives turns a revision each, in order, and waits for etcd's disks about once. etcd runs requests that arrive together
// in any order. So it gets one Txn as many times as there are turns, which takes the first of them that has not been taken.
func (e *etcd) take(ctx context.Context, turns []turn, untaken func(keyValue) clientv3.Cmp) error {
	ops := opsOf(turns[len(turns)-1])
	for _, t := range slices.Backward(turns[:len(turns)-1]) {
		ops = []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{untaken(t[0])}, opsOf(t), ops)}
	}
	return each(ctx, turns, func(ctx context.Context, _ turn) error {
		_, err := e.commit(ctx, markIsAt(e.mark), ops...)
		return err
	})
}
