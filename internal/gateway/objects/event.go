package objects

import (
	"encoding/json"
	"reflect"
	"slices"
	"unicode/utf8"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/validate/content"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/uuid"
)

// CreateEvent takes the POST of a core/v1 Event.
func CreateEvent(r Request) (Write, bool) {
	event := new(corev1.Event)
	if !r.decode(eventKind, event) || event.Namespace != "" && event.Namespace != r.Namespace || r.manager() == "" {
		return Write{}, false
	}
	event.Namespace = r.Namespace
	bare := metav1.ObjectMeta{Name: event.Name, Namespace: event.Namespace}
	if !reflect.DeepEqual(&event.ObjectMeta, &bare) || len(content.IsDNS1123Subdomain(event.Name)) > 0 || len(content.IsDNS1123Label(event.Namespace)) > 0 || !plain(event) {
		return Write{}, false
	}
	event.UID, event.CreationTimestamp, event.ManagedFields = uuid.NewUUID(), wholeSeconds(r.Now), r.entries(eventKind, fieldsOf(event))
	return newWrite(eventKind, event)
}

// PatchEvent takes the patch by which client-go repeats an Event: a new count, time and message.
func PatchEvent(r Request, stored []byte) (Write, bool) {
	var patch struct {
		Count         json.RawMessage `json:"count"`
		LastTimestamp json.RawMessage `json:"lastTimestamp"`
		Message       json.RawMessage `json:"message"`
	}
	event := new(corev1.Event)
	if kind := types.PatchType(r.ContentType); kind != types.StrategicMergePatchType && kind != types.MergePatchType ||
		!decodeJSON(r.Body, &patch) || !decodeProtobuf(stored, eventKind, event) ||
		!r.names(&event.ObjectMeta) || !plain(event) || r.soleFields(eventKind, event.ManagedFields) != fieldsOf(event) {
		return Write{}, false
	}
	count, last, message := event.Count, event.LastTimestamp, event.Message
	if !set(&event.Count, patch.Count) || !set(&event.LastTimestamp, patch.LastTimestamp) || !set(&event.Message, patch.Message) || !plain(event) ||
		event.Count == count && event.LastTimestamp.Equal(&last) && event.Message == message {
		return Write{}, false
	}
	event.ManagedFields = r.entries(eventKind, fieldsOf(event))
	return newWrite(eventKind, event)
}

// names reports whether the request is for a stored object that is not being deleted.
func (r Request) names(stored *metav1.ObjectMeta) bool {
	return stored.Name == r.Name && stored.Namespace == r.Namespace && stored.DeletionTimestamp == nil && ordinary(stored.CreationTimestamp.Time)
}

// set gives a field its value from a patch, if that has one. It declines a value that would clear the field.
func set[T comparable](field *T, patched json.RawMessage) bool {
	var zero T
	if patched == nil {
		return true
	}
	*field = zero
	return json.Unmarshal(patched, field) == nil && *field != zero
}

// plain reports whether an Event is a valid one of the kind that has no eventTime. Of those the apiserver
// asks only that they be in their object's namespace, or in the default one if the object has none.
func plain(e *corev1.Event) bool {
	about := &e.InvolvedObject
	odd := func(t metav1.Time) bool { return !t.IsZero() && (!ordinary(t.Time) || t.Nanosecond() != 0) }
	return e.EventTime.IsZero() && e.Series == nil && e.Related == nil && !odd(e.FirstTimestamp) && !odd(e.LastTimestamp) && about.Name != "" &&
		(about.Namespace == e.Namespace || about.Namespace == "" && e.Namespace == metav1.NamespaceDefault) &&
		!slices.ContainsFunc([]string{
			e.Action, e.Message, e.Reason, e.ReportingController, e.ReportingInstance, e.Source.Component, e.Source.Host, e.Type,
			about.APIVersion, about.FieldPath, about.Kind, about.Name, about.ResourceVersion, string(about.UID),
		}, func(text string) bool { return !utf8.ValidString(text) })
}

// fieldsOf lists the fields that a plain Event has, in the form of managedFields.
func fieldsOf(e *corev1.Event) string {
	b := append(make([]byte, 0, 256), '{')
	add := func(present bool, field string) {
		if present {
			b = append(append(b, field...), ',')
		}
	}
	add(e.Action != "", `"f:action":{}`)
	add(e.Count != 0, `"f:count":{}`)
	add(!e.FirstTimestamp.IsZero(), `"f:firstTimestamp":{}`)
	add(true, `"f:involvedObject":{}`)
	add(!e.LastTimestamp.IsZero(), `"f:lastTimestamp":{}`)
	add(e.Message != "", `"f:message":{}`)
	add(e.Reason != "", `"f:reason":{}`)
	add(e.ReportingController != "", `"f:reportingComponent":{}`)
	add(e.ReportingInstance != "", `"f:reportingInstance":{}`)
	component, host := e.Source.Component != "", e.Source.Host != ""
	add(component && host, `"f:source":{"f:component":{},"f:host":{}}`)
	add(component && !host, `"f:source":{"f:component":{}}`)
	add(!component && host, `"f:source":{"f:host":{}}`)
	add(e.Type != "", `"f:type":{}`)
	b[len(b)-1] = '}'
	return string(b)
}
