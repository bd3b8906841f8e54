package kubernetes

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/wire/pause"
)

var (
	absence      = flag.Duration("absence", 2*clearance.Freshness, "TestRenewalsNeedNoAPIServer: how long each fault lasts")
	absenceNodes = flag.Int("absence-nodes", 6, "TestRenewalsNeedNoAPIServer: how many nodes renew in each fault")
	absenceP99   = flag.Duration("absence-p99", 0, "TestRenewalsNeedNoAPIServer: the p99 that renewals must keep, on a quiet machine")
)

// TestRenewalsNeedNoAPIServer has each fault meet nodes that the gateway has never seen, and one with a token that it has.
func TestRenewalsNeedNoAPIServer(t *testing.T) {
	d := startDirectTest(t)
	usual := append([]string{"--authorization-mode=Node,RBAC"}, d.flags...)
	running := func() []*os.Process { return d.plane.processes[len(d.plane.processes)-len(d.plane.apiservers):] }
	signal := func(s syscall.Signal) {
		for _, apiserver := range running() {
			must(t, apiserver.Signal(s))
		}
	}
	bearer := d.loneNode(t, "any", rest.Config{BearerToken: kubeletToken, TLSClientConfig: rest.TLSClientConfig{CAFile: d.admin.CAFile}})
	for _, fault := range []struct {
		name string
		last func(context.Context)
	}{
		{"starved", func(ctx context.Context) { // of nine tenths of their time
			for ctx.Err() == nil {
				signal(syscall.SIGSTOP)
				pause.For(ctx, rand.N(1800*time.Millisecond))
				signal(syscall.SIGCONT)
				pause.For(ctx, 100*time.Millisecond)
			}
		}},
		{"frozen", func(ctx context.Context) {
			signal(syscall.SIGSTOP)
			<-ctx.Done()
			signal(syscall.SIGCONT)
		}},
		{"restarting", func(ctx context.Context) {
			for ctx.Err() == nil {
				d.plane.restart(usual...)
			}
		}},
		{"gone", func(ctx context.Context) {
			signal(syscall.SIGKILL)
			<-ctx.Done()
		}},
	} {
		nodes := []*loneNode{bearer}
		for i := range *absenceNodes {
			name := fmt.Sprint(fault.name, "-", i)
			nodes = append(nodes, d.loneNode(t, name, rest.Config{TLSClientConfig: d.plane.issue("system:node:"+name, "system:nodes")}))
		}
		eventually(t, patience, "the token to be known", func() bool {
			return d.way(t, "lease", func() error { return bearer.renew(t.Context()) }) == "direct"
		})
		d.outlast(t, fault.name, nodes, fault.last)
	}

	t.Run("AGatewayThatStartsNowIsNotReady", func(t *testing.T) {
		metrics := "127.0.0.1:" + freePort(t)
		started := startProcess(t, d.plane.path("late.log"), harness.GatewayBinary(t), slices.Concat(d.gateway.args, []string{"--listen=127.0.0.1:0", "--metrics-listen=" + metrics})...)
		defer func() { must(t, started.Kill()) }()
		eventually(t, patience, "it to run", func() bool { return page("http://"+metrics+"/livez") == "ok\n" })
		if page("http://"+metrics+"/readyz") == "ok\n" {
			t.Error("it is ready")
		}
	})
	t.Run("AShortStall", func(t *testing.T) {
		serving, err := strconv.Atoi(regexp.MustCompile(`msg=serving.* pid=(\d+)`).FindStringSubmatch(d.gateway.log(t))[1])
		must(t, err)
		must(t, syscall.Kill(serving, syscall.SIGSTOP))
		time.Sleep(3 * time.Second)
		must(t, syscall.Kill(serving, syscall.SIGCONT))
		eventually(t, patience, "a renewal", func() bool { return d.renew(t.Context()) == nil })
	})
	t.Run("RulesStillCount", func(t *testing.T) {
		const key = "/registry/validatingwebhookconfigurations/all"
		const webhook = `{"apiVersion": "admissionregistration.k8s.io/v1", "kind": "ValidatingWebhookConfiguration", "metadata": {"name": "all"},
			"webhooks": [{"rules": [{"operations": ["*"], "apiGroups": ["*"], "resources": ["*"]}]}]}`
		keys := d.store.Client("")
		for _, value := range []string{webhook, "k8s:enc:aesgcm:v1:a:anything"} {
			_, err := keys.Put(t.Context(), key, value) // as an apiserver that the gateway cannot reach would
			must(t, err)
			time.Sleep(clearance.Freshness)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if d.renew(ctx) == nil || d.gateway.ready() {
				t.Errorf("the gateway renews, or is ready, in spite of %.30q", value)
			}
			cancel()
			_, err = keys.Delete(t.Context(), key)
			must(t, err)
			eventually(t, patience, "the gateway to be ready", d.gateway.ready)
			must(t, d.renew(t.Context()))
		}
	})
}

