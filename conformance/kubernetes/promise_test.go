package kubernetes

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	flowcontrol "k8s.io/api/flowcontrol/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/kubernetes"

	"example.com/keyspace.git/conformance/harness"
)

var (
	full    = flag.Bool("full", false, "TestPromise: use a load for 32 idle cores, and check latency too")
	stock   = flag.Bool("stock", false, "TestPromise: leave out deploy/events-flowschema.yaml")
	against = flag.String("against", "keyspace", "TestPromise: keyspace, unified, or etcd with Events in a second cluster")
)

// A load is the size of TestPromise.
type load struct {
	nodes        int
	renewEvery   time.Duration
	eventWriters int // through the apiservers, each as fast as it is answered
	directRate   int // writes a second straight to the event store, which two apiservers cannot overload
	phase        time.Duration
}

// nodeGrace is a fifth of Kubernetes' default, so that a phase is long enough to lose a node in.
const nodeGrace = 10 * time.Second

// A backend is what the apiservers store in.
type backend struct {
	flags          []string
	eventEndpoints []string
	loseQuorum     func() // of the event store
}

func keyspaceBackend(t *testing.T, args ...string) backend {
	store := harness.Start(t, harness.Options{})
	return backend{kubeFlags(t, store, args...), store.Endpoints("events"), func() {
		leader := store.Leader("events")
		others := slices.DeleteFunc([]string{"events-1", "events-2", "events-3"}, func(id string) bool { return id == leader })
		store.Pause(leader, others[0])
	}}
}

// TestPromise renews node Leases through real apiservers while Events flood
// their shard, and then while that shard has no quorum.
func TestPromise(t *testing.T) {
	if needKubernetes(t); !*full {
		playPromise(t)
		return
	}
	var p99 time.Duration
	harness.Timed(t, 15, func(t *testing.T) {
		p99 = playPromise(t)
		t.Logf("this play's lease p99 was %v", p99)
	})
	if p99 >= 100*time.Millisecond {
		t.Errorf("lease updates were too slow, with a p99 of %v", p99)
	}
}

// playPromise returns the lease p99 of the worse phase.
func playPromise(t *testing.T) (p99 time.Duration) {
	size := chosenLoad()
	var store backend
	switch *against {
	case "keyspace":
		store = keyspaceBackend(t)
	case "unified":
		store = keyspaceBackend(t, "--unified")
	case "etcd":
		store = etcdBackend(t)
	default:
		t.Fatalf("-against=%s is not known", *against)
	}
	plane, leases := startNodes(t, store, size)
	phase := func(t *testing.T) {
		renewals, probes := playPhase(t, plane, store, size, leases)
		if probes.success() < 1 {
			t.Errorf("a probe failed: %v", probes.lastError)
		}
		if renewals.success() < 0.999 {
			t.Errorf("too many lease updates failed, the last with: %v", renewals.lastError)
		}
		p99 = max(p99, renewals.p99())
	}
	t.Run("EventFlood", phase)
	store.loseQuorum()
	size.eventWriters *= 32 // callers pile up behind a store that is slow to answer
	t.Run("NoQuorum", phase)
	expectNoNodeLost(t, plane)
	return p99
}

func chosenLoad() load {
	size := load{nodes: 20, renewEvery: time.Second, eventWriters: 2, directRate: 2000, phase: 15 * time.Second}
	if *full {
		size = load{nodes: 1000, renewEvery: 2 * time.Second, eventWriters: 64, directRate: 600_000, phase: 20 * time.Second}
	}
	return size
}

// startNodes starts a control plane that watches over nodes, and returns their Leases. One more node stays silent.
func startNodes(t *testing.T, store backend, size load) (*controlPlane, []*coordination.Lease) {
	plane := startControlPlane(t, store.flags...)
	admin := plane.client(0, adminToken)
	if !*stock {
		applyFlowSchema(t, admin)
	}
	createNamespace(t, admin, shop)
	createNode(t, admin, "silent") // shows that the controller is watching
	var leases []*coordination.Lease
	for i := range size.nodes {
		leases = append(leases, createNode(t, admin, fmt.Sprint("node-", i)))
	}
	plane.start("kube-controller-manager", "--node-monitor-period=1s", "--node-monitor-grace-period="+nodeGrace.String())
	return plane, leases
}

func expectNoNodeLost(t *testing.T, plane *controlPlane) {
	nodes, err := plane.client(0, adminToken).CoreV1().Nodes().List(t.Context(), metav1.ListOptions{})
	must(t, err)
	var lost []string
	for _, node := range nodes.Items {
		if node.Status.Conditions[0].Status != core.ConditionTrue { // nothing here would set it back
			lost = append(lost, node.Name)
		}
	}
	if !slices.Equal(lost, []string{"silent"}) {
		t.Errorf("%d nodes are marked as lost, starting with %v; want only the silent one", len(lost), lost[:min(len(lost), 3)])
	}
}

