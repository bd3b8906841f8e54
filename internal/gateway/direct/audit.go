package direct

import (
	"encoding/json"
	"errors"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/cache"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/auditlog"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/objects"
)

// Each request is logged by the gateway or by an apiserver, and never by both. Its first record is written as late as its mode allows:
// just before its first swap, or its answer. Until then it can be forwarded. After that the gateway must answer it, and so a write that
// it would have declined gets 429 with Retry-After. The node's next such request is forwarded. See journal/auditing-direct-writes.md.

// handBackFor covers the client's retry, which is asked to come at once.
const handBackFor = 2 * time.Second

var errUnlogged = apierrors.NewInternalError(errors.New("failed to store audit event"))

// handBacks has the nodes whose next write of some kind is to be forwarded. It is safe for concurrent use.
type handBacks struct{ recent *cache.Expiring }

type handBack struct {
	node string
	op   clearance.Op
}

func (h handBacks) add(r *Request) { h.recent.Set(handBack{r.node.GetName(), r.op}, nil, handBackFor) }

func (h handBacks) take(r *Request) bool {
	asked := handBack{r.node.GetName(), r.op}
	_, found := h.recent.Get(asked)
	if found {
		h.recent.Delete(asked)
	}
	return found
}

// newRecord returns nil for a request that is not logged.
func (d *Writer) newRecord(r *Request) *auditlog.Record {
	if !d.audit.Keeps(r.terms.Audit) {
		return nil
	}
	return d.audit.NewRecord(r.terms.Audit, auditlog.Request{
		Origin: r.origin, Attributes: r.op.Attributes(r.node, r.namespace, r.name), Reason: r.terms.Reason, Urgent: r.op.Resource() == clearance.Leases,
	})
}

// afterFirstRecord takes the next step of a write that is logged, unless a strict log has failed.
func (w *write) afterFirstRecord(next func()) {
	w.record.Begin(func(proceed bool) {
		if proceed {
			next()
		} else {
			w.send(Unlogged, apicall.Failure(errUnlogged))
		}
	})
}

// stillCleared is for a write that may have waited long for its first record.
func (w *write) stillCleared() bool {
	const brief = 100 * time.Millisecond
	again := w.Request
	return time.Since(w.origin.Received) < brief || w.writer.Clears(&again) && again.terms.Key.ID() == w.terms.Key.ID()
}

// afterRecords gives the answer of a write that is logged. response returns its object as JSON.
func (w *write) afterRecords(status metav1.Status, response func(omitManagedFields bool) []byte, answer func()) {
	w.afterFirstRecord(func() {
		w.record.End(func() auditlog.Result { return w.resultFor(status, response) }, answer)
	})
}

func (w *write) resultFor(status metav1.Status, response func(bool) []byte) auditlog.Result {
	result := auditlog.Result{Status: status, Request: func(bool) []byte { return nil }, Response: response}
	switch {
	case w.op == clearance.GetLease:
	case w.op.Creates() || w.op == clearance.UpdateLease:
		sent, readable := objects.Sent(w.request(), w.op.API())
		if readable {
			result.Sent, result.Request = sent.Meta(), sent.JSON
		}
	case status.Status != metav1.StatusFailure || json.Valid(w.body): // a patch that was stored has been parsed
		result.Request = func(bool) []byte { return w.body }
	}
	return result
}

// fail gives an answer other than a success.
func (w *write) fail(outcome Outcome, failure *apierrors.StatusError, answer apicall.Answer) {
	if w.record == nil {
		w.send(outcome, answer)
		return
	}
	response := func(bool) []byte { return objects.AppendRefusal(nil, failure, true) }
	w.afterRecords(failure.ErrStatus, response, func() { w.send(outcome, answer) })
}

// decline leaves a write of which nothing was applied to an apiserver.
func (w *write) decline() {
	if !w.record.Begun() {
		w.done(Declined, apicall.Answer{})
		return
	}
	w.writer.handBacks.add(&w.Request)
	failure := apierrors.NewTooManyRequests("the gateway has not applied the request, and will forward it when it is sent again", 0)
	answer := apicall.Failure(failure)
	answer.Fields = append(answer.Fields, h2.Field{Name: "retry-after", Value: "0"})
	w.fail(Shed, failure, answer)
}

func (w *write) shed() {
	w.fail(Shed, apierrors.NewTooManyRequests("the shard is busy", 0), apicall.Shed())
}

func (w *write) lose() {
	failure := apierrors.NewTimeoutError("the gateway lost the store's answer, so the request may have been applied", 0)
	w.fail(Lost, failure, apicall.Failure(failure))
}

func (w *write) send(outcome Outcome, answer apicall.Answer) {
	if w.record != nil {
		answer.Fields = append(answer.Fields, h2.Field{Name: "audit-id", Value: w.record.ID()})
	}
	w.done(outcome, answer)
}
