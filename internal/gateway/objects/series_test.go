package objects

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	eventsv1 "k8s.io/api/events/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestSeriesAreWhatKubernetesOwnCodeMakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dice, fields := rand.New(rand.NewPCG(1, 2)), tracker(seriesKind)
		for range 50 {
			usual := usualEvent()
			want := &eventsv1.Event{
				ObjectMeta: usual.ObjectMeta, EventTime: metav1.NowMicro(), Regarding: usual.InvolvedObject, Related: oneOf(dice, nil, &usual.InvolvedObject),
				ReportingController: "example.com/agent", ReportingInstance: "node-1", Action: "Attaching", Reason: "Failed", Type: corev1.EventTypeWarning,
				Note: oneOf(dice, "", "<é>", strings.Repeat("x", MostNoteBytes)), Series: oneOf(dice, nil, &eventsv1.EventSeries{Count: 9, LastObservedTime: metav1.NowMicro()}),
			}
			want.Annotations = oneOf(dice, nil, map[string]string{"a": ""})
			got, taken := CreateSeries(requestFor(want, oneOf(dice, asJSON, asProtobuf), nil))
			want = must(fields.Update(new(eventsv1.Event), want, "kubelet")).(*eventsv1.Event)
			want.CreationTimestamp, want.ResourceVersion = metav1.Now(), "7"
			for count := range int32(3) {
				if !taken {
					t.Fatalf("%v was declined", want)
				}
				want.UID = got.objectAt(7).GetUID()
				if format := oneOf(dice, asJSON, asProtobuf); !bytes.Equal(got.AppendReply(nil, 7, format == asJSON), encode(format, want)) {
					t.Fatalf("the reply is\n%v, want\n%v", got.objectAt(7), want)
				}
				if _, taken := PatchOwnEvent(requestFor(want, asPatch, []byte(`{"message":"other"}`)), got.Value); taken {
					t.Fatal("a patch in the core group was taken, which would need a second manager's entry")
				}
				time.Sleep(700 * time.Millisecond)
				patched := want.DeepCopy()
				patched.Series = &eventsv1.EventSeries{Count: count + 2, LastObservedTime: metav1.NowMicro()}
				got, taken = PatchSeries(requestFor(want, asPatch, must(json.Marshal(map[string]any{"series": patched.Series}))), got.Value)
				want = must(fields.Update(want, patched, "kubelet")).(*eventsv1.Event)
			}
		}
	})
}

func TestASeriesInTheOtherReleasesFormIsPatchedAsKubernetesOwnCodeDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual, first := usualEvent(), metav1.NowMicro()
		create := requestFor(&eventsv1.Event{
			ObjectMeta: usual.ObjectMeta, EventTime: first, Regarding: usual.InvolvedObject, ReportingController: "example.com/agent", ReportingInstance: "node-1",
			Action: "Attaching", Reason: "Failed", Type: corev1.EventTypeWarning, Series: &eventsv1.EventSeries{Count: 2, LastObservedTime: first},
		}, asProtobuf, nil)
		create.AtomicSeries = !librariesHaveAtomicSeries
		stored, _ := CreateSeries(create)
		old := stored.objectAt(7).(*eventsv1.Event)
		patch := func(to *eventsv1.EventSeries) (Write, bool) {
			return PatchSeries(requestFor(old, asPatch, must(json.Marshal(map[string]any{"series": to}))), stored.Value)
		}

		time.Sleep(time.Second)
		patched := old.DeepCopy()
		patched.Series = &eventsv1.EventSeries{Count: 3, LastObservedTime: metav1.NowMicro()}
		got, taken := patch(patched.Series)
		want := must(tracker(seriesKind).Update(old, patched, "kubelet"))
		if !taken {
			t.Fatal("the patch was declined")
		}
		if !bytes.Equal(got.AppendReply(nil, 7, false), encode(asProtobuf, want)) {
			t.Errorf("the reply is\n%v, want\n%v", got.objectAt(7), want)
		}
		_, taken = patch(&eventsv1.EventSeries{Count: 3, LastObservedTime: first})
		if taken {
			t.Error("a patch of the count alone was taken, after which Kubernetes 1.37 would not list the time")
		}
	})
}
