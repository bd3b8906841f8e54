package objects

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/managedfields"
	"k8s.io/apimachinery/pkg/util/strategicpatch"
	"k8s.io/apimachinery/pkg/util/version"
	"k8s.io/client-go/applyconfigurations"
	"k8s.io/client-go/kubernetes/scheme"
	baseversion "k8s.io/component-base/version"
)

const asJSON, asProtobuf, asPatch = runtime.ContentTypeJSON, runtime.ContentTypeProtobuf, string(types.StrategicMergePatchType)

// The module conformance/newest runs these tests again, with the libraries of a later release.
var librariesHaveAtomicSeries = version.MustParse(baseversion.DefaultKubeBinaryVersion).AtLeast(version.MajorMinor(1, 38))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func kindOf(o runtime.Object) schema.GroupVersionKind {
	kinds, _, err := scheme.Scheme.ObjectKinds(o)
	return must(kinds, err)[0]
}

func encode(mediaType string, o runtime.Object) []byte {
	info, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), mediaType)
	return must(runtime.Encode(scheme.Codecs.EncoderForVersion(info.Serializer, kindOf(o).GroupVersion()), o))
}

// tracker is Kubernetes' own tracking of fields.
func tracker(kind schema.GroupVersionKind) *managedfields.FieldManager {
	s := scheme.Scheme
	return must(managedfields.NewDefaultFieldManager(applyconfigurations.NewTypeConverter(s), s, s, s, kind, kind.GroupVersion(), "", nil))
}

func requestFor(o object, mediaType string, body []byte) Request {
	if body == nil {
		body = encode(mediaType, o)
	}
	return Request{Namespace: o.GetNamespace(), Name: o.GetName(), ContentType: mediaType, UserAgent: "kubelet/v1.34.3 (linux/amd64)", Body: body, Now: time.Now(), AtomicSeries: librariesHaveAtomicSeries}
}

func checkWrite(t *testing.T, got Write, taken bool, want object) {
	t.Helper()
	if !taken || got.Name != want.GetName() || !bytes.Equal(got.Value, encode(asProtobuf, want)) {
		t.Fatalf("taken: %v, as\n%q, want\n%q", taken, got.Value, encode(asProtobuf, want))
	}
	want.SetResourceVersion("7")
	defer want.SetResourceVersion("")
	for _, mediaType := range []string{asJSON, asProtobuf} {
		if reply := got.AppendReply([]byte("x"), 7, mediaType == asJSON); !bytes.Equal(reply[1:], encode(mediaType, want)) {
			t.Fatalf("the reply is\n%q, want\n%q", reply[1:], encode(mediaType, want))
		}
	}
}

