package objects

import (
	corev1 "k8s.io/api/core/v1"
	eventsv1 "k8s.io/api/events/v1"
	"k8s.io/apimachinery/pkg/api/validate/content"
	"k8s.io/apimachinery/pkg/api/validation"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// The group events.k8s.io has other names for an Event's fields, and counts its repeats in a series. It is stored as a core Event.

// The apiserver's limits in that group.
const mostWordBytes, MostNoteBytes = 128, 1024

// CreateSeries takes the POST of an events.k8s.io/v1 Event.
func CreateSeries(r Request) (Write, bool) {
	var e eventsv1.Event
	if !r.decode(seriesKind, &e) {
		return Write{}, false
	}
	event := &corev1.Event{
		ObjectMeta: e.ObjectMeta, EventTime: e.EventTime, Series: (*corev1.EventSeries)(e.Series), ReportingController: e.ReportingController,
		ReportingInstance: e.ReportingInstance, Action: e.Action, Reason: e.Reason, InvolvedObject: e.Regarding, Related: e.Related, Message: e.Note, Type: e.Type,
		Source: e.DeprecatedSource, FirstTimestamp: e.DeprecatedFirstTimestamp, LastTimestamp: e.DeprecatedLastTimestamp, Count: e.DeprecatedCount,
	}
	return r.create(&seriesKind, event, plainSeries, func(e *corev1.Event) string { return seriesFieldsOf(e, r.AtomicSeries) })
}

// asSeries returns an Event for which plainSeries holds as its group shows it.
func asSeries(e *corev1.Event) *eventsv1.Event {
	return &eventsv1.Event{
		ObjectMeta: e.ObjectMeta, EventTime: e.EventTime, Series: (*eventsv1.EventSeries)(e.Series), ReportingController: e.ReportingController,
		ReportingInstance: e.ReportingInstance, Action: e.Action, Reason: e.Reason, Regarding: e.InvolvedObject, Related: e.Related, Note: e.Message, Type: e.Type,
	}
}

// PatchSeries takes the patch by which client-go repeats such an Event: a whole new series.
func PatchSeries(r Request, stored []byte) (Write, bool) {
	var patch struct {
		Series *corev1.EventSeries `json:"series"`
	}
	event := new(corev1.Event)
	if !r.merges() || !decodeJSON(r.Body, &patch) || patch.Series == nil || !validSeries(patch.Series) ||
		!decodeProtobuf(stored, eventKind, event) || !r.names(&event.ObjectMeta) || event.ResourceVersion != "" ||
		!plainSeries(event) || event.Series != nil && event.Series.Count == patch.Series.Count {
		return Write{}, false
	}
	// During an upgrade, the stored fields may be in the other form. A patch that changes both parts of the series leaves nothing of that form.
	fields := r.soleFields(seriesKind, event.ManagedFields)
	changesBoth := event.Series != nil && !event.Series.LastObservedTime.Equal(&patch.Series.LastObservedTime)
	if fields != seriesFieldsOf(event, r.AtomicSeries) && (!changesBoth || fields != seriesFieldsOf(event, !r.AtomicSeries)) {
		return Write{}, false
	}
	event.Series = patch.Series
	event.ManagedFields = r.entries(seriesKind, seriesFieldsOf(event, r.AtomicSeries))
	return newWrite(&seriesKind, event)
}

// plainSeries reports whether an Event passes the strict validation of events.k8s.io.
func plainSeries(e *corev1.Event) bool {
	for _, word := range []string{e.ReportingInstance, e.Action, e.Reason} {
		if word == "" || len(word) > mostWordBytes {
			return false
		}
	}
	return wellPlaced(e) && exact(e.EventTime) && (e.Series == nil || validSeries(e.Series)) && (e.GenerateName == "" || len(validation.NameIsDNSSubdomain(e.GenerateName, true)) == 0) &&
		(e.Type == corev1.EventTypeNormal || e.Type == corev1.EventTypeWarning) && len(e.Message) <= MostNoteBytes &&
		len(content.IsLabelKey(e.ReportingController)) == 0 &&
		e.Source == corev1.EventSource{} && e.FirstTimestamp.IsZero() && e.LastTimestamp.IsZero() && e.Count == 0
}

func validSeries(s *corev1.EventSeries) bool { return s.Count >= 2 && exact(s.LastObservedTime) }

// exact reports whether a time is stored as it is.
func exact(t metav1.MicroTime) bool { return ordinary(t.Time) && t.Nanosecond()%1000 == 0 }

// seriesFieldsOf is fieldsOf, in the names of events.k8s.io.
func seriesFieldsOf(e *corev1.Event, atomicSeries bool) string {
	return make(fieldSet, 0, 256).
		with(true, `"f:action":{},"f:eventTime":{}`).
		withMetadata(&e.ObjectMeta).
		with(e.Message != "", `"f:note":{}`).
		with(true, `"f:reason":{},"f:regarding":{}`).
		with(e.Related != nil, `"f:related":{}`).
		with(true, `"f:reportingController":{},"f:reportingInstance":{}`).
		with(e.Series != nil && atomicSeries, `"f:series":{}`).
		with(e.Series != nil && !atomicSeries, `"f:series":{".":{},"f:count":{},"f:lastObservedTime":{}}`).
		with(true, `"f:type":{}`).String()
}
