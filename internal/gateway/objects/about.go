package objects

import (
	"bytes"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
)

// selectable has those fields of a core/v1 Event for which a selector gets just what is stored.
var selectable = map[string]func(*corev1.Event) string{
	"involvedObject.apiVersion": func(e *corev1.Event) string { return e.InvolvedObject.APIVersion },
	"involvedObject.fieldPath":  func(e *corev1.Event) string { return e.InvolvedObject.FieldPath },
	"involvedObject.kind":       func(e *corev1.Event) string { return e.InvolvedObject.Kind },
	"involvedObject.name":       func(e *corev1.Event) string { return e.InvolvedObject.Name },
	"involvedObject.namespace":  func(e *corev1.Event) string { return e.InvolvedObject.Namespace },
	"involvedObject.uid":        func(e *corev1.Event) string { return string(e.InvolvedObject.UID) },
	"reason":                    func(e *corev1.Event) string { return e.Reason },
	"type":                      func(e *corev1.Event) string { return e.Type },
}

// About takes a selector that names one object's Events. mayMatch is false only for a stored value which the selector surely does not match.
func About(selector string) (mayMatch func(stored []byte) bool, ok bool) {
	parsed, err := fields.ParseSelector(selector)
	if err != nil {
		return nil, false
	}
	name, _ := parsed.RequiresExactMatch("involvedObject.name")
	uid, _ := parsed.RequiresExactMatch("involvedObject.uid")
	nameBytes, uidBytes := []byte(name), []byte(uid)
	return func(stored []byte) bool {
		if bytes.HasPrefix(stored, magic) && (!bytes.Contains(stored, uidBytes) || !bytes.Contains(stored, nameBytes)) {
			return false
		}
		var event corev1.Event
		if !decodeProtobuf(stored, eventKind, &event) {
			return true
		}
		for field, read := range selectable {
			if wanted, required := parsed.RequiresExactMatch(field); required && read(&event) != wanted {
				return false
			}
		}
		return true
	}, name != "" || uid != ""
}
