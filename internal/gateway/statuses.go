package gateway

import (
	"net/http"
	"strings"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/podstatus"
)

// statusPutOff has no Retry-After, at which client-go would wait and repeat the request, and so hold up all the node's other statuses.
var statusPutOff = apicall.Failure(apierrors.NewTooManyRequests("the apiservers are busy, so the gateway has put off the status of this crashing pod", 0))

// putsOffStatus judges a node's GET of a pod, or its PATCH of a pod's status. It passes any other request.
func (r *request) putsOffStatus() bool {
	if !r.OfPods || r.Name == "" || !r.caller.Node {
		return false
	}
	pod, verdict := podstatus.PodOf(r.caller.ID, r.Namespace, r.Name), podstatus.Pass
	queued := func() int { return r.statuses.Stats().Waiting }
	switch {
	case r.Kind == apicall.Status && r.method == http.MethodPatch:
		verdict = r.podTurns.Patch(time.Now(), pod, r.body, queued)
	case r.Kind == apicall.Other && r.method == http.MethodGet:
		verdict = r.podTurns.Get(time.Now(), pod, queued)
	}
	r.inTurn = verdict == podstatus.InTurn
	return verdict == podstatus.PutOff
}

// followPods returns a reader for an answer with this head, if that is a node's watch of pods in protobuf. Otherwise it returns nil.
func (r *request) followPods(status int, fields []h2.Field) *podstatus.Watch {
	if r.Kind != apicall.Watch || !r.OfPods || !r.caller.Node || status != http.StatusOK ||
		!strings.HasPrefix(h2.Value(fields, "content-type"), runtime.ContentTypeProtobuf) || h2.Value(fields, "content-encoding") != "" {
		return nil
	}
	return r.podTurns.Watch(r.caller.ID)
}
