package kubernetes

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

// TestStorageSuite runs the 59 cases that apply to a store, with the libraries that the gateway is built from.
func TestStorageSuite(t *testing.T) {
	t.Parallel()
	storagesuite.Run(t, storagesuite.Release{NewStore: newStore, Cases: map[string]func(context.Context, *testing.T, *storagesuite.Rig){
		"Get": func(ctx context.Context, t *testing.T, r *storagesuite.Rig) { suite.RunTestGet(ctx, t, r) },
		"WatchDeleteEventObjectHaveLatestRV": func(ctx context.Context, t *testing.T, r *storagesuite.Rig) {
			suite.RunTestWatchDeleteEventObjectHaveLatestRV(ctx, t, r)
		},
	}})
}

func newStore(client *etcdkube.Client, compactor etcd3.Compactor, codec runtime.Codec, transformer value.Transformer, leases etcd3.LeaseManagerConfig) (storagesuite.Store, error) {
	versioner := storage.APIObjectVersioner{}
	return etcd3.New(client, compactor, codec, func() runtime.Object { return new(example.Pod) }, func() runtime.Object { return new(example.PodList) },
		"", storagesuite.PodsPrefix, storagesuite.Pods, transformer, leases, etcd3.NewDefaultDecoder(codec, versioner), versioner)
}
