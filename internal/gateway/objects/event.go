package objects

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/validate/content"
	"k8s.io/apimachinery/pkg/api/validation"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/uuid"
)

// CreateEvent takes the POST of a core/v1 Event.
func CreateEvent(r Request) (Write, bool) {
	event := new(corev1.Event)
	if !r.decode(eventKind, event) || event.Namespace != "" && event.Namespace != r.Namespace || r.manager() == "" {
		return Write{}, false
	}
	event.Namespace = r.Namespace
	bare := metav1.ObjectMeta{Name: event.Name, Namespace: event.Namespace, Annotations: event.Annotations}
	if !reflect.DeepEqual(&event.ObjectMeta, &bare) || len(content.IsDNS1123Subdomain(event.Name)) > 0 || len(content.IsDNS1123Label(event.Namespace)) > 0 || !plain(event) {
		return Write{}, false
	}
	event.UID, event.CreationTimestamp, event.ManagedFields = uuid.NewUUID(), wholeSeconds(r.Now), r.entries(eventKind, fieldsOf(event))
	return newWrite(&eventKind, event)
}

// names reports whether the request is for a stored object that is not being deleted.
func (r Request) names(stored *metav1.ObjectMeta) bool {
	return stored.Name == r.Name && stored.Namespace == r.Namespace && stored.DeletionTimestamp == nil && ordinary(stored.CreationTimestamp.Time)
}

// plain reports whether an Event is a valid one of the kind that has no eventTime. Of those the apiserver
// asks only that they be in their object's namespace, or in the default one if the object has none.
func plain(e *corev1.Event) bool {
	about := &e.InvolvedObject
	for _, text := range e.Annotations {
		if !utf8.ValidString(text) {
			return false
		}
	}
	return e.EventTime.IsZero() && e.Series == nil && e.Related == nil && !odd(e.FirstTimestamp) && !odd(e.LastTimestamp) && about.Name != "" &&
		len(validation.ValidateAnnotations(e.Annotations, nil)) == 0 && e.Annotations[corev1.LastAppliedConfigAnnotation] == "" &&
		(about.Namespace == e.Namespace || about.Namespace == "" && e.Namespace == metav1.NamespaceDefault) &&
		!slices.ContainsFunc([]string{
			e.Action, e.Message, e.Reason, e.ReportingController, e.ReportingInstance, e.Source.Component, e.Source.Host, e.Type,
			about.APIVersion, about.FieldPath, about.Kind, about.Name, about.ResourceVersion, string(about.UID),
		}, func(text string) bool { return !utf8.ValidString(text) })
}

func odd(t metav1.Time) bool { return !t.IsZero() && (!ordinary(t.Time) || t.Nanosecond() != 0) }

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
	if len(e.Annotations) > 0 { // whose valid names need no escapes
		add(true, `"f:metadata":{"f:annotations":{".":{},"f:`+strings.Join(slices.Sorted(maps.Keys(e.Annotations)), `":{},"f:`)+`":{}}}`)
	}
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
