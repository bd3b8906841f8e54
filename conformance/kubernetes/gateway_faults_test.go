package kubernetes

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/wire/pause"
)

// deadAfter is how long a node may go without a renewal.
const deadAfter = 40 * time.Second

// firstThatListens stands in for a load balancer.
func firstThatListens(gateways []gateway) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, _ string) (conn net.Conn, err error) {
		for _, g := range gateways {
			if conn, err = new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(g.url, "https://")); err == nil {
				break
			}
		}
		return conn, err
	}
}

// A busyNode renews its Lease, and writes Events. One that was sent twice would be stored twice if its name is generated, and otherwise be said to exist.
type busyNode struct {
	*kubernetes.Clientset
	renewed, stored atomic.Int64
}

func (n *busyNode) renew(ctx context.Context, lease *coordination.Lease) {
	leases := n.CoordinationV1().Leases(core.NamespaceNodeLease)
	for pause.For(ctx, 200*time.Millisecond) {
		lease.Spec.RenewTime = &metav1.MicroTime{Time: time.Now()}
		if renewed, err := leases.Update(ctx, lease, metav1.UpdateOptions{}); err == nil {
			lease = renewed
			n.renewed.Add(1)
		} else if current, err := leases.Get(ctx, lease.Name, metav1.GetOptions{}); err == nil {
			lease = current
		}
	}
}

func (n *busyNode) flood(ctx context.Context, writer string, outcomes *sync.Map) {
	for i := 0; pause.For(ctx, 100*time.Millisecond); i++ {
		event := newEvent(shop)
		event.Message = fmt.Sprint(writer, "/", i)
		if i%2 == 0 {
			event.Name, event.GenerateName = strings.ReplaceAll(event.Message, "/", "."), ""
		}
		_, err := n.CoreV1().Events(shop).Create(ctx, event, metav1.CreateOptions{})
		if outcomes.Store(event.Message, err); err == nil {
			n.stored.Add(1)
		}
	}
}

func (g *gatewayTest) faults(t *testing.T) {
	gateways := []gateway{g.gateway, g.plane.startGateway(g.plane.apiservers...), g.plane.startGateway(g.plane.apiservers...)}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var nodes [8]busyNode
	var outcomes sync.Map // errors, by the Event's message
	var running sync.WaitGroup
	for i := range nodes {
		n, name := &nodes[i], fmt.Sprint("node-", i)
		n.Clientset = kubernetes.NewForConfigOrDie(&rest.Config{
			Host: g.gateway.url, Dial: firstThatListens(gateways), QPS: -1, Timeout: 10 * time.Second,
			TLSClientConfig: g.plane.issue("system:node:"+name, "system:nodes"),
		})
		lease := createNode(t, n.Clientset, name)
		running.Go(func() { n.renew(ctx, lease) })
		for writer := range 4 {
			running.Go(func() { n.flood(ctx, fmt.Sprint(name, "/", writer), &outcomes) })
		}
	}
	signal := func(to interface{ Signal(os.Signal) error }, s syscall.Signal) func() {
		return func() { must(t, to.Signal(s)) }
	}
	for _, fault := range []struct {
		name  string
		cause func()
	}{
		{"a gateway is killed", signal(gateways[0], syscall.SIGKILL)},
		{"an apiserver freezes", signal(g.plane.processes[0], syscall.SIGSTOP)},
		{"it thaws", signal(g.plane.processes[0], syscall.SIGCONT)},
		{"a gateway drains", func() {
			must(t, gateways[1].Signal(syscall.SIGTERM))
			if state, err := gateways[1].Wait(); err != nil || !state.Success() {
				t.Errorf("it ended with %v, %v", state, err)
			}
		}},
		{"an apiserver is killed", signal(g.plane.processes[1], syscall.SIGKILL)},
		{"two shards' leaders are killed", func() { g.store.Kill(g.store.Leader("leases"), g.store.Leader("events")) }},
		{"every router is killed", func() {
			for _, router := range g.store.Status().Routers {
				g.store.Kill(router.ID)
			}
		}},
	} {
		fault.cause()
		began := time.Now()
		for i := range nodes {
			n := &nodes[i]
			renewed, stored := n.renewed.Load(), n.stored.Load()
			eventually(t, deadAfter-time.Since(began), "every node to write after "+fault.name, func() bool { return n.renewed.Load() > renewed+1 && n.stored.Load() > stored+4 })
		}
	}
	stop()
	running.Wait()

	events, err := g.plane.client(0, adminToken).CoreV1().Events(shop).List(t.Context(), metav1.ListOptions{})
	must(t, err)
	copies := map[any]int{}
	for _, event := range events.Items {
		copies[event.Message]++
	}
	for message, outcome := range outcomes.Range {
		err, _ := outcome.(error)
		if n := copies[message]; n > 1 || n == 0 && err == nil || n == 1 && apierrors.IsTooManyRequests(err) || apierrors.IsAlreadyExists(err) {
			t.Errorf("the Event %s is stored %d times, and its write returned %v", message, n, err)
		}
	}
}
