package podstatus

import (
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

// A Watch follows a node's watch of pods, and tells Turns which pods are new and which are being deleted.
// It changes nothing that the node gets. It is not safe for concurrent use.
type Watch struct {
	turns    *Turns
	node     uint64
	splitter watchstream.Splitter
}

// Watch begins to follow one watch of a node.
func (t *Turns) Watch(node uint64, encoding watchstream.Encoding) *Watch {
	return &Watch{turns: t, node: node, splitter: watchstream.Splitter{Encoding: encoding}}
}

// Read takes the watch's next bytes.
func (w *Watch) Read(now time.Time, data []byte) {
	for len(data) > 0 {
		frame, rest, _ := w.splitter.Next(data) // after an error there is no rest, and the node ends the watch
		data = rest
		event, err := w.splitter.Encoding.Read(frame)
		if err == nil {
			w.see(now, event)
		}
	}
}

func (w *Watch) see(now time.Time, event watchstream.Event) {
	pod := PodOf(w.node, string(event.Namespace), string(event.Name))
	switch {
	case event.Type == watch.Deleted:
		w.turns.Forget(pod)
	case event.Deleting:
		w.turns.Announce(now, pod, Deleting)
	case event.Type == watch.Added && w.phaseOf(event.Object) == corev1.PodPending:
		w.turns.Announce(now, pod, Starting)
	case event.Type == watch.Added: // another pod may have had its name
		w.turns.Forget(pod)
	}
}

func (w *Watch) phaseOf(pod []byte) corev1.PodPhase {
	if w.splitter.Encoding == watchstream.JSON {
		return corev1.PodPhase(watchstream.Text(watchstream.Member(watchstream.Member(pod, "status"), "phase")))
	}
	const podStatus, statusPhase = 3, 1
	return corev1.PodPhase(watchstream.Field(watchstream.Field(watchstream.Message(pod), podStatus), statusPhase))
}
