package kubernetes

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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

// moveCommand returns an import or export. The addresses that the apiservers publish are not this machine's,
// so it is given a proxy that takes every one of them to the first apiserver.
func (p *controlPlane) moveCommand(store *harness.Cluster, args ...string) *exec.Cmd {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		in, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer in.Close()
		out, err := net.Dial("tcp", strings.TrimPrefix(p.apiservers[0], "https://"))
		if err != nil {
			return
		}
		defer out.Close()
		go func() { _, _ = io.Copy(in, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), out)) }()
		_, _ = io.Copy(out, in) // until the command hangs up
	}))
	p.t.Cleanup(proxy.Close)
	cmd := exec.Command(store.Executable, append(args, "--dir", store.Dir)...)
	cmd.Env = append(cmd.Environ(), "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
	return cmd
}

// The apiservers are no pods, and nothing in the main etcd shows that they have two more.
func TestAnImportAsksTheApiserversHowManyEtcdsTheyHave(t *testing.T) {
	needKubernetes(t)
	store := harness.Start(t, harness.Options{})
	main, other, unused := store.StartEtcd(0), store.StartEtcd(0), store.StartEtcd(0)
	honoured := "--etcd-servers-overrides=/configmaps#http://" + other
	plane := startAPIServers(t, "--authorization-mode=Node,RBAC", "--etcd-servers=http://"+main, honoured+",example.com/widgets#http://"+unused)
	admin := plane.client(0, adminToken)
	createNamespace(t, admin, shop)
	_, err := admin.CoreV1().ConfigMaps(shop).Create(t.Context(), &core.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "a"}}, metav1.CreateOptions{})
	must(t, err)

	importing := func(flags ...string) (string, error) {
		out, err := plane.moveCommand(store, append([]string{"import", "--from", main}, flags...)...).CombinedOutput()
		return string(out), err
	}
	named := []string{honoured, "--override=/registry/configmaps/=" + other}
	unrelated := []string{honoured, named[1], "--override=/calico/=" + unused}
	for _, tooFew := range [][]string{{"--etcd-servers-overrides=none"}, named, unrelated} {
		if out, err := importing(tooFew...); err == nil || !strings.Contains(out, "has 2 etcds in its --etcd-servers-overrides") {
			t.Fatalf("with %q, the import gave %v\n%s", tooFew, err, out)
		}
	}
	if out, err := importing(append(named, "--override=/unused/="+unused)...); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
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
		cmd := plane.moveCommand(store, append(args, "--cut-over")...)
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