func oneOf[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func usualEvent() *corev1.Event {
	return &corev1.Event{
		ObjectMeta:     metav1.ObjectMeta{Name: "web-7d9f8b6c54-x2x4z.1879c2f1a3b4c5d6", Namespace: "shop"},
		InvolvedObject: corev1.ObjectReference{APIVersion: "v1", Kind: "Pod", Namespace: "shop", Name: "web-7d9f8b6c54-x2x4z", UID: "5c0e", FieldPath: "spec.containers{web}"},
		Reason:         "BackOff", Message: "Back-off restarting failed container web", Type: corev1.EventTypeWarning, Count: 1,
		Source: corev1.EventSource{Component: "kubelet", Host: "node-1"}, ReportingController: "kubelet", ReportingInstance: "node-1",
		FirstTimestamp: metav1.Unix(1.7e9, 0), LastTimestamp: metav1.Unix(1.7e9, 0),
	}
}

func TestEventsAreWhatKubernetesOwnCodeMakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dice, fields := rand.New(rand.NewPCG(1, 2)), tracker(eventKind)
		for range 300 {
			e := usualEvent()
			for _, text := range []*string{&e.Action, &e.Message, &e.Reason, &e.Type, &e.Source.Component, &e.Source.Host, &e.ReportingController, &e.ReportingInstance, &e.InvolvedObject.Kind} {
				*text = oneOf(dice, *text, "", "<a> & \"b\"\n\x00\u2028é", strings.Repeat("x", dice.IntN(3000)))
			}
			e.Count, e.FirstTimestamp, e.LastTimestamp = oneOf[int32](dice, 0, 1, -5), oneOf(dice, e.FirstTimestamp, metav1.Time{}), oneOf(dice, e.LastTimestamp, metav1.Time{})
			if dice.IntN(4) == 0 {
				e.Namespace, e.InvolvedObject.Namespace = "default", ""
			}
			e.Annotations = oneOf(dice, nil, nil, map[string]string{"a": ""}, map[string]string{"starved_resource": "memory", "Z.example/b": e.Message, "a-b": "<", "a": "1"})
			e.Labels, e.Related = oneOf(dice, nil, map[string]string{"app": "web", "example.com/A": ""}), oneOf(dice, nil, &e.InvolvedObject)
			if dice.IntN(4) == 0 {
				e.Name, e.GenerateName = "", oneOf(dice, "web-", "web.")
			}
			got, taken := CreateEvent(requestFor(e, oneOf(dice, asJSON, asProtobuf), nil))
			want := must(fields.Update(new(corev1.Event), e, "kubelet")).(*corev1.Event)
			if e.Name == "" && len(got.Name) == len(e.GenerateName)+5 && strings.HasPrefix(got.Name, e.GenerateName) {
				want.Name = got.Name
			}
			if taken {
				want.UID, want.CreationTimestamp = must(runtime.Decode(scheme.Codecs.UniversalDeserializer(), got.Value)).(*corev1.Event).UID, metav1.Now()
			}
			checkWrite(t, got, taken, want)
			for count := 2; count < 5; count++ {
				time.Sleep(time.Duration(dice.IntN(2000)) * time.Millisecond)
				patch := map[string]any{"count": oneOf(dice, count, -count, count<<(7*dice.IntN(5))), "lastTimestamp": time.Unix(1.8e9+int64(count), 0).In(time.FixedZone("", 3600)), "message": fmt.Sprint("<", strings.Repeat("\"é", dice.IntN(1<<dice.IntN(13))), count)}
				for range dice.IntN(3) {
					delete(patch, oneOf(dice, "count", "lastTimestamp", "message"))
				}
				body, patched := must(json.Marshal(patch)), new(corev1.Event)
				next, taken := oneOf(dice, PatchEvent, PatchOwnEvent)(requestFor(want, asPatch, body), got.Value)
				got = next
				must(0, json.Unmarshal(must(strategicpatch.StrategicMergePatch(encode(asJSON, want), body, want)), patched))
				want = must(fields.Update(want, patched, "kubelet")).(*corev1.Event)
				checkWrite(t, got, taken, want)
			}
		}
	})
}

func TestOtherCreatesAreDeclined(t *testing.T) {
	for name, change := range map[string]func(*corev1.Event){
		"no name":                     func(e *corev1.Event) { e.Name = "" },
		"a bad prefix":                func(e *corev1.Event) { e.Name, e.GenerateName = "", "a/" },
		"a name that leaves its path": func(e *corev1.Event) { e.Name = "../x" },
		"another namespace":           func(e *corev1.Event) { e.Namespace = "other" },
		"an object elsewhere":         func(e *corev1.Event) { e.InvolvedObject.Namespace = "other" },
		"an object in no namespace":   func(e *corev1.Event) { e.InvolvedObject.Namespace = "" },
		"a version":                   func(e *corev1.Event) { e.ResourceVersion = "5" },
		"a generation":                func(e *corev1.Event) { e.Generation = 5 },
		"a label":                     func(e *corev1.Event) { e.Labels = map[string]string{"": ""} },
		"a bad annotation":            func(e *corev1.Event) { e.Annotations = map[string]string{`"`: ""} },
		"a finalizer":                 func(e *corev1.Event) { e.Finalizers = []string{"a"} },
		"an event time":               func(e *corev1.Event) { e.EventTime = metav1.NowMicro() },
		"a series":                    func(e *corev1.Event) { e.Series = new(corev1.EventSeries) },
		"a distant time":              func(e *corev1.Event) { e.LastTimestamp = metav1.Unix(1e12, 0) },
		"a huge message":              func(e *corev1.Event) { e.Message = strings.Repeat("x", MaxBytes) },
	} {
		for _, mediaType := range []string{asJSON, asProtobuf} {
			e := usualEvent()
			change(e)
			if _, taken := CreateEvent(requestFor(usualEvent(), mediaType, encode(mediaType, e))); taken {
				t.Errorf("an Event with %s was taken as %s", name, mediaType)
			}
		}
	}
	text, binary := string(encode(asJSON, usualEvent())), string(encode(asProtobuf, usualEvent()))
	for body, mediaType := range map[string]string{
		strings.Replace(text, `"count"`, `"Count"`, 1):           asJSON,
		strings.Replace(text, `"count"`, `"count":2,"count"`, 1): asJSON,
		strings.Replace(text, `"v1"`, `"events.k8s.io/v1"`, 1):   asJSON,
		text: "application/yaml",
		strings.Replace(binary, "Event", "Other", 1):                              asProtobuf,
		strings.Replace(binary, "BackOff", "Back\xffff", 1):                       asProtobuf,
		strings.Replace(binary, "\x1a\x07BackOff", "\x1a\x04Back\xf8\x01\x01", 1): asProtobuf, // field 31
	} {
		if _, taken := CreateEvent(requestFor(usualEvent(), mediaType, []byte(body))); taken {
			t.Errorf("%q was taken as %s", body, mediaType)
		}
	}
}

