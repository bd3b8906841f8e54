package fleet

import (
	"bufio"
	"context"
	"io"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
)

const mostChangeBytes, changesAhead = 2 << 20, 1024

// bulkWatch is client-go's Watch with buffers. That one passes each change between goroutines by itself, and takes
// less than half of what an apiserver can send, so the drill would measure its own watcher.
func bulkWatch(client rest.Interface, namespace, resource string) func(context.Context, metav1.ListOptions) (watch.Interface, error) {
	return func(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
		o.Watch = true
		body, err := client.Get().Namespace(namespace).Resource(resource).VersionedParams(&o, scheme.ParameterCodec).Stream(ctx)
		if err != nil {
			return nil, err
		}
		changes := make(chan watch.Event, changesAhead)
		go func() {
			defer close(changes)
			defer body.Close()
			readChanges(bufio.NewReaderSize(body, mostChangeBytes), changes)
		}()
		return watch.NewProxyWatcher(changes), nil
	}
}

// readChanges returns at the first error, after which a watcher resumes.
func readChanges(body io.Reader, changes chan<- watch.Event) {
	frames, objects := protobuf.LengthDelimitedFramer.NewFrameReader(io.NopCloser(body)), protobuf.NewSerializer(scheme.Scheme, scheme.Scheme)
	var change metav1.WatchEvent
	for frame := make([]byte, mostChangeBytes); ; {
		n, err := frames.Read(frame)
		if err != nil || change.Unmarshal(frame[:n]) != nil {
			return
		}
		object, err := runtime.Decode(objects, change.Object.Raw)
		if err != nil {
			return
		}
		changes <- watch.Event{Type: watch.EventType(change.Type), Object: object}
	}
}
