package kubernetes

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
)

var (
	readsSeed   = flag.Uint64("reads-seed", 1, "TestReads: decides the changes, the requests and the order of the faults")
	readsRounds = flag.Int("reads-rounds", 1, "TestReads: how often each fault comes")
	readsFreeze = flag.Duration("reads-freeze", 4*time.Second, "TestReads: how long apiservers freeze")
)

// auditsSecrets logs some of the reads that a gateway could serve, and leaves others out.
const auditsSecrets = "{apiVersion: audit.k8s.io/v1, kind: Policy, rules: [" +
	"{level: Metadata, verbs: [list, watch], resources: [{resources: [secrets]}, {group: storage.k8s.io, resources: [csidrivers]}]}, {level: None}]}"

// TestReads compares the lists and watches that two gateways answer with those of an apiserver behind them.
//
// Two differences are allowed, since two apiservers differ in the same ways: the version at which a list or
// a watch's initial events are taken, within what the request demands, and when bookmarks come.
func TestReads(t *testing.T) {
	r := startReadsTest(t)
	ctx, stop := context.WithCancel(t.Context())
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	r.startReaders(ctx, &following)

	r.whileChanging(func() {
		r.awaitProgress("the start")
		faults := r.readFaults()
		names := slices.Sorted(maps.Keys(faults))
		random := rand.New(rand.NewPCG(*readsSeed, 0))
		for range *readsRounds {
			for _, i := range random.Perm(len(names)) {
				t.Log(time.Now().Format(time.TimeOnly), names[i])
				faults[names[i]]()
				r.awaitProgress(names[i])
			}
		}
		t.Run("RevokedRights", r.revokedRights)
		r.awaitEveryKindOfAnswer()
	})
	r.awaitLastChanges()
	t.Run("SameAnswersAtRest", r.sameAnswersAtRest)
	stop()
	following.Wait()
	r.checkRecord()
	r.checkAuditLog()
}

type readsTest struct {
	*gatewayPair
	apiservers [2]*os.Process
	callers    map[string]caller
	histories  []*history // one for each query and encoding
	readers    []*reader
	record     readRecord
}

// A caller has one user's connections.
type caller struct{ gateways, apiservers [2]*kubernetes.Clientset }

func startReadsTest(t *testing.T) *readsTest {
	needKubernetes(t)
	_, err := exec.LookPath("kubectl")
	if err != nil {
		t.Skip("skipped: kubectl is not on the PATH")
	}
	t.Parallel()
	harness.Cores(t, 4)
	d := &directTest{gatewayTest: &gatewayTest{store: harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})}}
	r := &readsTest{gatewayPair: &gatewayPair{t: t, directTest: d}, callers: map[string]caller{}}
	r.record.counts = map[form]map[string]int{}
	files := &controlPlane{t: t, dir: t.TempDir()}
	r.record.auditLog = files.write("audit.log", nil)
	d.flags = append(kubeFlags(t, d.store), "--authorization-mode=Node,RBAC", "--disable-admission-plugins=ServiceAccount", "--endpoint-reconciler-type=none",
		"--audit-policy-file="+files.write("audit.yaml", []byte("---\n"+auditsSecrets)), "--audit-log-path="+r.record.auditLog)
	d.plane = startAPIServers(t, d.flags...)
	r.apiservers = [2]*os.Process(d.plane.processes)
	d.admin = d.plane.issue("root", "system:masters")
	d.run(t, "-n kube-system create rolebinding keyspace-gateway --role extension-apiserver-authentication-reader --user keyspace-gateway")
	d.run(t, "-n kube-public create --validate=false -f ../../deploy/gateway-direct-rbac.yaml")
	r.start(0)
	r.start(1)
	for _, node := range []string{nodeA, nodeB, nodeC} {
		r.addCaller(node, rest.Config{TLSClientConfig: d.plane.issue(node, "system:nodes")})
	}
	for _, user := range []string{kubeProxy, agent} {
		r.addCaller(user, rest.Config{TLSClientConfig: d.plane.issue(user)})
	}
	trusting := rest.TLSClientConfig{CAFile: d.admin.CAFile}
	r.addCaller(nodeWithToken, rest.Config{TLSClientConfig: trusting, BearerToken: kubeletToken})
	r.addCaller(anonymous, rest.Config{TLSClientConfig: trusting})
	r.addCaller(root, rest.Config{TLSClientConfig: d.admin})
	r.createNamespacesAndPods()
	return r
}

