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
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

func frameOf(encoding watchstream.Encoding, kind watch.EventType, pod *corev1.Pod) []byte {
	if encoding == watchstream.JSON {
		return encoding.AppendFrame(nil, kind, bytes.TrimSpace(must(runtime.Encode(scheme.Codecs.LegacyCodec(corev1.SchemeGroupVersion), pod))))
	}
	encoder := scheme.Codecs.EncoderForVersion(protobuf.NewSerializer(scheme.Scheme, scheme.Scheme), corev1.SchemeGroupVersion)
	return encoding.AppendFrame(nil, kind, must(runtime.Encode(encoder, pod)))
}

func TestAWatchShowsNewAndDeletedPodsHoweverItIsCut(t *testing.T) {
	const node, otherNode = 7, 8
	cases := []struct {
		kind     watch.EventType
		phase    corev1.PodPhase
		deleting bool
		want     Stage
	}{
		{watch.Modified, corev1.PodPending, false, crashing},
		{watch.Modified, corev1.PodRunning, true, Deleting},
		{watch.Deleted, corev1.PodFailed, true, settled},
		{watch.Added, corev1.PodPending, false, Starting},
		{watch.Added, corev1.PodRunning, false, settled},
		{watch.Added, corev1.PodRunning, true, Deleting},
	}
	for seed := range uint64(50) {
		dice, turns, encoding := rand.New(rand.NewPCG(seed, 0)), NewTurns(start), watchstream.Encoding(seed%2)
		var stream bytes.Buffer
		want := map[Pod]Stage{}
		for i, c := range cases {
			pod := &corev1.Pod{Status: corev1.PodStatus{Phase: c.phase}, ObjectMeta: metav1.ObjectMeta{
				Namespace: strings.Repeat("n", 1+dice.IntN(63)), Name: fmt.Sprint(strings.Repeat("p", dice.IntN(251)), i), CreationTimestamp: metav1.NewTime(start),
				Annotations: map[string]string{"a": strings.Repeat("a", dice.IntN(2)*dice.IntN(20_000))},
			}}
			if c.deleting {
				pod.DeletionTimestamp = &pod.CreationTimestamp
			}
			for account, stage := range map[uint64]Stage{node: c.want, otherNode: crashing} {
				key := PodOf(account, pod.Namespace, pod.Name)
				turns.take(start, key, 1, changesBetween[crashed][backingOff])
				want[key] = stage
			}
			stream.Write(frameOf(encoding, c.kind, pod))
		}
		watch := turns.Watch(node, encoding)
		for stream.Len() > 0 {
			watch.Read(start, stream.Next(1+dice.IntN(1<<dice.IntN(15))))
		}
		for pod, stage := range want {
			got := turns.pods[pod.id]
			if got.currentStage() != stage {
				t.Fatalf("with seed %d, a pod is in stage %d, and not %d", seed, got.currentStage(), stage)
			}
		}
	}
}

func TestAPodThatIsBeingDeletedNeverCountsAsCrashingAgain(t *testing.T) {
	turns := flooded()
	turns.Announce(start, web, Deleting)
	for range 3 {
		turns.take(start, web, 1, changesBetween[crashed][backingOff])
		if !passes(turns, web, 1) {
			t.Fatal("it was put off")
		}
	}
}

func FuzzWatch(f *testing.F) {
	f.Add(frameOf(watchstream.Protobuf, watch.Added, &corev1.Pod{}))
	f.Add(frameOf(watchstream.JSON, watch.Added, &corev1.Pod{}))
	f.Add([]byte{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x12, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, encoding := range []watchstream.Encoding{watchstream.JSON, watchstream.Protobuf} {
			turns := NewTurns(start)
			turns.Watch(1, encoding).Read(start, data)
			if len(turns.pods) > len(data)/8 {
				t.Errorf("it knows %d pods", len(turns.pods))
			}
		}
	})
}