func TestOtherPatchesAreDeclined(t *testing.T) {
	stored, _ := CreateEvent(requestFor(usualEvent(), asProtobuf, nil))
	for _, patch := range []string{
		`{}`, `null`, `[]`, `{"count":1}`, `{"count":0}`, `{"count":2.5}`, `{"count":"2"}`, `{"count":4294967298}`, `{"count":2,"count":3}`, `{"count":2}x`,
		`{"count":2,"message":null}`, `{"count":2,"reason":"x"}`, `{"count":2,"$patch":"replace"}`, `{"lastTimestamp":"2027-01-08T00:00:00.5Z"}`,
		`{"count":2,"message":""}`, `{"count":null,"message":"a"}`, `{"count":2,"lastTimestamp":null}`, `{"count":2,"lastTimestamp":"0001-01-01T00:00:00Z"}`, `{"count":2,"last":"a"}`,
	} {
		if _, taken := PatchEvent(requestFor(usualEvent(), asPatch, []byte(patch)), stored.Value); taken {
			t.Errorf("%s was taken", patch)
		}
	}
	for name, change := range map[string]func(*Request){
		"":                  func(*Request) {},
		"another manager":   func(r *Request) { r.UserAgent = "kubectl/v1" },
		"another name":      func(r *Request) { r.Name = "other" },
		"an apply":          func(r *Request) { r.ContentType = string(types.ApplyPatchType) },
		"another namespace": func(r *Request) { r.Namespace = "other" },
	} {
		r := requestFor(usualEvent(), asPatch, []byte(`{"count":2}`))
		change(&r)
		if _, taken := PatchEvent(r, stored.Value); taken != (name == "") {
			t.Errorf("with %q, taken is %v", name, taken)
		}
	}
}

func usualLease() *coordinationv1.Lease {
	return must(tracker(leaseKind).Update(new(coordinationv1.Lease), &coordinationv1.Lease{
		ObjectMeta: metav1.ObjectMeta{
			Name: "node-1", Namespace: corev1.NamespaceNodeLease, UID: "77aa", CreationTimestamp: metav1.Unix(1.7e9, 0),
			OwnerReferences: []metav1.OwnerReference{{APIVersion: "v1", Kind: "Node", Name: "node-1", UID: "5c0e"}},
		},
		Spec: coordinationv1.LeaseSpec{HolderIdentity: new("node-1"), LeaseDurationSeconds: new(int32(40)), RenewTime: &metav1.MicroTime{Time: time.Unix(1.7e9, 0)}},
	}, "kubelet")).(*coordinationv1.Lease)
}

func renewal(stored *coordinationv1.Lease) *coordinationv1.Lease {
	l := stored.DeepCopy()
	l.ResourceVersion, l.Spec.RenewTime = "7", new(metav1.NowMicro())
	return l
}

func TestRenewalsAreWhatKubernetesOwnCodeMakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dice, fields, stored := rand.New(rand.NewPCG(1, 2)), tracker(leaseKind), usualLease()
		for range 100 {
			time.Sleep(time.Microsecond + time.Duration(dice.IntN(2e9)))
			if dice.IntN(10) == 0 {
				other, labelled := oneOf(dice, "admin", "zoner"), stored.DeepCopy()
				metav1.SetMetaDataLabel(&labelled.ObjectMeta, other, fmt.Sprint(dice.Int()))
				stored = must(fields.Update(stored, labelled, other)).(*coordinationv1.Lease)
			}
			sent := renewal(stored)
			sent.ManagedFields, sent.UID, sent.CreationTimestamp = oneOf(dice, sent.ManagedFields, nil), oneOf(dice, sent.UID, ""), oneOf(dice, sent.CreationTimestamp, metav1.Time{})
			got, taken := UpdateLease(requestFor(sent, oneOf(dice, asJSON, asProtobuf), nil), encode(asProtobuf, stored), 7)
			sent.ResourceVersion, sent.UID, sent.CreationTimestamp = "", stored.UID, stored.CreationTimestamp
			stored = must(fields.Update(stored, sent, "kubelet")).(*coordinationv1.Lease)
			checkWrite(t, got, taken, stored)
		}
	})
}

