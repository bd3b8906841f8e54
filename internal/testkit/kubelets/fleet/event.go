package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	eventsv1 "k8s.io/api/events/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/rest"
)

// A remark is what a kubelet says of a container. {pod} stands for the pod.
type remark struct{ kind, reason, message string }

var (
	backOff   = remark{corev1.EventTypeWarning, "BackOff", "Back-off restarting failed container server in pod {pod}"}
	pulled    = remark{corev1.EventTypeNormal, "Pulled", `Container image "registry.example/shop/checkout:v2.41.0" already present on machine`}
	created   = remark{corev1.EventTypeNormal, "Created", "Created container: server"}
	started   = remark{corev1.EventTypeNormal, "Started", "Started container server"}
	unhealthy = remark{corev1.EventTypeWarning, "Unhealthy", "Readiness probe failed: HTTP probe failed with statuscode: 503"}
	killing   = remark{corev1.EventTypeNormal, "Killing", "Stopping container server"}

	ofACrashLoop = []remark{backOff, pulled, created, started, unhealthy}
)

// sendMadeUpEvent writes an Event about a pod that does not exist.
func (n *node) sendMadeUpEvent(ctx context.Context, namespace string, v version, retries int) error {
	ctx, cancel := call(ctx)
	defer cancel()
	return n.sendEvent(ctx, n.event(namespace, v), v, retries)
}

// sendEvent creates or patches an Event, and checks the answer.
func (n *node) sendEvent(ctx context.Context, event *corev1.Event, v version, retries int) error {
	stored, err := n.decode(n.request(event, v).Namespace(event.Namespace).Resource("events").MaxRetries(retries).Do(ctx))
	switch {
	case err == nil && (stored.Name != event.Name || versionOf(stored) != v || stored.Message != event.Message ||
		stored.InvolvedObject != event.InvolvedObject || stored.UID == "" || revision(stored) == 0):
		n.ledger.wrong(v, "was answered with "+stored.String())
	case apierrors.IsNotFound(err), apierrors.IsAlreadyExists(err) && retries == 0, apierrors.IsForbidden(err), apierrors.IsUnauthorized(err),
		apierrors.IsInvalid(err), apierrors.IsBadRequest(err):
		n.ledger.wrong(v, "was answered with "+err.Error())
	}
	return err
}

// request is what client-go's recorders send, in either API.
func (n *node) request(e *corev1.Event, v version) *rest.Request {
	var patch []byte
	switch {
	case v.count == 1 && n.load.EventsAPI:
		return n.events.Post().Body(&eventsv1.Event{
			ObjectMeta: e.ObjectMeta, EventTime: e.EventTime, ReportingController: e.ReportingController, ReportingInstance: e.ReportingInstance,
			Action: e.Action, Reason: e.Reason, Regarding: e.InvolvedObject, Note: e.Message, Type: e.Type,
		})
	case v.count == 1:
		return n.events.Post().Body(e)
	case n.load.EventsAPI:
		patch = fmt.Appendf(nil, `{"series":{"count":%d,"lastObservedTime":%q}}`, v.count, e.Series.LastObservedTime.UTC().Format(metav1.RFC3339Micro))
	default:
		patch = fmt.Appendf(nil, `{"count":%d,"lastTimestamp":%q,"message":%q}`, v.count, e.LastTimestamp.UTC().Format(time.RFC3339), e.Message)
	}
	return n.events.Patch(types.StrategicMergePatchType).Name(e.Name).Body(patch)
}

// decode returns those fields of an answer that are checked.
func (n *node) decode(answer rest.Result) (*corev1.Event, error) {
	if !n.load.EventsAPI {
		e := new(corev1.Event)
		return e, answer.Into(e)
	}
	var e eventsv1.Event
	err := answer.Into(&e)
	return &corev1.Event{ObjectMeta: e.ObjectMeta, EventTime: e.EventTime, Series: (*corev1.EventSeries)(e.Series), InvolvedObject: e.Regarding, Message: e.Note}, err
}

// event makes up a pod for every few of the node's Events.
func (n *node) event(namespace string, v version) *corev1.Event {
	id := sha256.Sum256(fmt.Append(nil, n.name, "/", v.event/len(ofACrashLoop)))
	pod, uid := fmt.Sprintf("checkout-7d9f8b6c54-%x", id[16:21]), fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16])
	about := containerReference(namespace, pod, types.UID(uid), fmt.Sprint(1_000_000+int(id[25])<<8+int(id[26])))
	return n.eventAbout(about, ofACrashLoop[v.event%len(ofACrashLoop)], v)
}

func containerReference(namespace, pod string, uid types.UID, version string) corev1.ObjectReference {
	return corev1.ObjectReference{APIVersion: "v1", Kind: "Pod", Namespace: namespace, Name: pod, UID: uid, ResourceVersion: version, FieldPath: "spec.containers{server}"}
}

func (n *node) eventAbout(pod corev1.ObjectReference, said remark, v version) *corev1.Event {
	id, now := sha256.Sum256([]byte(pod.UID)), metav1.Now()
	event := &corev1.Event{
		ObjectMeta:     metav1.ObjectMeta{Namespace: pod.Namespace, Name: fmt.Sprintf("%s.%x%08x", pod.Name, id[:4], v.event)},
		InvolvedObject: pod,
		Type:           said.kind, Reason: said.reason, Message: strings.Replace(said.message, "{pod}", pod.Name+"_"+pod.Namespace+"("+string(pod.UID)+")", 1),
		ReportingController: "kubelet", ReportingInstance: n.name,
	}
	if n.load.MessageBytes > 0 {
		output := make([]byte, n.load.MessageBytes/2)
		_, _ = rand.NewChaCha8(id).Read(output) // which cannot fail
		event.Message += hex.EncodeToString(output)
	}
	if !n.load.EventsAPI {
		event.Source, event.FirstTimestamp, event.LastTimestamp, event.Count = corev1.EventSource{Component: "kubelet", Host: n.name}, now, now, v.count
	} else if event.EventTime, event.Action = metav1.MicroTime(now), "Syncing"; v.count > 1 {
		event.Series = &corev1.EventSeries{Count: v.count, LastObservedTime: event.EventTime}
	}
	return event
}

// versionOf names the write that left an Event as it is.
func versionOf(event *corev1.Event) version {
	number, err := strconv.ParseInt(event.Name[max(0, len(event.Name)-8):], 16, 0)
	if err != nil {
		number = -1
	}
	switch {
	case event.Series != nil:
		return version{int(number), event.Series.Count}
	case !event.EventTime.IsZero():
		return version{int(number), 1}
	default:
		return version{int(number), event.Count}
	}
}