func applyFlowSchema(t *testing.T, admin *kubernetes.Clientset) {
	text, err := os.ReadFile("../../deploy/events-flowschema.yaml")
	must(t, err)
	applyFlowControl(t, admin, text)
}

// applyFlowControl creates a priority level and a flow schema.
func applyFlowControl(t *testing.T, admin *kubernetes.Clientset, text []byte) {
	var level flowcontrol.PriorityLevelConfiguration
	var schema flowcontrol.FlowSchema
	documents := yaml.NewYAMLToJSONDecoder(bytes.NewReader(text))
	must(t, errors.Join(documents.Decode(&level), documents.Decode(&schema)))
	_, err := admin.FlowcontrolV1().PriorityLevelConfigurations().Create(t.Context(), &level, metav1.CreateOptions{})
	must(t, err)
	_, err = admin.FlowcontrolV1().FlowSchemas().Create(t.Context(), &schema, metav1.CreateOptions{})
	must(t, err)
}

// slowUpdates returns how many Lease updates have taken the apiservers over 100 ms, and the store over 25 ms.
func slowUpdates(plane *controlPlane) (inApiserver, inStore float64) {
	over := func(histogram, verb, seconds string) float64 {
		within := plane.metric(histogram, verb, `"leases"`, `le="`+seconds+`"`)
		return plane.metric(histogram, verb, `"leases"`, `le="+Inf"`) - within
	}
	return over("apiserver_request_duration_seconds_bucket", `"PUT"`, "0.1"), over("etcd_request_duration_seconds_bucket", `"update"`, "0.025")
}

// playPhase renews Leases beside a flood, and returns how that went.
func playPhase(t *testing.T, plane *controlPlane, store backend, size load, leases []*coordination.Lease) (renewals, probes *tally) {
	apiserverBefore, storeBefore := slowUpdates(plane)
	floodReport := startFlood(t, floodPlan{plane.apiservers, store.eventEndpoints, size.eventWriters, size.directRate, size.phase})
	ctx, cancel := context.WithTimeout(t.Context(), size.phase)
	defer cancel()
	renewals, probes = new(tally), new(tally)
	var running sync.WaitGroup
	for server := range plane.apiservers {
		kubelet := plane.client(server, kubeletToken)
		for i := server; i < len(leases); i += len(plane.apiservers) {
			running.Go(func() {
				client := kubelet.CoordinationV1().Leases(core.NamespaceNodeLease)
				renewals.repeat(ctx, size.renewEvery*time.Duration(i)/time.Duration(len(leases)), size.renewEvery, func(ctx context.Context) error {
					leases[i].Spec.RenewTime = &metav1.MicroTime{Time: time.Now()}
					renewed, err := client.Update(ctx, leases[i], metav1.UpdateOptions{})
					if err == nil {
						leases[i] = renewed
					} else if current, err := client.Get(t.Context(), leases[i].Name, metav1.GetOptions{}); err == nil {
						leases[i] = current
					}
					return err
				})
			})
		}
		for _, path := range []string{"/livez", "/readyz"} {
			running.Go(func() {
				probes.repeat(ctx, 0, 3*time.Second, func(context.Context) error { return plane.probe(server, path) })
			})
		}
	}
	running.Wait()

	inApiserver, inStore := slowUpdates(plane)
	t.Logf("lease updates: %v; %.0f took an apiserver over 100 ms, %.0f the store over 25 ms",
		renewals, max(inApiserver-apiserverBefore, 0), max(inStore-storeBefore, 0))
	t.Logf("probes: %v", probes)
	for _, line := range floodReport() {
		t.Log(line)
	}
	return renewals, probes
}

// A tally records calls. Read it only once they have all ended.
type tally struct {
	mu        sync.Mutex
	latencies []time.Duration
	failed    int
	lastError error
}

// repeat makes a call on a fixed schedule until ctx ends. Latency runs from the scheduled time.
func (c *tally) repeat(ctx context.Context, offset, every time.Duration, call func(context.Context) error) {
	end, _ := ctx.Deadline()
	for due := time.Now().Add(offset); due.Before(end); due = due.Add(every) {
		time.Sleep(time.Until(due))
		attempt, cancel := context.WithDeadline(context.WithoutCancel(ctx), due.Add(nodeGrace))
		c.add(due, call(attempt))
		cancel()
	}
}

func (c *tally) add(began time.Time, err error) {
	took := time.Since(began)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latencies = append(c.latencies, took)
	if err != nil {
		c.failed, c.lastError = c.failed+1, err
	}
}

func (c *tally) success() float64 { return 1 - float64(c.failed)/float64(len(c.latencies)) }

func (c *tally) p99() time.Duration {
	slices.Sort(c.latencies)
	return c.latencies[len(c.latencies)*99/100]
}

func (c *tally) String() string {
	return fmt.Sprintf("%d calls, %.3f%% succeeded, p99 %v", len(c.latencies), 100*c.success(), c.p99().Round(100*time.Microsecond))
}
