package direct

import (
	"context"
	"errors"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/auditlog"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/objects"
	"example.com/keyspace.git/internal/gateway/store"
)

// An Outcome is what became of a request.
type Outcome int

// The outcomes.
const (
	Answered Outcome = iota
	Declined         // nothing was applied, and an apiserver should judge it
	Shed             // nothing was applied, and the caller should send it again
	Lost             // it may have been applied
	Unlogged         // nothing was applied, since a strict audit log has failed
)

// A write is a request on its way through the store.
type write struct {
	Request
	writer *Writer
	ctx    context.Context
	table  *table
	body   []byte
	done   func(Outcome, apicall.Answer)

	atomicSeries bool
	record       *auditlog.Record // nil unless it is logged

	key        string
	remembered bool // it is being tried on a copy from memory
	current    bool // it is being tried on what a linearizable read has found
	result     objects.Write
}

// Write serves a request that Takes has taken, and never waits. It calls done once, which must not wait either. The answer is lent, and is for any outcome but Declined.
//
// When ctx ends or the request's timeout passes, its calls to the store are canceled, and then it is Lost. So a later read settles it.
func (d *Writer) Write(ctx context.Context, r Request, body []byte, done func(Outcome, apicall.Answer)) {
	w := &write{Request: r, writer: d, ctx: ctx, table: d.tables[r.op.Resource()], body: body, done: done, atomicSeries: d.atomicSeries.Load()}
	w.record = d.newRecord(&w.Request)
	if w.record != nil && d.handBacks.take(&w.Request) {
		w.decline()
		return
	}
	if r.timeout > 0 {
		var release context.CancelFunc
		w.ctx, release = context.WithTimeout(ctx, r.timeout)
		w.done = func(outcome Outcome, answer apicall.Answer) {
			release()
			done(outcome, answer)
		}
	}
	if r.op.Creates() {
		w.swap(store.Copy{})
		return
	}
	if w.key = w.table.key(r.namespace, r.name); r.op == clearance.GetLease {
		w.table.shard.Read(w.ctx, w.key, w.decrypted(w.read))
		return
	}
	var old store.Copy
	if old, w.remembered = w.table.copies.take(w.key); w.remembered {
		w.swap(old)
	} else {
		w.peek()
	}
}

func (w *write) peek() { w.table.shard.Peek(w.ctx, w.key, w.decrypted(w.peeked)) }

func (w *write) readAgain() { w.table.shard.Read(w.ctx, w.key, w.decrypted(w.reread)) }

func (w *write) read(found store.Copy, err error) {
	var ok bool
	if w.result, ok = objects.GetLease(objects.Request{Namespace: w.namespace, Name: w.name}, found.Value); !ok || err != nil {
		found.Revision = 0
	}
	w.settle(found.Revision, err)
}

func (w *write) peeked(found store.Copy, err error) {
	switch {
	case err != nil:
		w.settle(0, err)
	case found.Revision == 0:
		w.readAgain()
	default:
		w.swap(found)
	}
}

// reread has the result of a linearizable read. Only that may say that an object is missing, exists, or is newer than the caller's.
func (w *write) reread(found store.Copy, err error) {
	w.current = true
	var refusal *apierrors.StatusError
	switch {
	case err != nil:
	case w.op == clearance.UpdateLease:
		refusal = objects.StaleLease(w.request(), found.Value, found.Revision)
	case w.op.Creates():
		refusal = objects.ExistingEvent(w.request(), w.op.API(), found.Value)
	case found.Revision == 0:
		refusal = objects.MissingEvent(w.request(), w.op.API())
	}
	switch {
	case refusal != nil:
		w.refuse(refusal)
	case found.Revision == 0, w.op.Creates():
		w.settle(0, err)
	default:
		w.swap(found)
	}
}

func (w *write) request() objects.Request {
	return objects.Request{Namespace: w.namespace, Name: w.name, ContentType: w.contentType, UserAgent: w.userAgent, Body: w.body, Now: time.Now(), AtomicSeries: w.atomicSeries}
}

// swap applies the request to a copy, and stores the result if the copy is still current.
func (w *write) swap(old store.Copy) {
	r := w.request()
	var ok bool
	if w.op == clearance.PatchEvent && w.remembered {
		w.result, ok = objects.PatchOwnEvent(r, old.Value)
	} else {
		w.result, ok = apply(w.op, r, old)
	}
	if !ok {
		w.settle(0, nil)
		return
	}
	if w.key == "" {
		w.key = w.table.key(w.namespace, w.result.Name)
	}
	value, err := w.terms.Key.Encrypt(w.key, w.result.Value)
	switch {
	case err != nil:
		w.decline()
	case w.record == nil:
		w.store(old.Revision, value)
	default:
		w.afterFirstRecord(func() {
			if w.stillCleared() {
				w.store(old.Revision, value)
			} else {
				w.decline()
			}
		})
	}
}

func (w *write) store(expected int64, value []byte) {
	if w.op == clearance.UpdateLease {
		w.table.shard.SwapUrgently(w.ctx, w.key, expected, value, w.settle)
	} else {
		w.table.shard.Swap(w.ctx, w.key, expected, value, w.settle)
	}
}

func (w *write) settle(revision int64, err error) {
	if w.op != clearance.GetLease {
		w.table.refusal.learn(revision > 0, err)
	}
	switch {
	case revision > 0:
		w.reply(revision)
	case w.ctx.Err() != nil:
		w.lose()
	case err == nil && w.remembered:
		w.remembered = false
		w.peek()
	case err == nil && !w.current && (w.op == clearance.UpdateLease || w.record.Begun()): // neither should be left to an apiserver
		w.readAgain()
	case errors.Is(err, store.ErrBusy) && w.op.Resource() == clearance.Events:
		w.shed()
	case !store.InDoubt(err):
		w.decline()
	default:
		w.lose()
	}
}

func apply(op clearance.Op, r objects.Request, old store.Copy) (objects.Write, bool) {
	switch op {
	case clearance.CreateEvent:
		return objects.CreateEvent(r)
	case clearance.PatchEvent:
		return objects.PatchEvent(r, old.Value)
	case clearance.CreateSeries:
		return objects.CreateSeries(r)
	case clearance.PatchSeries:
		return objects.PatchSeries(r, old.Value)
	default:
		return objects.UpdateLease(r, old.Value, old.Revision)
	}
}
