package objects

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
)

// PatchEvent takes the patch by which client-go repeats an Event: a new count, time and message.
func PatchEvent(r Request, stored []byte) (Write, bool) {
	var event corev1.Event
	if !decodeProtobuf(stored, eventKind, &event) || !r.names(&event.ObjectMeta) || event.ResourceVersion != "" ||
		!plain(&event) || r.soleFields(eventKind, event.ManagedFields) != fieldsOf(&event) {
		return Write{}, false
	}
	return PatchOwnEvent(r, bytes.Clone(stored))
}

// PatchOwnEvent is PatchEvent for the Value of an earlier Write of that Event, which it need not decode. It may overwrite that, if it takes the patch.
//
// Every such value has one manager, who has exactly the fields that are set. It is a plain Event if that manager wrote v1.
// A patch that is taken leaves its fields set, so that stays true. Unless it sets a new one, only the time changes in the manager's entry.
func PatchOwnEvent(r Request, stored []byte) (Write, bool) {
	w := workbenches.Get().(*workbench)
	defer w.clear()
	old := objectIn(stored)
	count, _ := protowire.ConsumeVarint(old.field(eventCount))
	changes, ok := r.repetition(w, int32(count))
	event, meta, grown := old, old.field(objectMeta), false
	for _, c := range changes {
		if c.value != nil {
			ok, grown = ok && isSet(c.value, c.field), grown || !isSet(old.field(c.field), c.field)
			event = w.with(event, c.field, c.value)
		}
	}
	managed := meta.field(metaManaged)
	if !ok || len(event) > MaxBytes || bytes.Equal(event, old) || string(managed.field(managedManager)) != r.manager() ||
		string(managed.field(managedVersion)) != eventKind.Version {
		return Write{}, false
	}
	if grown {
		whole := new(corev1.Event)
		utilruntime.Must(whole.Unmarshal(event)) // it was made here
		whole.ManagedFields = r.entries(eventKind, fieldsOf(whole))
		return newWrite(&eventKind, whole)
	}
	meta = w.with(meta, metaManaged, w.with(managed, managedTime, w.time(wholeSeconds(r.Now))))
	event = w.with(event, objectMeta, meta)
	patched := w.keep(appendStored(w.bytes, stored, event))
	return Write{Name: r.Name, Value: append(stored[:0], patched...), kind: &eventKind}, true
}

func isSet(value message, field protowire.Number) bool {
	return len(value) > 0 && (field != eventCount || value[0] != 0)
}

// A change has no value if the patch leaves its field alone.
type change struct {
	field protowire.Number
	value message
}

// repetition reads a patch.
func (r Request) repetition(w *workbench, oldCount int32) (changes [3]change, ok bool) {
	patch, ok := usualRepeat(r.Body)
	if !ok {
		patch, ok = anyRepeat(r.Body, oldCount)
	}
	if patch.count != oldCount {
		changes[0] = change{eventCount, w.keep(protowire.AppendVarint(w.bytes, uint64(patch.count)))}
	}
	if patch.last != nil {
		last, err := time.Parse(time.RFC3339, string(patch.last))
		if err != nil || last.IsZero() || odd(metav1.NewTime(last)) {
			return changes, false
		}
		changes[1] = change{eventLast, w.time(metav1.NewTime(last))}
	}
	changes[2] = change{eventMessage, patch.message}
	return changes, ok && r.merges()
}
