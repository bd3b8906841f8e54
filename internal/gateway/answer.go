package gateway

import (
	"net/http"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/direct"
	"example.com/keyspace.git/internal/gateway/gate"
)

// Events that are written directly have a gate of their own, which keeps them from taking the gateway's cores from Leases.
// No apiserver works on them, so only the gateway's own lag takes seats away.
var directPolicy = gate.Policy{Level: admission.Bulk, LeastSeats: gate.MostSeats}

// answer serves a request without an apiserver if it can. If it reports false, nothing was applied or sent.
func (h *handler) answer(w http.ResponseWriter, r *Request, began time.Time) (served bool) {
	target, ok := h.direct.Takes(r.Caller.User, r.Method, r.URL.Path, r.URL.RawQuery)
	if !ok {
		return false
	}
	outcome := direct.Shed
	if r.Kind == apicall.Lease {
		outcome = h.direct.Answer(w, target, r.Header, r.body)
	} else if turn := h.directEvents.Join(r.tenant(), r.Caller.Account()); turn != nil {
		defer turn.Leave(false)
		if turn.Wait(r.Context()) {
			outcome = h.direct.Answer(unseating{w, turn}, target, r.Header, r.body)
		}
	}
	switch outcome {
	case direct.Answered:
		h.metrics.served(r.Kind, answered, time.Since(began))
	case direct.Shed:
		h.shed(w, r, shed)
	case direct.Lost:
		h.metrics.count(r.Kind, lost)
		apicall.Fail(w, apierrors.NewTimeoutError("the gateway lost the store's answer, so the request may have been applied", 0))
	case direct.Declined:
	}
	return outcome != direct.Declined
}

// An unseating leaves a turn once the answer begins, so that a caller which does not read holds no seat.
type unseating struct {
	http.ResponseWriter
	turn *gate.Turn
}

func (w unseating) Write(p []byte) (int, error) {
	w.turn.Leave(false)
	return w.ResponseWriter.Write(p)
}
