package actor

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

var keyNames = sync.Pool{New: func() any { return new([]byte) }}

// patch updates a key as kube-apiserver does an Event: it gets the key, and then swaps it.
//
// A key has one write in flight at most, and is given up once a write of it is in doubt. So the get
// begins after the key's last write was acknowledged, and must find exactly that write.
func (f *Flood) patch(ctx context.Context, key floodKey, due time.Time, turn int) {
	name := keyNames.Get().(*[]byte)
	*name = f.appendName((*name)[:0], key)
	f.gets.Offer(1, 0)
	sent := f.steps.begin()
	f.pool.Get(*name, turn, plan.WriteTimeout+f.env.slack, func(a client.Answer, found etcdwire.KeyValue) {
		defer keyNames.Put(name)
		f.steps.end(record.GetStep, sent)
		f.gets.Finish(due, a.Outcome, a.Why)
		switch {
		case a.Outcome == record.Refused:
			f.finish(ctx, key, a, due, turn)
		case a.Outcome != record.Stored: // a get leaves nothing in doubt
			f.recent.put(key)
			f.finish(ctx, key, a, due, turn)
		case !f.isLastWrite(key, *name, a, found):
			f.recent.drop(key)
			f.write(ctx, *name, floodKey{namespace: key.namespace}, due, turn) // client-go creates an Event that has gone
		default:
			f.write(ctx, *name, key, due, turn)
		}
	})
}

// isLastWrite reports whether a get found a key's last write. Anything else is a wrong answer, unless the key may have gone.
func (f *Flood) isLastWrite(key floodKey, name []byte, a client.Answer, found etcdwire.KeyValue) bool {
	switch {
	case a.Malformed:
		f.recorder.Wrong("%s: a get of %q was answered with a malformed response", f.Flow, name)
	case found.Mod == 0 && f.mayHaveGone(key):
	case found.Mod != key.revision:
		f.recorder.Wrong("%s: %q was acknowledged at revision %d, and a later get found it at %d", f.Flow, name, key.revision, found.Mod)
	default:
		stamp, ok := f.verify(name, found.Value)
		if ok && (stamp.Sequence != key.sequence || found.Lease != key.lease) {
			f.recorder.Wrong("%s: a get of %q at revision %d found another write's value or TTL lease", f.Flow, name, found.Mod)
			return false
		}
		return ok
	}
	return false
}

func (f *Flood) mayHaveGone(key floodKey) bool {
	return f.Purged || key.lease != 0 && f.leases.mayHaveExpired(key.lease, time.Now())
}
