package podstatus

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/client-go/kubernetes/scheme"
)

// appendEvent encodes as an apiserver does.
func appendEvent(stream *bytes.Buffer, kind string, pod *corev1.Pod) {
	object := must(runtime.Encode(scheme.Codecs.EncoderForVersion(protobuf.NewSerializer(scheme.Scheme, scheme.Scheme), corev1.SchemeGroupVersion), pod))
	event := metav1.WatchEvent{Type: kind, Object: runtime.RawExtension{Raw: object}}
	must(protobuf.LengthDelimitedFramer.NewFrameWriter(stream).Write(must(event.Marshal())))
}

func TestAWatchShowsDeletionsHoweverItIsCut(t *testing.T) {
	const node, otherNode = 7, 8
	for seed := range uint64(50) {
		dice, turns := rand.New(rand.NewPCG(seed, 0)), NewTurns()
		var stream bytes.Buffer
		want := map[Pod]Verdict{}
		for i := range 12 {
			pod := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{
				Namespace: strings.Repeat("n", 1+dice.IntN(63)), Name: fmt.Sprint(strings.Repeat("p", dice.IntN(251)), i), GenerateName: strings.Repeat("g", dice.IntN(253)),
				UID: "00000000-0000-0000-0000-000000000000", ResourceVersion: "123456789012", CreationTimestamp: metav1.NewTime(start),
				Annotations: map[string]string{"a": strings.Repeat("a", dice.IntN(2)*dice.IntN(20_000))},
			}}
			for _, account := range []uint64{node, otherNode} {
				key := PodOf(account, pod.Namespace, pod.Name)
				turns.Patch(start, key, between(crashed, backingOff), busy)
				want[key] = PutOff
			}
			if i%3 == 1 {
				pod.DeletionTimestamp = &pod.CreationTimestamp
			}
			if i%3 != 0 {
				want[PodOf(node, pod.Namespace, pod.Name)] = Pass
			}
			appendEvent(&stream, []string{"MODIFIED", "MODIFIED", "DELETED"}[i%3], pod)
		}
		watch := turns.Watch(node)
		for stream.Len() > 0 {
			watch.Read(start, stream.Next(1+dice.IntN(1<<dice.IntN(15))))
		}
		for pod, verdict := range want {
			if got := turns.Get(start, pod, busy); got != verdict {
				t.Fatalf("with seed %d, a GET got the verdict %d, and not %d", seed, got, verdict)
			}
		}
	}
}

func TestAPodThatIsBeingDeletedIsNeverPutOffAgain(t *testing.T) {
	turns := NewTurns()
	turns.Deleting(start, 1)
	for range 3 {
		if turns.Get(start, 1, busy) != Pass || turns.Patch(start, 1, between(crashed, backingOff), busy) != Pass {
			t.Fatal("it was")
		}
	}
}

func FuzzWatch(f *testing.F) {
	var stream bytes.Buffer
	appendEvent(&stream, "MODIFIED", &corev1.Pod{})
	f.Add(stream.Bytes())
	f.Add([]byte{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x12, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		watch := NewTurns().Watch(1)
		if watch.Read(start, data); len(watch.head) > lengthBytes+headBytes {
			t.Errorf("it holds %d bytes", len(watch.head))
		}
	})
}
