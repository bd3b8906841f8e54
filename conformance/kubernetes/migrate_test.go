package kubernetes

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"example.com/keyspace.git/conformance/harness"
)

// A rehearsal is the clients that work through a move.
type rehearsal struct {
	t      *testing.T
	client *kubernetes.Clientset

	mu         sync.Mutex
	renewals   int
	conflicts  int
	longestGap time.Duration
	objects    []string // that were acknowledged: a ConfigMap and an Event of each name
}

// renew renews a Lease as a kubelet does, with the resource version of its last renewal.
func (r *rehearsal) renew(ctx context.Context, lease *coordination.Lease) {
	leases := r.client.CoordinationV1().Leases(core.NamespaceNodeLease)
	version := func(l *coordination.Lease) uint64 {
		v, _ := strconv.ParseUint(l.ResourceVersion, 10, 64) // 0 fails the check below
		return v
	}
	for last := time.Now(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		lease.Spec.RenewTime = &metav1.MicroTime{Time: time.Now()}
		next, err := leases.Update(attempt, lease, metav1.UpdateOptions{})
		renewed, conflict := err == nil, apierrors.IsConflict(err)
		if conflict {
			next, err = leases.Get(attempt, lease.Name, metav1.GetOptions{})
		}
		if cancel(); err != nil {
			continue
		}
		if version(next) <= version(lease) {
			r.t.Errorf("%s went from resource version %s to %s", lease.Name, lease.ResourceVersion, next.ResourceVersion)
		}
		lease = next
		r.mu.Lock()
		if renewed {
			r.renewals, r.longestGap, last = r.renewals+1, max(r.longestGap, time.Since(last)), time.Now()
		} else {
			r.conflicts++
		}
		r.mu.Unlock()
	}
}

func (r *rehearsal) create(ctx context.Context) {
	for n := 0; ctx.Err() == nil; n++ {
		event := newEvent(shop)
		event.Name = fmt.Sprint("object-", n)
		_, err := r.client.CoreV1().ConfigMaps(shop).Create(ctx, &core.ConfigMap{ObjectMeta: named(event.Name)}, metav1.CreateOptions{})
		if err == nil {
			_, err = r.client.CoreV1().Events(shop).Create(ctx, event, metav1.CreateOptions{})
		}
		if err == nil {
			r.mu.Lock()
			r.objects = append(r.objects, event.Name)
			r.mu.Unlock()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// await waits for much work to succeed on the present store, and finds all that was acknowledged so far in it.
func (r *rehearsal) await(stage string) {
	progress := func() (renewals int, objects []string) {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.renewals, slices.Clone(r.objects)
	}
	renewalsBefore, objectsBefore := progress()
	eventually(r.t, patience, "writes "+stage, func() bool {
		renewals, objects := progress()
		return renewals > renewalsBefore+500 && len(objects) > len(objectsBefore)+100
	})
	_, objects := progress()
	found := map[string]int{}
	configMaps, err := r.client.CoreV1().ConfigMaps(shop).List(r.t.Context(), metav1.ListOptions{})
	must(r.t, err)
	for _, item := range configMaps.Items {
		found[item.Name]++
	}
	events, err := r.client.CoreV1().Events(shop).List(r.t.Context(), metav1.ListOptions{})
	must(r.t, err)
	for _, item := range events.Items {
		found[item.Name]++
	}
	for _, name := range objects {
		if found[name] != 2 {
			r.t.Fatalf("%s was acknowledged, and is missing %s", name, stage)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.t.Logf("%s: %d objects and %d renewals so far, %d conflicts, longest time without a renewal %v",
		stage, 2*len(objects), r.renewals, r.conflicts, r.longestGap.Round(time.Millisecond))
}

// TestCutoverAndRollback moves a working control plane from etcd to Keyspace and back.
func TestCutoverAndRollback(t *testing.T) {
	needKubernetes(t)
	const nodes, grace = 20, 40 * time.Second
	store := harness.Start(t, harness.Options{})
	before, after := store.StartEtcd(0), store.StartEtcd(2_000_000_000)
	onKeyspace := kubeFlags(t, store)
	plane := startControlPlane(t, "--etcd-servers=http://"+before)
	admin := plane.client(0, adminToken)
	createNamespace(t, admin, shop)
	createNode(t, admin, "silent") // shows that the controller is watching

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	r := &rehearsal{t: t, client: plane.client(1, adminToken)}
	for i := range nodes {
		lease := createNode(t, admin, fmt.Sprint("node-", i))
		running.Go(func() { r.renew(ctx, lease) })
	}
	running.Go(func() { r.create(ctx) })
	// With leader election it would exit if the apiservers took 10 s to restart, and nothing here would start it again.
	plane.start("kube-controller-manager", "--leader-elect=false", "--node-monitor-period=1s", "--node-monitor-grace-period="+grace.String())
	r.await("on etcd")

	move := func(args ...string) {
		cmd := exec.Command(store.Executable, append(args, "--cut-over", "--dir", store.Dir)...)
		progress, err := cmd.StderrPipe()
		must(t, err)
		must(t, cmd.Start())
		for lines := bufio.NewScanner(progress); lines.Scan(); {
			if t.Log(lines.Text()); strings.HasPrefix(lines.Text(), "Stop every member") {
				harness.StopEtcd(before, syscall.SIGKILL)
			}
		}
		must(t, cmd.Wait())
	}
	move("import", "--from", before, "--etcd-servers-overrides=none")
	plane.restart(onKeyspace...)
	r.await("on Keyspace")
	move("export", "--to", after)
	plane.restart("--etcd-servers=http://" + after)
	r.await("back on etcd")

	createNode(t, admin, "silent-since") // once it is lost, the controller has watched a whole grace period on the last store
	var lost []string
	eventually(t, patience, "the silent nodes to be lost", func() bool {
		all, err := admin.CoreV1().Nodes().List(t.Context(), metav1.ListOptions{})
		must(t, err)
		lost = nil
		for _, node := range all.Items {
			if node.Status.Conditions[0].Status != core.ConditionTrue { // nothing here would set it back
				lost = append(lost, node.Name)
			}
		}
		return slices.Contains(lost, "silent-since")
	})
	if !slices.Equal(lost, []string{"silent", "silent-since"}) {
		t.Errorf("lost nodes: %v", lost)
	}
}
