package watchstream_test

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/streaming"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"
	restwatch "k8s.io/client-go/rest/watch"
	"pgregory.net/rapid"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

var mediaTypes = []string{runtime.ContentTypeJSON, runtime.ContentTypeProtobuf}

// encode has Kubernetes' own code write the events.
func encode(t *rapid.T, mediaType string, events []watch.Event) []byte {
	info, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), mediaType)
	var body bytes.Buffer
	frames := streaming.NewEncoder(info.StreamSerializer.NewFrameWriter(&body), info.StreamSerializer.Serializer)
	encoder := restwatch.NewEncoder(frames, scheme.Codecs.EncoderForVersion(info.Serializer, corev1.SchemeGroupVersion))
	for _, event := range events {
		err := encoder.Encode(&event)
		if err != nil {
			t.Fatal(err)
		}
	}
	return body.Bytes()
}

func drawEvent(t *rapid.T) watch.Event {
	text := rapid.StringOfN(rapid.RuneFrom([]rune("ab\"\\{}[],: \n<é")), 0, 12, -1)
	kind := rapid.SampledFrom([]watch.EventType{watch.Added, watch.Modified, watch.Deleted, watch.Bookmark, watch.Error}).Draw(t, "type")
	if kind == watch.Error {
		return watch.Event{Type: kind, Object: &metav1.Status{Code: 410, Message: text.Draw(t, "message")}}
	}
	object := &corev1.ConfigMap{Data: rapid.MapOf(text, text).Draw(t, "data")}
	object.Name, object.Namespace, object.ResourceVersion = text.Draw(t, "name"), text.Draw(t, "namespace"), text.Draw(t, "version")
	object.Labels, object.Annotations = rapid.MapOf(text, text).Draw(t, "labels"), rapid.MapOf(text, text).Draw(t, "annotations")
	object.Generation = rapid.Int64().Draw(t, "generation")
	if rapid.Bool().Draw(t, "annotated") {
		object.Annotations[metav1.InitialEventsAnnotationKey] = "true"
	}
	if rapid.Bool().Draw(t, "deleting") {
		object.DeletionTimestamp = new(metav1.Unix(1e9, 0))
	}
	return watch.Event{Type: kind, Object: object}
}

func compare(t *rapid.T, got watchstream.Event, want watch.Event) {
	object, isObject := want.Object.(*corev1.ConfigMap)
	if !isObject {
		object = &corev1.ConfigMap{}
	}
	labels := map[string]string{}
	for key, value := range got.Labels() {
		labels[string(key)] = string(value)
	}
	ends := want.Type == watch.Bookmark && object.Annotations[metav1.InitialEventsAnnotationKey] == "true"
	if got.Type != want.Type || string(got.Name) != object.Name || string(got.Namespace) != object.Namespace || string(got.ResourceVersion) != object.ResourceVersion ||
		got.Deleting != (object.DeletionTimestamp != nil) || !maps.Equal(labels, object.Labels) || got.EndsInitialEvents() != ends {
		t.Fatalf("%q was read as %+v", got.Object, got)
	}
}

func TestABodyInAnyPiecesIsReadAsKubernetesWroteIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mediaType := rapid.SampledFrom(mediaTypes).Draw(t, "media type")
		events := rapid.SliceOfN(rapid.Custom(drawEvent), 1, 5).Draw(t, "events")
		body := encode(t, mediaType, events)
		encoding, _ := watchstream.EncodingOf(mediaType + ";stream=watch")
		splitter := watchstream.Splitter{Encoding: encoding}
		var again []byte
		for unsent := body; len(unsent) > 0; {
			piece := bytes.Clone(unsent[:rapid.IntRange(1, len(unsent)).Draw(t, "piece")])
			unsent = unsent[len(piece):]
			for data := piece; len(data) > 0; {
				frame, rest, err := splitter.Next(data)
				data = rest
				if frame == nil && err == nil {
					continue
				}
				event, readErr := encoding.Read(frame)
				if err != nil || readErr != nil {
					t.Fatal(err, readErr)
				}
				compare(t, event, events[0])
				again, events = encoding.AppendFrame(again, event.Type, event.Object), events[1:]
			}
			clear(piece)
		}
		if !bytes.Equal(again, body) || splitter.Held() != 0 {
			t.Fatalf("%q was written again as %q, and %d bytes are held", body, again, splitter.Held())
		}
	})
}

func TestADamagedFrameIsRefusedOrReadWithoutPanic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mediaType := rapid.SampledFrom(mediaTypes).Draw(t, "media type")
		frame := encode(t, mediaType, []watch.Event{{Type: watch.Added, Object: &corev1.ConfigMap{Data: map[string]string{"a": `"\`}}}})
		encoding, _ := watchstream.EncodingOf(mediaType)
		_, err := encoding.Read(frame[:rapid.IntRange(0, len(frame)-3).Draw(t, "cut")])
		if !errors.Is(err, watchstream.ErrMalformed) {
			t.Fatalf("a frame that was cut short gave %v", err)
		}
		frame[rapid.IntRange(0, len(frame)-1).Draw(t, "place")] = rapid.Byte().Draw(t, "byte")
		event, _ := encoding.Read(frame)
		for key := range event.Labels() {
			t.Log(key)
		}
	})
}

func TestAFrameThatClientGoWouldRefuseIsNotKept(t *testing.T) {
	for _, encoding := range []watchstream.Encoding{watchstream.JSON, watchstream.Protobuf} {
		splitter := watchstream.Splitter{Encoding: encoding}
		_, _, err := splitter.Next(bytes.Repeat([]byte{1}, watchstream.MaxFrameBytes+1))
		if !errors.Is(err, watchstream.ErrTooLarge) || splitter.Held() != 0 {
			t.Errorf("encoding %d: the error is %v, and %d bytes are held", encoding, err, splitter.Held())
		}
	}
}
