package gateway

import (
	"context"
	"net/http"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/podstatus"
	"example.com/keyspace.git/internal/gateway/watchstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// statusPutOff has no Retry-After, at which client-go would wait and repeat the request, and so hold up all the node's other statuses.
var statusPutOff = apicall.Failure(apierrors.NewTooManyRequests("the apiservers are busy, so the gateway has put off the status of this pod, whose workload sends many", 0))

// ofPodStatus reports whether the request is a node's GET of a pod, or its PATCH of a pod's status.
func (r *request) ofPodStatus() bool {
	return r.OfPods && r.Name != "" && r.caller.Node &&
		(r.Kind == apicall.Other && r.method == http.MethodGet || r.Kind == apicall.Status && r.method == http.MethodPatch)
}

// judgeStatus has such a request take its workload's turn.
func (r *request) judgeStatus() {
	pod, connection := podstatus.PodOf(r.caller.ID, r.Namespace, r.Name), r.peer.Since.UnixNano()
	if r.method == http.MethodGet {
		r.podTurns.Get(time.Now(), pod, connection, r.statuses.Stats().Waiting, r.statusJudged)
	} else {
		r.statusJudged(r.podTurns.Patch(time.Now(), pod, connection, r.body), true)
	}
}

func (r *request) statusJudged(seat *podstatus.Seat, passes bool) {
	r.podSeat = seat
	switch {
	case !passes:
		r.refuse(putOff, statusPutOff)
	case seat == nil:
		r.joinGate()
	default:
		r.send()
	}
}

// tickPodTurns returns when ctx ends.
func (h *handler) tickPodTurns(ctx context.Context) {
	for pause.For(ctx, podstatus.TickEvery) {
		h.podTurns.Tick(time.Now())
	}
}

// followCacheLag returns when ctx ends.
func (h *handler) followCacheLag(ctx context.Context) {
	const every = 500 * time.Millisecond
	for pause.For(ctx, every) {
		if !h.podTurns.WantsCacheLag(time.Now()) {
			continue
		}
		if lag, known := h.apiservers.PodCacheLag(ctx, podstatus.LateCache); known {
			h.podTurns.CacheLags(time.Now(), lag)
		}
	}
}

// followPods returns a reader for an answer with this head, if that is a node's watch of pods. Otherwise it returns nil.
func (r *request) followPods(status int, fields []h2.Field) *podstatus.Watch {
	encoding, known := watchstream.EncodingOf(h2.Value(fields, "content-type"))
	if r.Kind != apicall.Watch || !r.OfPods || !r.caller.Node || status != http.StatusOK || !known || h2.Value(fields, "content-encoding") != "" {
		return nil
	}
	return r.podTurns.Watch(r.caller.ID, encoding)
}
