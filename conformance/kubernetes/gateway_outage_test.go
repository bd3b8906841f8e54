package kubernetes

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/wire/pause"
)

var outageTime = flag.Duration("outage", 12*time.Second, "TestRenewalsOutlastAnotherShard: how long each shard is down")

// TestRenewalsOutlastAnotherShard has nodes behind both kinds of gateway keep more requests for a dead shard open than their apiserver has seats.
func TestRenewalsOutlastAnotherShard(t *testing.T) {
	d := startDirectTest(t)
	must(t, d.gateway.Kill())
	d.gateway = d.plane.startGateway(d.plane.apiservers[0])
	d.plane.gatewayFlags = nil
	gateways := []gateway{d.gateway, d.plane.startGateway(d.plane.apiservers[0])}
	var nodes []*reportingNode
	for i := range 20 {
		nodes = append(nodes, d.reportingNode(t, gateways[i%2], fmt.Sprint("node-", i)))
	}
	d.run(t, "create clusterrolebinding reader --clusterrole cluster-admin --user reader")
	reader := kubernetes.NewForConfigOrDie(&rest.Config{Host: d.gateway.url, QPS: -1, TLSClientConfig: d.plane.issue("reader")})
	for _, shard := range []string{"nodes", "default", "pods"} {
		t.Run(shard, func(t *testing.T) {
			replicas := []string{shard + "-1", shard + "-2", shard + "-3"}
			d.store.Pause(replicas...)
			outage, end := context.WithTimeout(t.Context(), *outageTime)
			defer end()
			var all sync.WaitGroup
			var renewals atomic.Int64
			direct := d.gateway.answered(t, "lease")
			for _, n := range nodes {
				n.keepReporting(outage, &all)
				for range 10 { // which share a priority level with the gateway's user, unless that has its own
					all.Go(func() { _, _ = reader.CoreV1().Nodes().Get(outage, n.name, metav1.GetOptions{}) })
				}
				all.Go(func() {
					for pause.For(outage, 500*time.Millisecond) {
						if renewals.Add(1); !n.renews(t) {
							return
						}
					}
				})
			}
			all.Wait()
			t.Logf("%d renewals, of which %d were direct", renewals.Load(), d.gateway.answered(t, "lease")-direct)
			d.store.Resume(replicas...)
			for _, n := range nodes {
				eventually(t, patience, "a status after the outage", func() bool { return n.report(t.Context()) == nil })
			}
		})
	}
	t.Run("HungWebhook", func(t *testing.T) { d.hungWebhook(t, gateways[1]) })
}

// hungWebhook has a webhook hang for the statuses of more nodes than a gateway has places for. Those nodes try again and again.
func (d *directTest) hungWebhook(t *testing.T, g gateway) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	var pool, others []*reportingNode
	for i := range 20 {
		pool = append(pool, d.reportingNode(t, g, fmt.Sprint("pool-", i)))
	}
	for i := range 3 {
		others = append(others, d.reportingNode(t, g, fmt.Sprint("other-", i)))
	}
	d.run(t, "create -f "+d.file("hung.yaml", `{apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingWebhookConfiguration, metadata: {name: hung},
webhooks: [{name: a.example.com, sideEffects: None, admissionReviewVersions: [v1], timeoutSeconds: 30, clientConfig: {url: 'https://`+silent.Addr().String()+`'},
matchConditions: [{name: pool, expression: "object.metadata.name.startsWith('pool-')"}],
rules: [{apiGroups: [''], apiVersions: [v1], resources: [nodes/status], operations: [UPDATE]}]}]}`))

	var all sync.WaitGroup
	defer all.Wait()
	hanging, end := context.WithCancel(t.Context())
	defer end()
	for _, n := range pool {
		all.Go(func() {
			for pause.For(hanging, 100*time.Millisecond) {
				_ = n.report(hanging)
			}
		})
	}
	call, err := silent.Accept()
	must(t, err)
	defer call.Close()
	for _, n := range slices.Repeat(others, 3) { // at first each is new to the gateway
		began := time.Now()
		must(t, n.report(t.Context()))
		t.Logf("the status of %s took %v", n.name, time.Since(began))
		n.renews(t)
		time.Sleep(300 * time.Millisecond)
	}
}

func (d *directTest) reportingNode(t *testing.T, g gateway, name string) *reportingNode {
	config := &rest.Config{Host: g.url, QPS: -1, Timeout: 10 * time.Second, TLSClientConfig: d.plane.issue("system:node:"+name, "system:nodes")}
	must(t, rest.LoadTLSFiles(config)) // or client-go would close its first connection, as if the files had changed
	client := kubernetes.NewForConfigOrDie(config)
	return &reportingNode{client, name, createNode(t, client, name)}
}

// A reportingNode makes the requests of many kubelets.
type reportingNode struct {
	*kubernetes.Clientset
	name  string
	lease *coordination.Lease
}

func (n *reportingNode) renews(t *testing.T) bool {
	n.lease.Spec.RenewTime = &metav1.MicroTime{Time: time.Now()}
	err := n.CoordinationV1().RESTClient().Put().Namespace(core.NamespaceNodeLease).Resource("leases").Name(n.name).Body(n.lease).MaxRetries(0).Do(t.Context()).Into(n.lease)
	if err != nil {
		t.Errorf("a renewal of %s: %v", n.name, err)
	}
	return err == nil
}

func (n *reportingNode) report(ctx context.Context) error {
	_, err := n.CoreV1().Nodes().PatchStatus(ctx, n.name, fmt.Appendf(nil, `{"status": {"nodeInfo": {"bootID": "%d"}}}`, time.Now().UnixNano()))
	return err
}

func (n *reportingNode) keepReporting(ctx context.Context, all *sync.WaitGroup) {
	for range 50 {
		for _, request := range []func(){
			func() { _ = n.report(ctx) },
			func() { _, _ = n.CoreV1().Nodes().Get(ctx, n.name, metav1.GetOptions{}) },
			func() {
				_, _ = n.CoreV1().Nodes().Get(ctx, n.name, metav1.GetOptions{ResourceVersion: "0"})
				_, _ = n.CoreV1().Pods(shop).Patch(ctx, "web", types.MergePatchType, []byte("{}"), metav1.PatchOptions{}, "status")
			},
		} {
			all.Go(func() {
				for pause.For(ctx, rand.N(10*time.Second)) {
					request()
				}
			})
		}
	}
}
