package fleet

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	quietNamespace = "quiet"
	// repeating is how many of its latest Events a node repeats: those of a few pods that crash in a loop.
	repeating = 8
	// staleAfter is how long an Event may wait for its node's earlier ones before the node drops it.
	staleAfter = time.Second
	// clientRetries is how often client-go sends a call again that was answered with Retry-After.
	clientRetries = 10
)

// What a kubelet says of a container that crashes in a loop. {pod} stands for the pod.
var reasons = []struct{ kind, reason, message string }{
	{corev1.EventTypeWarning, "BackOff", "Back-off restarting failed container server in pod {pod}"},
	{corev1.EventTypeNormal, "Pulled", `Container image "registry.example/shop/checkout:v2.41.0" already present on machine`},
	{corev1.EventTypeNormal, "Created", "Created container: server"},
	{corev1.EventTypeNormal, "Started", "Started container server"},
	{corev1.EventTypeWarning, "Unhealthy", "Readiness probe failed: HTTP probe failed with statuscode: 503"},
}

// namespaces returns those that flood, and then the quiet one.
func (l Load) namespaces() (names []string) {
	for i := range l.Namespaces {
		names = append(names, fmt.Sprint("rollout-", i))
	}
	return append(names, quietNamespace)
}

// Flood has the nodes send the rollout's Events until ctx ends, and waits for their answers.
// The nodes' rates are uneven: the busiest tenth send a third of all.
func (f *Fleet) Flood(ctx context.Context) {
	weights, total := make([]float64, len(f.nodes)), 0.0
	for i := range weights {
		weights[i] = rand.ExpFloat64()
		total += weights[i]
	}
	var nodes sync.WaitGroup
	namespaces := f.namespaces()
	for i, n := range f.nodes {
		nodes.Go(func() { n.flood(ctx, f.Load, namespaces[i%f.Namespaces], f.EventRate*weights[i]/total) })
	}
	nodes.Wait()
}

// arrive calls send at random moments, at the given rate a second, until ctx ends. It also calls it for those that were overdue then.
func arrive(ctx context.Context, rate float64, send func(due time.Time)) {
	for due := time.Now(); ; {
		due = due.Add(time.Duration(min(rand.ExpFloat64()/rate, 1e6) * float64(time.Second)))
		if wait := time.Until(due); wait > 0 && !pause.For(ctx, wait) {
			return
		}
		send(due)
	}
}

// flood sends one Event at a time, as client-go's recorder does.
func (n *node) flood(ctx context.Context, load Load, namespace string, rate float64) {
	flow := n.recorder.Flow(record.Events)
	var recent []int // Events that exist, the latest last
	arrive(ctx, rate, func(due time.Time) {
		now := time.Now()
		flow.Offer(1, now.Sub(due))
		if now.Sub(due) > staleAfter || ctx.Err() != nil {
			flow.Finish(due, record.Unsent, "its node was still waiting for an earlier Event")
			return
		}
		var v version
		if len(recent) > 0 && rand.Float64() < load.PatchShare {
			v = n.ledger.repeat(recent[max(rand.IntN(len(recent)), rand.IntN(len(recent)))], now)
		} else {
			v = n.ledger.create(now)
		}
		err := n.sendEvent(ctx, namespace, v, 0)
		outcome, why := judge(err)
		n.ledger.answer(v, outcome)
		flow.Finish(now, outcome, why)
		if err == nil && v.count == 1 {
			recent = append(recent[max(0, len(recent)+1-repeating):], v.event)
		} else if err == nil {
			n.recorder.Count(Patches, 1)
		}
		if seconds, asked := apierrors.SuggestsClientDelay(err); asked && !load.Impatient {
			pause.For(ctx, time.Duration(seconds)*time.Second)
		}
	})
}

// Patches counts the flood's stored writes that repeated an Event.
const Patches = "events stored by a patch"

// sendQuietEvents has nodes at random create Events of a sound namespace, on the connections that carry the flood.
func (f *Fleet) sendQuietEvents(ctx context.Context) {
	flow := f.Recorder.Flow(record.Quiet)
	arrive(ctx, f.QuietRate, func(due time.Time) {
		flow.Offer(1, time.Since(due))
		n := f.nodes[rand.IntN(len(f.nodes))]
		f.writing.Go(func() {
			v := n.ledger.create(due)
			outcome, why := judge(n.sendEvent(ctx, quietNamespace, v, clientRetries))
			n.ledger.answer(v, outcome)
			flow.Finish(due, outcome, why)
		})
	})
}

// sendEvent creates or patches an Event, and checks the answer.
func (n *node) sendEvent(ctx context.Context, namespace string, v version, retries int) error {
	ctx, cancel := call(ctx)
	defer cancel()
	event, client := n.event(namespace, v), n.core.RESTClient()
	var stored corev1.Event
	var err error
	if v.count == 1 {
		err = client.Post().Namespace(namespace).Resource("events").Body(event).MaxRetries(retries).Do(ctx).Into(&stored)
	} else {
		patch := fmt.Appendf(nil, `{"count":%d,"lastTimestamp":%q,"message":%q}`, v.count, event.LastTimestamp.UTC().Format(time.RFC3339), event.Message)
		err = client.Patch(types.StrategicMergePatchType).Namespace(namespace).Resource("events").Name(event.Name).Body(patch).MaxRetries(retries).Do(ctx).Into(&stored)
	}
	switch {
	case err == nil && (stored.Name != event.Name || stored.Count != v.count || stored.Message != event.Message ||
		stored.InvolvedObject != event.InvolvedObject || stored.UID == "" || revision(&stored) == 0):
		n.ledger.wrong(v, "was answered with "+stored.String())
	case apierrors.IsNotFound(err), apierrors.IsAlreadyExists(err) && retries == 0, apierrors.IsForbidden(err), apierrors.IsUnauthorized(err),
		apierrors.IsInvalid(err), apierrors.IsBadRequest(err):
		n.ledger.wrong(v, "was answered with "+err.Error())
	}
	return err
}

func (n *node) event(namespace string, v version) *corev1.Event {
	id := sha256.Sum256(fmt.Append(nil, n.name, "/", v.event/len(reasons)))
	pod, uid := fmt.Sprintf("checkout-7d9f8b6c54-%x", id[16:21]), fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16])
	said, now := reasons[v.event%len(reasons)], metav1.Now()
	return &corev1.Event{
		ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: fmt.Sprintf("%s.%x%08x", pod, id[21:25], v.event)},
		InvolvedObject: corev1.ObjectReference{
			APIVersion: "v1", Kind: "Pod", Namespace: namespace, Name: pod, UID: types.UID(uid),
			ResourceVersion: fmt.Sprint(1_000_000 + int(id[25])<<8 + int(id[26])), FieldPath: "spec.containers{server}",
		},
		Type: said.kind, Reason: said.reason, Message: strings.Replace(said.message, "{pod}", pod+"_"+namespace+"("+uid+")", 1),
		Source: corev1.EventSource{Component: "kubelet", Host: n.name}, ReportingController: "kubelet", ReportingInstance: n.name,
		FirstTimestamp: now, LastTimestamp: now, Count: v.count,
	}
}

// versionOf names the write that left an Event as it is.
func versionOf(event *corev1.Event) version {
	number, err := strconv.ParseInt(event.Name[max(0, len(event.Name)-8):], 16, 0)
	if err != nil {
		number = -1
	}
	return version{int(number), event.Count}
}
