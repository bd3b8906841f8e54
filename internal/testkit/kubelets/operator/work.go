package operator

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/wire/pause"
)

// The flows of an administrator's ordinary work.
const (
	// These are lists of namespaces, each on a new connection as with kubectl.
	ListsAtFront     = "administrator at the nodes' address"
	ListsAtAPIServer = "administrator at an apiserver"
	// Each of these lasts from the first try to make a Deployment of unrelatedPods until it says that all are ready.
	UnrelatedDeployments = "unrelated deployments"
)

const (
	listEvery, editEvery, deployEvery = 200 * time.Millisecond, time.Second, 2 * time.Second
	callLimit                         = 30 * time.Second
	unrelatedPods                     = 10
)

// Work does the ordinary work until the channel is closed. It then waits for what is under way, until ctx ends.
func (o *Operator) Work(ctx context.Context, until <-chan struct{}) {
	var work sync.WaitGroup
	defer work.Wait()
	working, stop := context.WithCancel(ctx)
	defer stop()
	atFront := rest.CopyConfig(o.UserConfig)
	atFront.Dial = o.DialFront
	work.Go(func() {
		for pause.For(working, listEvery) {
			work.Go(func() { o.timed(ListsAtFront, func() error { return listNamespaces(ctx, atFront) }) })
			work.Go(func() { o.timed(ListsAtAPIServer, func() error { return listNamespaces(ctx, o.UserConfig) }) })
		}
	})
	work.Go(func() {
		for apps := o.apps(); pause.For(working, editEvery); {
			o.timed(fleet.ConfigUpdates, func() error { return o.editConfig(ctx, apps[mathrand.IntN(len(apps))]) })
		}
	})
	work.Go(func() {
		for pause.For(working, deployEvery) {
			o.deployUnrelated(ctx)
		}
	})
	select {
	case <-until:
	case <-ctx.Done():
	}
}

func listNamespaces(ctx context.Context, config *rest.Config) error {
	config = rest.CopyConfig(config)
	config.Timeout, config.ContentType = callLimit, runtime.ContentTypeJSON
	secured, err := rest.TLSConfigFor(config)
	if err != nil {
		return err
	}
	sockets := utilnet.SetTransportDefaults(&http.Transport{TLSClientConfig: secured, DialContext: config.Dial, DisableKeepAlives: true})
	client, err := coreclient.NewForConfigAndClient(config, &http.Client{Transport: sockets, Timeout: callLimit})
	if err != nil {
		return err
	}
	_, err = client.Namespaces().List(ctx, metav1.ListOptions{})
	return err
}

// editConfig changes an app's ConfigMap or its Secret.
func (o *Operator) editConfig(ctx context.Context, a app) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	resource, object := "configmaps", runtime.Object(new(corev1.ConfigMap))
	if mathrand.IntN(2) == 0 {
		resource, object = "secrets", new(corev1.Secret)
	}
	client := o.user.CoreV1().RESTClient()
	if err := client.Get().Namespace(a.namespace).Resource(resource).Name(a.name).Do(ctx).Into(object); err != nil {
		return err
	}
	meta := object.(metav1.Object)
	edits, _ := strconv.Atoi(meta.GetAnnotations()[fleet.EditsAnnotation]) // 0 before the first
	meta.SetAnnotations(map[string]string{fleet.EditsAnnotation: strconv.Itoa(edits + 1), fleet.MarkAnnotation: fmt.Sprint(time.Now().UnixNano())})
	return client.Put().Namespace(a.namespace).Resource(resource).Name(a.name).Body(object).Do(ctx).Error()
}

// deployUnrelated times a small Deployment, and then takes its pods away.
func (o *Operator) deployUnrelated(ctx context.Context) {
	a := app{namespace: o.Load.QuietNamespace(), name: "unrelated-" + strings.ToLower(rand.Text()[:8]), replicas: unrelatedPods, hasProbe: true}
	o.timed(UnrelatedDeployments, func() error {
		if insist(ctx, func() error { return o.create(ctx, o.user, a) }) != nil {
			return errUnfinished
		}
		return o.await(ctx, a, complete)
	})
	_ = insist(ctx, func() error { // if ctx ends first, the pods stay, and are checked like any others
		_, err := o.user.AppsV1().Deployments(a.namespace).Patch(ctx, a.name, types.MergePatchType, []byte(`{"spec":{"replicas":0}}`), metav1.PatchOptions{})
		return err
	})
}