func TestNodesLeaveAGatewayThatAloneHasNoAPIServer(t *testing.T) {
	d := startDirectTest(t)
	other := d.gateway
	d.gateway = d.plane.startGateway(d.plane.apiservers[1])
	n := d.loneNode(t, "lone", rest.Config{TLSClientConfig: d.plane.issue("system:node:lone", "system:nodes")})
	renewsDirectly := func() bool { return d.way(t, "lease", func() error { return n.renew(t.Context()) }) == "direct" }
	eventually(t, patience, "a direct renewal", renewsDirectly)
	must(t, d.plane.processes[1].Signal(syscall.SIGSTOP))
	sentAway := regexp.MustCompile(`sent_away_total [1-9]`)
	eventually(t, patience, "it to be unready, and to send the node away", func() bool {
		if !renewsDirectly() {
			t.Fatal("a renewal was not direct")
		}
		return !d.gateway.ready() && sentAway.MatchString(page(d.gateway.metricsURL))
	})
	if !other.ready() {
		t.Error("the gateway that has an apiserver is not ready")
	}
	must(t, d.plane.processes[0].Signal(syscall.SIGSTOP))
	eventually(t, patience, "it to be ready, since no gateway is better off", d.gateway.ready)
}

func (g gateway) ready() bool {
	return page(g.metricsURL[:len(g.metricsURL)-len("metrics")]+"readyz") == "ok\n"
}

var notDirect = regexp.MustCompile(`requests_total\{kind="(lease|event)",outcome="(forwarded|unsent|lost|failed)"\} \d+`)

// outlast has the nodes work through a fault, in which none of their requests may fail or be forwarded.
func (d *directTest) outlast(t *testing.T, fault string, nodes []*loneNode, last func(context.Context)) {
	before := notDirect.FindAllString(page(d.gateway.metricsURL), -1)
	faulty, end := context.WithTimeout(t.Context(), *absence)
	defer end()
	working, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	for i, n := range nodes {
		n.times = nil
		all.Go(func() {
			if i > 0 && i%2 == 0 { // these first connect when the fault is old
				pause.For(working, *absence/4*3)
			}
			for round := 0; pause.For(working, rand.N(time.Second)); round++ {
				err := n.work(t.Context(), round)
				if err != nil {
					t.Errorf("%s: %s: %v", fault, n.lease.Name, err)
					return
				}
			}
		})
	}
	all.Go(func() {
		for pause.For(working, 100*time.Millisecond) {
			if !d.gateway.ready() {
				t.Errorf("%s: the gateway is not ready", fault)
				return
			}
		}
	})
	last(faulty)
	stop()
	all.Wait()
	after := notDirect.FindAllString(page(d.gateway.metricsURL), -1)
	if len(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("%s: the counts went from %v to %v", fault, before, after)
	}
	var times []time.Duration
	for _, n := range nodes {
		times = append(times, n.times...)
	}
	if len(times) == 0 {
		t.Fatalf("%s: nothing was renewed", fault)
	}
	slices.Sort(times)
	p99 := times[len(times)*99/100]
	t.Logf("%s: %d renewals, median %v, p99 %v, slowest %v", fault, len(times), times[len(times)/2], p99, times[len(times)-1])
	if *absenceP99 > 0 && p99 > *absenceP99 {
		t.Errorf("%s: the p99 is too long", fault)
	}
}

// A loneNode makes the requests that a kubelet needs to stay alive and to record Events.
type loneNode struct {
	*kubernetes.Clientset
	lease *coordination.Lease
	times []time.Duration // of its renewals
}

// loneNode registers a node at an apiserver, so that the gateway has not met it.
func (d *directTest) loneNode(t *testing.T, name string, config rest.Config) *loneNode {
	must(t, rest.LoadTLSFiles(&config)) // or client-go would close its first connection, as if the files had changed
	config.Host, config.QPS, config.Timeout, config.ContentType = d.plane.apiservers[0], -1, 10*time.Second, "application/vnd.kubernetes.protobuf"
	lease := createNode(t, kubernetes.NewForConfigOrDie(&config), name)
	config.Host = d.gateway.url
	return &loneNode{Clientset: kubernetes.NewForConfigOrDie(&config), lease: lease}
}

func (n *loneNode) renew(ctx context.Context) error {
	lease, began := n.lease.DeepCopy(), time.Now()
	lease.Spec.RenewTime = &metav1.MicroTime{Time: began}
	renewed, err := n.CoordinationV1().Leases(core.NamespaceNodeLease).Update(ctx, lease, metav1.UpdateOptions{})
	n.times = append(n.times, time.Since(began))
	if err == nil {
		n.lease = renewed
	}
	return err
}

// work renews. Now and then it also loses the answer, and repeats an Event that was never stored.
func (n *loneNode) work(ctx context.Context, round int) error {
	old := n.lease
	err := n.renew(ctx)
	if err != nil || round%4 != 0 {
		return err
	}
	n.lease = old
	err = n.renew(ctx)
	if !apierrors.IsConflict(err) {
		return fmt.Errorf("a stale renewal got: %w", err)
	}
	n.lease, err = n.CoordinationV1().Leases(core.NamespaceNodeLease).Get(ctx, old.Name, metav1.GetOptions{})
	if err != nil {
		n.lease = old
		return err
	}
	event, events := newEvent(shop), n.CoreV1().Events(shop)
	event.Name, event.GenerateName = fmt.Sprint(old.Name, ".", time.Now().UnixNano()), ""
	repeat := func() error {
		_, err := events.Patch(ctx, event.Name, types.StrategicMergePatchType, []byte(`{"count":9}`), metav1.PatchOptions{})
		return err
	}
	err = repeat()
	if !apierrors.IsNotFound(err) {
		return fmt.Errorf("a repeat of a missing Event got: %w", err)
	}
	_, err = events.Create(ctx, event, metav1.CreateOptions{})
	if err != nil {
		return err
	}
	return repeat()
}
