package newest

import (
	"context"
	"testing"

	etcdkube "go.etcd.io/etcd/client/v3/kubernetes"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/apis/example"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"

	"example.com/keyspace.git/conformance/kubernetes/storagesuite"
)

func TestStorageSuite(t *testing.T) {
	t.Parallel()
	type rig = storagesuite.Rig
	storagesuite.Run(t, storagesuite.Release{NewStore: newStore, Cases: map[string]func(context.Context, *testing.T, *rig){
		"Get": func(ctx context.Context, t *testing.T, r *rig) { suite.RunTestGet(ctx, t, r, r.IncreaseRevision) },
		"WatchDeleteEventObjectHaveLatestRV": func(ctx context.Context, t *testing.T, r *rig) {
			suite.RunTestWatchDeleteEventObjectHaveLatestRV(ctx, t, r, true, false, nil)
		},
		"WatchWithoutPrevKV": func(ctx context.Context, t *testing.T, r *rig) {
			recorder := suite.NewWatchRecorder(r.Client.Watcher)
			r.Client.Watcher = recorder
			suite.RunTestWatchDeleteEventObjectHaveLatestRV(ctx, t, r, true, true, recorder)
		},
		"WatchMultiKeyTransaction": func(ctx context.Context, t *testing.T, r *rig) {
			if r.Striped {
				t.Skip("skipped: stripes refuse a transaction over several keys, and no apiserver makes one")
			}
			suite.RunTestWatchMultiKeyTransaction(ctx, t, r, r.Client.Client)
		},
		"WatchResync": func(ctx context.Context, t *testing.T, r *rig) {
			suite.RunTestWatchResync(ctx, t, r, false, false, r.Compact, nil, nil)
		},
		"OptimisticConcurrency": func(ctx context.Context, t *testing.T, r *rig) {
			suite.RunTestOptimisticConcurrency(ctx, t, r, false, r.Lists)
		},
		"UpdateOnce": func(ctx context.Context, t *testing.T, r *rig) {
			excuseUsedUpRevisions(t, r)
			suite.RunTestUpdateOnce(ctx, t, r, "", r.Codec)
		},
		"DeleteOnce": func(ctx context.Context, t *testing.T, r *rig) {
			excuseUsedUpRevisions(t, r)
			suite.RunTestDeleteOnce(ctx, t, r, "", r.Codec)
		},
	}})
}

func newStore(client *etcdkube.Client, compactor etcd3.Compactor, codec runtime.Codec, transformer value.Transformer, leases etcd3.LeaseManagerConfig) (storagesuite.Store, error) {
	versioner := storage.APIObjectVersioner{}
	return etcd3.New(client, compactor, codec, func() runtime.Object { return new(example.Pod) }, func() runtime.Object { return new(example.PodList) },
		suite.PodReverseKeyFunc("/pods", true), "", storagesuite.PodsPrefix, storagesuite.Pods, transformer, leases, etcd3.NewDefaultDecoder(codec, versioner), versioner)
}
