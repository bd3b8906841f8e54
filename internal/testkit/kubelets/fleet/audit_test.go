package fleet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

func TestTheWatcherOfEventsGoesOnAfterItLosesItsPlace(t *testing.T) {
	encoder := scheme.Codecs.EncoderForVersion(protobuf.NewSerializer(scheme.Scheme, scheme.Scheme), corev1.SchemeGroupVersion)
	encode := func(o runtime.Object) []byte { return []byte(runtime.EncodeOrDie(encoder, o)) }
	var lists atomic.Int64
	watchedFrom := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", runtime.ContentTypeProtobuf)
		if !r.URL.Query().Has("watch") {
			_, _ = w.Write(encode(&corev1.EventList{ListMeta: metav1.ListMeta{ResourceVersion: strconv.FormatInt(100*lists.Add(1), 10)}}))
			return
		}
		version := r.URL.Query().Get("resourceVersion")
		watchedFrom <- version
		if version != "100" {
			<-r.Context().Done()
			return
		}
		expired := metav1.WatchEvent{Type: "ERROR", Object: runtime.RawExtension{Raw: encode(&apierrors.NewResourceExpired("compacted").ErrStatus)}}
		frame, _ := expired.Marshal()
		_, _ = protobuf.LengthDelimitedFramer.NewFrameWriter(w).Write(frame)
	}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f := &Fleet{Cluster: Cluster{Admin: kubernetes.NewForConfigOrDie(&rest.Config{Host: server.URL})}}
	err := keepWatching(ctx, f.count, f.eventWatcher("shop"))
	if err != nil {
		t.Fatal(err)
	}
	first, second := <-watchedFrom, <-watchedFrom
	losses := f.recorder.Take().Counts["the administrator's "+record.Relists]
	if first != "100" || second != "200" || losses != 1 {
		t.Errorf("it watched from %q and then from %q, and counted %d losses", first, second, losses)
	}
}
