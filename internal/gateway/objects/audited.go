package objects

import (
	"encoding/json"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	eventsv1 "k8s.io/api/events/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// A Decoded object is a request's or a reply's, for an audit record.
type Decoded struct {
	kind   *schema.GroupVersionKind
	object object
}

// Sent returns the object in the body of a create or an update, if that can be read.
func Sent(r Request, api schema.GroupResource) (Decoded, bool) {
	var d Decoded
	switch api.Group {
	case coordinationv1.GroupName:
		d = Decoded{&leaseKind, new(coordinationv1.Lease)}
	case eventsv1.GroupName:
		d = Decoded{&seriesKind, new(eventsv1.Event)}
	default:
		d = Decoded{&eventKind, new(corev1.Event)}
	}
	return d, r.decode(*d.kind, d.object)
}

// Reply returns the object in the answer to a write that was stored at a revision.
func (w Write) Reply(revision int64) Decoded { return Decoded{w.kind, w.objectAt(revision)} }

// Meta returns the object's metadata.
func (d Decoded) Meta() metav1.Object { return d.object }

// JSON may remove the managed fields from the object itself. It returns nil if the object has no JSON, as when a time is out of range.
func (d Decoded) JSON(omitManagedFields bool) []byte {
	if omitManagedFields {
		d.object.SetManagedFields(nil)
	}
	d.object.GetObjectKind().SetGroupVersionKind(*d.kind)
	text, err := json.Marshal(d.object)
	if err != nil {
		return nil
	}
	return text
}
