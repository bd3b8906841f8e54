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
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"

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

func moveCommand(store *harness.Cluster, args ...string) *exec.Cmd {
	return exec.Command(store.Executable, append(args, "--dir", store.Dir)...)
}

// kubeconfigFlag names a kubeconfig as kubeadm writes one, with a client certificate of a user in these groups.
func (p *controlPlane) kubeconfigFlag(user string, groups ...string) string {
	files, path := p.issue(user, groups...), p.path(user+".conf")
	config := clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"test": {Server: p.apiservers[0], CertificateAuthority: files.CAFile}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{"test": {ClientCertificate: files.CertFile, ClientKey: files.KeyFile}},
		Contexts:       map[string]*clientcmdapi.Context{"test": {Cluster: "test", AuthInfo: "test"}},
		CurrentContext: "test",
	}
	must(p.t, clientcmdapi.FlattenConfig(&config))
	must(p.t, clientcmd.WriteToFile(config, path))
	return "--kubeconfig=" + path
}

// Nothing in the main etcd shows that the apiservers have two more, one of which has no key yet. They ignore the override of a custom resource.
func TestAnImportAsksAnApiserverWhereEachResourceIs(t *testing.T) {
	needKubernetes(t)
	store := harness.Start(t, harness.Options{})
	main, other, empty := store.StartEtcd(0), store.StartEtcd(0), store.StartEtcd(0)
	plane := startAPIServers(t, "--authorization-mode=Node,RBAC", "--etcd-servers=http://"+main,
		fmt.Sprintf("--etcd-servers-overrides=/configmaps#http://%s,batch/cronjobs#http://%s,example.com/jobs#http://%[1]s", other, empty))
	admin := plane.client(0, adminToken)
	createNamespace(t, admin, shop)
	_, err := admin.CoreV1().ConfigMaps(shop).Create(t.Context(), &core.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "a"}}, metav1.CreateOptions{})
	must(t, err)
	post := func(path, object string) error {
		return admin.RESTClient().Post().AbsPath(path).SetHeader("Content-Type", "application/json").Body([]byte(object)).Do(t.Context()).Error()
	}
	must(t, post("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", `{"metadata": {"name": "jobs.example.com"}, "spec": {
		"group": "example.com", "scope": "Cluster", "names": {"plural": "jobs", "kind": "Job"},
		"versions": [{"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object"}}}]}}`))
	eventually(t, patience, "the custom resource to be served", func() bool {
		groups, _ := plane.get(0, "/apis")
		return strings.Contains(string(groups), "example.com/v1") && plane.probe(0, "/apis/example.com/v1") == nil &&
			post("/apis/example.com/v1/jobs", `{"apiVersion": "example.com/v1", "kind": "Job", "metadata": {"name": "a"}}`) == nil
	})

	kubeconfig := plane.kubeconfigFlag("operator", "system:masters")
	configMaps, cronJobs := "--override=/registry/configmaps/="+other, "--override=/registry/cronjobs/="+empty
	for reason, flags := range map[string][]string{
		"add --kubeconfig": {configMaps, cronJobs},
		"403 Forbidden":    {plane.kubeconfigFlag("stranger"), configMaps, cronJobs},
		"does not keep /registry/configmaps/, /registry/cronjobs/ in": {kubeconfig},
		"does not keep /registry/cronjobs/ in":                        {kubeconfig, configMaps},
		"does not keep /registry/example.com/jobs/ in":                {kubeconfig, configMaps, cronJobs, "--override=/registry/example.com/jobs/=" + other},
	} {
		out, err := moveCommand(store, append([]string{"import", "--from", main}, flags...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), reason) {
			t.Fatalf("with %q, the import gave %v\n%s", flags, err, out)
		}
	}
	out, err := moveCommand(store, "import", "--from", main, kubeconfig, configMaps, cronJobs).CombinedOutput()
	if err != nil {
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
		cmd := moveCommand(store, append(args, "--cut-over")...)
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
	move("import", "--from", before, plane.kubeconfigFlag("operator", "system:masters"))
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
