// Package objects turns a kubelet's write of an Event or a Lease into the value that kube-apiserver would store, and its reply.
//
// Each function takes only the plain shapes that kubelets send, for which the apiserver's defaults, validation and tracking of
// fields come to a few known steps. It declines all else, including whatever the apiserver would warn of, leave unwritten or refuse,
// but for the refusals in refusals.go. The caller then forwards the request. Nothing here authorizes or admits a write.
package objects

import (
	"strconv"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	eventsv1 "k8s.io/api/events/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
)

// MaxBytes is the largest body or stored value that is taken. It is far below the apiserver's limits and the store's.
const MaxBytes = 32 << 10

var (
	eventKind  = corev1.SchemeGroupVersion.WithKind("Event")
	seriesKind = eventsv1.SchemeGroupVersion.WithKind("Event")
	leaseKind  = coordinationv1.SchemeGroupVersion.WithKind("Lease")
)

// A Request is a write with no options in its query.
type Request struct {
	Namespace, Name        string // from the path; a create has no name there
	ContentType, UserAgent string
	Body                   []byte // is not kept
	Now                    time.Time
	// AtomicSeries asks for the managed fields of Kubernetes 1.38, in which an Event's series is one field. Earlier releases list its parts.
	AtomicSeries bool
}

// A Write is an object that is ready to be stored.
type Write struct {
	Name  string
	Value []byte // before any encryption

	kind *schema.GroupVersionKind // of the request
}

type encodable interface {
	runtime.Object
	runtime.ProtobufMarshaller
	Size() int
}

type object interface {
	encodable
	metav1.Object
	Unmarshal([]byte) error
}

func newWrite(kind *schema.GroupVersionKind, o object) (Write, bool) {
	o.SetResourceVersion("")
	storedKind := *kind
	if kind == &seriesKind {
		storedKind = eventKind
	}
	return Write{Name: o.GetName(), Value: appendProtobuf(nil, storedKind, o), kind: kind}, true
}

// AppendReply appends the body of the answer to a write that was stored at a revision.
func (w Write) AppendReply(b []byte, revision int64, json bool) []byte {
	switch {
	case json:
		return appendJSON(b, *w.kind, w.objectAt(revision))
	case w.kind == &seriesKind:
		return appendProtobuf(b, *w.kind, w.objectAt(revision))
	}
	stored, bench := objectIn(w.Value), workbenches.Get().(*workbench)
	defer bench.clear()
	meta := bench.with(stored.field(objectMeta), metaVersion, bench.keep(strconv.AppendInt(bench.bytes, revision, 10)))
	return appendStored(b, w.Value, bench.with(stored, objectMeta, meta))
}

func (w Write) objectAt(revision int64) object {
	var o object = new(corev1.Event)
	if w.kind == &leaseKind {
		o = new(coordinationv1.Lease)
	}
	utilruntime.Must(o.Unmarshal(objectIn(w.Value))) // it was made here
	if o.SetResourceVersion(strconv.FormatInt(revision, 10)); w.kind == &seriesKind {
		return asSeries(o.(*corev1.Event))
	}
	return o
}

// wholeSeconds returns a time as it is stored.
func wholeSeconds(t time.Time) metav1.Time { return metav1.Unix(t.Unix(), 0) }

// ordinary reports whether a time reads the same in every encoding.
func ordinary(t time.Time) bool { return t.Unix() > 0 && t.UTC().Year() < 9999 }
