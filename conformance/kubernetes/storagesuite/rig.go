package storagesuite

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	etcdkube "go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/utils/clock"
)

// PodsPrefix comes before the keys of the Pods.
const PodsPrefix = "/pods/"

// storedPrefix is what the rig's transformer puts before every value.
const storedPrefix = "test!"

var (
	// Pods is the resource that the suite stores, under PodsPrefix.
	Pods         = schema.GroupResource{Resource: "pods"}
	errScrambled = errors.New("bits flipped")
)

// A Store is what etcd3.New returns.
type Store interface {
	storage.Interface
	Close()
}

// NewStore calls etcd3.New, whose arguments differ between releases.
type NewStore func(*etcdkube.Client, etcd3.Compactor, runtime.Codec, value.Transformer, etcd3.LeaseManagerConfig) (Store, error)

// A Rig is kube-apiserver's etcd3 store on our endpoints, with the hooks that the suite asks for.
type Rig struct {
	storage.Interface
	Striped     bool // is the shard
	Client      *etcdkube.Client
	reads       *suite.KVRecorder
	Lists       *suite.KubernetesRecorder
	prefix      *suite.PrefixTransformer
	transformer swappableTransformer
	Codec       runtime.Codec
	breakable   breakableCodec
}

// newRig empties the pods' keys.
func newRig(t *testing.T, endpoints []string, newStore NewStore) *Rig {
	dial := func() *etcdkube.Client {
		client, err := etcdkube.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	client := dial()
	_, err := client.Delete(t.Context(), "/pods", clientv3.WithPrefix())
	must(t, err)

	r := &Rig{Client: client, prefix: suite.NewPrefixTransformer([]byte(storedPrefix), false)}
	r.Lists = suite.NewKubernetesRecorder(client.Kubernetes)
	r.reads = suite.NewKVRecorder(client.KV, r.Lists)
	client.KV, client.Kubernetes = r.reads, r.Lists
	r.transformer.swap(r.prefix)

	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	must(t, errors.Join(example.AddToScheme(scheme), examplev1.AddToScheme(scheme)))
	r.Codec = &r.breakable
	r.breakable.Codec = apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion)

	compactor := etcd3.NewCompactor(dial().Client, 0, clock.RealClock{}, nil) // its reads are not recorded
	t.Cleanup(compactor.Stop)
	leases := etcd3.NewDefaultLeaseManagerConfig()
	leases.ReuseDurationSeconds = 1
	store, err := newStore(client, compactor, r.Codec, &r.transformer, leases)
	must(t, err)
	t.Cleanup(store.Close)
	r.Interface = store
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// UnderlyingStorage is the rig itself, since it has no cache.
func (r *Rig) UnderlyingStorage() storage.Interface { return r.Interface }

func (r *Rig) UpdatePrefixTransformer(modify suite.PrefixTransformerModifier) (restore func()) {
	prefix := *r.prefix
	return r.transformer.swap(modify(&prefix))
}

func (r *Rig) UpdateTransformer(modify suite.TransformerModifier) (restore func()) {
	return r.transformer.swap(modify(*r.transformer.current.Load()))
}

func (r *Rig) IncreaseRevision(ctx context.Context, t *testing.T) int64 {
	response, err := r.Client.Put(ctx, "elsewhere", "")
	must(t, err)
	return response.Header.Revision
}

// Compact does what an apiserver's compactor does, and waits until the store has heard of it.
func (r *Rig) Compact(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	must(t, err)
	_, err = r.Client.Put(ctx, "compact_rev_key", resourceVersion)
	must(t, err)
	_, err = r.Client.Compact(ctx, revision)
	must(t, err)
	must(t, wait.PollUntilContextTimeout(ctx, 50*time.Millisecond, 30*time.Second, true, func(context.Context) (bool, error) { return r.CompactRevision() == revision, nil }))
}

func (r *Rig) checkStored(ctx context.Context, t *testing.T, key string) {
	response, err := r.Client.KV.Get(ctx, key)
	must(t, err)
	if len(response.Kvs) != 1 {
		t.Fatalf("%s is not stored", key)
	}
	object, err := runtime.Decode(r.Codec, response.Kvs[0].Value[len(storedPrefix):])
	must(t, err)
	if version := object.(*example.Pod).ResourceVersion; version != "" {
		t.Errorf("%s is stored with resource version %s", key, version)
	}
}

// checkCalls expects a filtered list to have doubled its page size until it had seen so many objects.
func (r *Rig) checkCalls(t *testing.T, pageSize, objects uint64) {
	calls := uint64(1)
	for seen := uint64(1); pageSize > 0 && seen < objects; calls++ {
		pageSize = min(2*pageSize, 10000)
		seen += pageSize
	}
	if got := r.prefix.GetReadsAndReset(); got != objects {
		t.Errorf("decoded %d objects, want %d", got, objects)
	}
	if got := r.reads.GetReadsAndReset() + r.reads.GetStreamReadsAndReset(); got != calls {
		t.Errorf("made %d reads, want %d", got, calls)
	}
}

func (r *Rig) keys(ctx context.Context) (keys []string, err error) {
	response, err := r.Client.KV.Get(ctx, PodsPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, kv := range response.Kvs {
		keys = append(keys, string(kv.Key))
	}
	return keys, nil
}

// corruptObjectError returns the unexported error that etcd3 makes of a value it cannot transform.
func corruptObjectError(ctx context.Context) error {
	_, _, err := etcd3.WithCorruptObjErrorHandlingTransformer(brokenTransformer{}).TransformFromStorage(ctx, nil, nil)
	return err
}

type brokenTransformer struct{ value.Transformer }

func (brokenTransformer) TransformFromStorage(context.Context, []byte, value.Context) ([]byte, bool, error) {
	return nil, false, errScrambled
}

type swappableTransformer struct {
	current atomic.Pointer[value.Transformer]
}

func (s *swappableTransformer) swap(next value.Transformer) (restore func()) {
	old := s.current.Swap(&next)
	return func() { s.current.Store(old) }
}

func (s *swappableTransformer) TransformFromStorage(ctx context.Context, b []byte, c value.Context) ([]byte, bool, error) {
	return (*s.current.Load()).TransformFromStorage(ctx, b, c)
}

func (s *swappableTransformer) TransformToStorage(ctx context.Context, b []byte, c value.Context) ([]byte, error) {
	return (*s.current.Load()).TransformToStorage(ctx, b, c)
}

type breakableCodec struct {
	runtime.Codec
	broken atomic.Bool
}

func (c *breakableCodec) Decode(b []byte, kind *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	if c.broken.Load() {
		return nil, nil, errScrambled
	}
	return c.Codec.Decode(b, kind, into)
}
