package objects

import (
	"reflect"
	"slices"
	"unicode/utf8"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/validate/content"
	"k8s.io/apimachinery/pkg/api/validation"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	metavalidation "k8s.io/apimachinery/pkg/apis/meta/v1/validation"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/uuid"
	"k8s.io/apiserver/pkg/storage/names"
)

// CreateEvent takes the POST of a core/v1 Event.
func CreateEvent(r Request) (Write, bool) {
	event := new(corev1.Event)
	if !r.decode(eventKind, event) {
		return Write{}, false
	}
	return r.create(&eventKind, event, plain, fieldsOf)
}

// create gives an Event that was sent as the given kind its system fields.
func (r Request) create(kind *schema.GroupVersionKind, event *corev1.Event, valid func(*corev1.Event) bool, fields func(*corev1.Event) string) (Write, bool) {
	if event.Namespace != "" && event.Namespace != r.Namespace || r.manager() == "" {
		return Write{}, false
	}
	event.Namespace = r.Namespace
	if prefix := event.GenerateName; prefix != "" {
		if event.Name != "" || len(prefix) > names.MaxGeneratedNameLength {
			return Write{}, false
		}
		event.Name = names.SimpleNameGenerator.GenerateName(prefix)
	}
	bare := metav1.ObjectMeta{Name: event.Name, GenerateName: event.GenerateName, Namespace: event.Namespace, Labels: event.Labels, Annotations: event.Annotations}
	if !reflect.DeepEqual(&event.ObjectMeta, &bare) || len(content.IsDNS1123Subdomain(event.Name)) > 0 || len(content.IsDNS1123Label(event.Namespace)) > 0 || !valid(event) {
		return Write{}, false
	}
	event.UID, event.CreationTimestamp, event.ManagedFields = uuid.NewUUID(), wholeSeconds(r.Now), r.entries(*kind, fields(event))
	return newWrite(kind, event)
}

// names reports whether the request is for a stored object that is not being deleted.
func (r Request) names(stored *metav1.ObjectMeta) bool {
	return stored.Name == r.Name && stored.Namespace == r.Namespace && stored.DeletionTimestamp == nil && ordinary(stored.CreationTimestamp.Time)
}

// plain reports whether an Event is a valid one of the kind that has no eventTime. Of those the apiserver asks only that they be well placed.
func plain(e *corev1.Event) bool {
	return wellPlaced(e) && e.EventTime.IsZero() && e.Series == nil && !odd(e.FirstTimestamp) && !odd(e.LastTimestamp)
}

// wellPlaced reports whether an Event is in its object's namespace, or in the default one if the object has none, and has valid labels, annotations and texts.
func wellPlaced(e *corev1.Event) bool {
	about := &e.InvolvedObject
	for _, text := range e.Annotations {
		if !validTexts(text) {
			return false
		}
	}
	return refersToObject(about) && (e.Related == nil || refersToObject(e.Related)) &&
		(about.Namespace == e.Namespace || about.Namespace == "" && e.Namespace == metav1.NamespaceDefault) &&
		len(validation.ValidateAnnotations(e.Annotations, nil)) == 0 && e.Annotations[corev1.LastAppliedConfigAnnotation] == "" &&
		len(metavalidation.ValidateLabels(e.Labels, nil)) == 0 &&
		validTexts(e.Action, e.Message, e.Reason, e.ReportingController, e.ReportingInstance, e.Source.Component, e.Source.Host, e.Type)
}

func refersToObject(r *corev1.ObjectReference) bool {
	return r.Name != "" && validTexts(r.APIVersion, r.FieldPath, r.Kind, r.Namespace, r.Name, r.ResourceVersion, string(r.UID))
}

func validTexts(texts ...string) bool {
	return !slices.ContainsFunc(texts, func(text string) bool { return !utf8.ValidString(text) })
}

func odd(t metav1.Time) bool { return !t.IsZero() && (!ordinary(t.Time) || t.Nanosecond() != 0) }

// fieldsOf lists the fields that a plain Event has, in the form of managedFields.
func fieldsOf(e *corev1.Event) string {
	component, host := e.Source.Component != "", e.Source.Host != ""
	return make(fieldSet, 0, 256).
		with(e.Action != "", `"f:action":{}`).
		with(e.Count != 0, `"f:count":{}`).
		with(!e.FirstTimestamp.IsZero(), `"f:firstTimestamp":{}`).
		with(true, `"f:involvedObject":{}`).
		with(!e.LastTimestamp.IsZero(), `"f:lastTimestamp":{}`).
		with(e.Message != "", `"f:message":{}`).
		withMetadata(&e.ObjectMeta).
		with(e.Reason != "", `"f:reason":{}`).
		with(e.Related != nil, `"f:related":{}`).
		with(e.ReportingController != "", `"f:reportingComponent":{}`).
		with(e.ReportingInstance != "", `"f:reportingInstance":{}`).
		with(component && host, `"f:source":{"f:component":{},"f:host":{}}`).
		with(component && !host, `"f:source":{"f:component":{}}`).
		with(!component && host, `"f:source":{"f:host":{}}`).
		with(e.Type != "", `"f:type":{}`).String()
}