func (r *readsTest) addCaller(user string, config rest.Config) {
	var c caller
	config.QPS, config.WarningHandler = -1, rest.NoWarnings{}
	for i := range 2 {
		config.Host, config.Dial = r.plane.apiservers[i], nil
		c.apiservers[i] = kubernetes.NewForConfigOrDie(&config)
		config.Host, config.Dial = r.running[i].url, r.dialer(i)
		c.gateways[i] = kubernetes.NewForConfigOrDie(&config)
	}
	r.callers[user] = c
}

// readFaults never kills the first apiserver, whose own watches are the reference.
func (r *readsTest) readFaults() map[string]func() {
	return map[string]func(){
		"a gateway is killed":    func() { r.replace(0, syscall.SIGKILL) },
		"a gateway drains":       func() { r.replace(1, syscall.SIGTERM) },
		"an apiserver freezes":   func() { freeze(*readsFreeze, r.apiservers[0].Pid) },
		"both apiservers freeze": func() { freeze(*readsFreeze, r.apiservers[0].Pid, r.apiservers[1].Pid) },
		"an apiserver is killed": func() {
			killed := time.Now()
			must(r.t, r.apiservers[1].Kill())
			_, err := r.apiservers[1].Wait()
			must(r.t, err)
			r.plane.startAPIServer(1, r.flags)
			r.apiservers[1] = r.plane.processes[len(r.plane.processes)-1]
			eventually(r.t, patience, "the apiserver to be ready", func() bool { return r.plane.probe(1, "/readyz") == nil })
			r.record.restarts = append(r.record.restarts, restart{killed, time.Now()})
		},
	}
}

// awaitProgress waits until every reader has had another answer or event, and the gateways serve reads themselves.
// So the next fault meets served watches.
func (r *readsTest) awaitProgress(after string) {
	lists := r.sumOfGateways("keyspace_gateway_served_lists_total")
	eventually(r.t, patience, "served lists and watches after "+after, func() bool {
		return r.sumOfGateways("keyspace_gateway_served_lists_total") > lists && r.sumOfGateways("keyspace_gateway_served_watches") > len(r.readers)/2
	})
	var before []int64
	for _, reader := range r.readers {
		before = append(before, reader.progress.Load())
	}
	for i, reader := range r.readers {
		eventually(r.t, patience, fmt.Sprintf("%v to go on after %s", reader, after), func() bool { return reader.progress.Load() > before[i] })
	}
}

func (r *readsTest) sumOfGateways(metric string) (sum int) {
	for _, g := range r.running {
		found := regexp.MustCompile(`(?m)^` + metric + ` (\d+)$`).FindStringSubmatch(page(g.metricsURL))
		if found == nil {
			r.t.Fatal("a gateway does not report", metric)
		}
		n, err := strconv.Atoi(found[1])
		must(r.t, err)
		sum += n
	}
	return sum
}

// awaitLastChanges changes every object once more, and waits until every watch that stays open has brought that.
func (r *readsTest) awaitLastChanges() {
	r.rewriteEveryObject()
	for _, h := range r.histories {
		last := h.newestListed(r.t, r.callers[root].apiservers[1]) // which brings its cache up to date too
		eventually(r.t, patience, fmt.Sprintf("the apiserver's watch of %v to reach %d", h, last), func() bool { return h.newest() >= last })
		for _, reader := range r.readers {
			if reader.history == h && reader.stays {
				eventually(r.t, patience, fmt.Sprintf("%v to reach %d", reader, last), func() bool { return reader.version.Load() >= last })
			}
		}
	}
}
