package kubernetes

import (
	"fmt"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/conformance/harness"
)

func TestADeletedNamespaceIsRestoredToTheSecondBefore(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	store, archive, backup := harness.Start(t, harness.Options{}), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	store.Follow(archive)
	p := startAPIServers(t, kubeFlags(t, store)...)
	p.start("kube-controller-manager", "--controllers=namespace", "--leader-elect=false")
	ctx, api, create := t.Context(), p.client(0, adminToken).CoreV1(), metav1.CreateOptions{}
	_, err := api.Namespaces().Create(ctx, &core.Namespace{ObjectMeta: named(shop)}, create)
	must(t, err)
	_, err = api.ServiceAccounts(shop).Create(ctx, &core.ServiceAccount{ObjectMeta: named("default")}, create)
	must(t, err)
	for i := range 100 {
		name := fmt.Sprint("object-", i)
		_, err := api.Secrets(shop).Create(ctx, &core.Secret{ObjectMeta: named(name), StringData: map[string]string{"name": name}}, create)
		must(t, err)
		_, err = api.Pods(shop).Create(ctx, &core.Pod{ObjectMeta: named(name), Spec: core.PodSpec{Containers: []core.Container{{Name: name, Image: name}}}}, create)
		must(t, err)
	}
	content := func() []any {
		namespace, err := api.Namespaces().Get(ctx, shop, metav1.GetOptions{})
		must(t, err)
		secrets, err := api.Secrets(shop).List(ctx, metav1.ListOptions{})
		must(t, err)
		pods, err := api.Pods(shop).List(ctx, metav1.ListOptions{})
		must(t, err)
		return []any{namespace, secrets.Items, pods.Items}
	}
	before := content()
	store.AwaitArchived(archive)
	time.Sleep(time.Second)

	deleted := time.Now()
	must(t, api.Namespaces().Delete(ctx, shop, metav1.DeleteOptions{}))
	eventually(t, patience, "the namespace to go", func() bool {
		_, err := api.Namespaces().Get(ctx, shop, metav1.GetOptions{})
		return apierrors.IsNotFound(err)
	})
	store.AwaitArchived(archive)
	store.Stop()
	if out, err := store.Run("extract", archive, backup, "--time", deleted.Add(-time.Second).Format(time.RFC3339Nano)); err != nil {
		t.Fatalf("extract: %v\n%s", err, out)
	}
	p.restart(kubeFlags(t, harness.Start(t, harness.Options{Args: []string{"--restore", backup}}))...)
	if api = p.client(0, adminToken).CoreV1(); !reflect.DeepEqual(content(), before) {
		t.Error("the namespace is not as it was")
	}
}