func TestOtherUpdatesOfLeasesAreDeclined(t *testing.T) {
	type lease = coordinationv1.Lease
	for name, change := range map[string]func(sent, stored *lease){
		"":                 func(_, _ *lease) {},
		"an old version":   func(l, _ *lease) { l.ResourceVersion = "6" },
		"no version":       func(l, _ *lease) { l.ResourceVersion = "" },
		"another UID":      func(l, _ *lease) { l.UID = "77ab" },
		"another name":     func(l, _ *lease) { l.Name = "node-2" },
		"another holder":   func(l, _ *lease) { l.Spec.HolderIdentity = new("node-2") },
		"no owner":         func(l, _ *lease) { l.OwnerReferences = nil },
		"no time":          func(l, _ *lease) { l.Spec.RenewTime = nil },
		"no change":        func(l, s *lease) { l.Spec.RenewTime = s.Spec.RenewTime },
		"managers cleared": func(l, _ *lease) { l.ManagedFields = []metav1.ManagedFieldsEntry{{}} },
		"another manager":  func(l, s *lease) { l.ManagedFields[0].Manager, s.ManagedFields[0].Manager = "kubectl", "kubectl" },
		"a deletion": func(l, s *lease) {
			l.DeletionTimestamp, s.DeletionTimestamp = &s.CreationTimestamp, &s.CreationTimestamp
		},
	} {
		stored := usualLease()
		sent := renewal(stored)
		change(sent, stored)
		if _, taken := UpdateLease(requestFor(stored, asProtobuf, encode(asProtobuf, sent)), encode(asProtobuf, stored), 7); taken != (name == "") {
			t.Errorf("with %q, taken is %v", name, taken)
		}
	}
}

func TestARenewalWithAnEmptyListOfManagersIsDeclined(t *testing.T) {
	stored := usualLease()
	sent := renewal(stored)
	sent.ManagedFields = nil
	for managers, want := range map[string]bool{"": true, `"managedFields":null,`: true, `"managedFields":[],`: false} {
		body := bytes.Replace(encode(asJSON, sent), []byte(`"metadata":{`), []byte(`"metadata":{`+managers), 1)
		if _, taken := UpdateLease(requestFor(stored, asJSON, body), encode(asProtobuf, stored), 7); taken != want {
			t.Errorf("with %q, taken is %v", managers, taken)
		}
	}
}

func BenchmarkWrite(b *testing.B) {
	create, lease := requestFor(usualEvent(), asProtobuf, nil), usualLease()
	created, _ := CreateEvent(create)
	patch := requestFor(usualEvent(), asPatch, []byte(`{"count":2,"lastTimestamp":"2027-01-08T10:00:00Z","message":"Back-off restarting failed container web"}`))
	renew, stored := requestFor(renewal(lease), asProtobuf, nil), encode(asProtobuf, lease)
	own := bytes.Clone(created.Value)
	for name, write := range map[string]func() (Write, bool){
		"create":        func() (Write, bool) { return CreateEvent(create) },
		"patch":         func() (Write, bool) { return PatchEvent(patch, created.Value) },
		"patch its own": func() (Write, bool) { return PatchOwnEvent(patch, append(own[:0], created.Value...)) },
		"renew":         func() (Write, bool) { return UpdateLease(renew, stored, 7) },
	} {
		b.Run(name, func(b *testing.B) {
			var reply []byte
			for b.Loop() {
				w, _ := write()
				reply = w.AppendReply(reply[:0], 8, false)
			}
		})
	}
	b.Run("Kubernetes' tracking of fields alone", func(b *testing.B) {
		for fields := tracker(eventKind); b.Loop(); {
			must(fields.Update(new(corev1.Event), usualEvent(), "kubelet"))
		}
	})
}
