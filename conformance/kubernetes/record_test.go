package kubernetes

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
)

var (
	recordMode    = flag.String("record", "", "TestGatewaysRecord: direct or forward")
	recordSeed    = flag.Uint64("record-seed", 1, "TestGatewaysRecord: decides the requests and the order of the faults")
	recordStripes = flag.Int("record-stripes", 1, "TestGatewaysRecord: the event shard's")
)

// TestGatewaysRecord compares all that nodes sent to two gateways, and got back, with the history of a store that has TLS.
func TestGatewaysRecord(t *testing.T) {
	if needKubernetes(t); *recordMode == "" {
		t.Skip("takes minutes: give -record")
	}
	store, flags := startStoreWithTLS(t, *recordStripes)
	p := &gatewayPair{t: t, directTest: startDirectTestOn(t, store, flags...)}
	p.run(t, "create clusterrole watch-leases --verb watch --resource leases")
	p.run(t, "create clusterrolebinding watch-leases --clusterrole watch-leases --group system:nodes")
	must(t, p.gateway.Kill())
	if *recordMode != "direct" {
		p.plane.gatewayFlags = nil
	}
	p.start(0)
	p.start(1)
	load, faults := startRecordedLoad(p), p.faults()
	names := slices.Sorted(maps.Keys(faults))
	for _, i := range rand.New(rand.NewPCG(*recordSeed, 0)).Perm(len(names)) {
		time.Sleep(3 * time.Second)
		t.Log(time.Now().Format(time.TimeOnly), names[i])
		faults[names[i]]()
		load.awaitRenewals(t)
		p.store.WaitReady()
	}
	must(t, p.plane.processes[1].Kill())
	load.awaitRenewals(t)
	load.finish(t).check(t)
	p.count(0)
	p.count(1)
	if t.Log("the gateways answered", p.direct, "themselves"); (p.direct > 0) != (*recordMode == "direct") {
		t.Error("that does not fit", *recordMode)
	}
}

func startStoreWithTLS(t *testing.T, stripes int) (store *harness.Cluster, apiserverFlags []string) {
	dir, client := t.TempDir(), new(tls.Config)
	store = harness.New(t, harness.Options{TLS: client, Config: fmt.Sprintf("{tls: {dir: %s}, shards: [leases, nodes, {name: events, stripes: %d}]}", dir, stripes)})
	if out, err := store.Run("certs", "--config", store.ConfigFile, "--out", dir); err != nil {
		t.Fatal(out)
	}
	name := filepath.Join(dir, "client-kube-apiserver")
	files := rest.TLSClientConfig{CAFile: filepath.Join(dir, "ca.crt"), CertFile: name + ".crt", KeyFile: name + ".key"}
	made, err := rest.TLSConfigFor(&rest.Config{TLSClientConfig: files})
	must(t, err)
	client.RootCAs, client.GetClientCertificate = made.RootCAs, made.GetClientCertificate
	store.Up()
	return store, []string{"--etcd-cafile=" + files.CAFile, "--etcd-certfile=" + files.CertFile, "--etcd-keyfile=" + files.KeyFile}
}

// A gatewayPair is two gateways, each of which is replaced when it ends.
type gatewayPair struct {
	*directTest
	t      *testing.T
	direct int // answers, by the gateways that have been counted

	mu      sync.Mutex
	running [2]gateway
}

func (p *gatewayPair) start(i int) {
	started := p.plane.startGateway(p.plane.apiservers...)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running[i] = started
}

func (p *gatewayPair) count(i int) {
	p.direct += p.running[i].answered(p.t, "event") + p.running[i].answered(p.t, "lease")
}

func (p *gatewayPair) replace(i int, sig syscall.Signal) {
	p.count(i)
	must(p.t, p.running[i].Signal(sig))
	_, err := p.running[i].Wait()
	must(p.t, err)
	p.start(i)
}

func (p *gatewayPair) dialer(preferred int) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		p.mu.Lock()
		dial := firstThatListens([]gateway{p.running[preferred], p.running[1-preferred]})
		p.mu.Unlock()
		return dial(ctx, network, address)
	}
}

// child returns the process that serves for a gateway.
func (p *gatewayPair) child(i int) int {
	found := regexp.MustCompile(`msg=serving.*pid=(\d+)`).FindAllStringSubmatch(p.running[i].log(p.t), -1)
	pid, err := strconv.Atoi(found[len(found)-1][1])
	must(p.t, err)
	return pid
}

func signalAll(sig syscall.Signal, pids ...int) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, sig) // its supervisor may have ended it
	}
}

func freeze(d time.Duration, pids ...int) {
	signalAll(syscall.SIGSTOP, pids...)
	time.Sleep(d)
	signalAll(syscall.SIGCONT, pids...)
}

// pids returns the processes of the lease and event shards whose names end in a way.
func (p *gatewayPair) pids(ending string) (pids []int) {
	for _, process := range harness.Processes(p.store.WaitReady()) {
		if regexp.MustCompile(`^(leases|events).*` + ending + `$`).MatchString(process.ID) {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

func (p *gatewayPair) leaders() (pids []int) {
	status := p.store.WaitReady()
	for _, r := range slices.Concat(harness.Shard(status, "leases").AllReplicas(), harness.Shard(status, "events").AllReplicas()) {
		if r.Role == "leader" {
			pids = append(pids, r.PID)
		}
	}
	return pids
}

func (p *gatewayPair) faults() map[string]func() {
	return map[string]func(){
		"a gateway is killed":       func() { p.replace(0, syscall.SIGKILL) },
		"a gateway drains":          func() { p.replace(1, syscall.SIGTERM) },
		"a gateway's child freezes": func() { signalAll(syscall.SIGSTOP, p.child(0)) },
		"a gateway freezes":         func() { freeze(7*time.Second, p.running[1].Pid, p.child(1)) },
		"an apiserver freezes":      func() { freeze(6*time.Second, p.plane.processes[0].Pid) },
		"leaders are killed":        func() { signalAll(syscall.SIGKILL, p.leaders()...) },
		"leaders freeze":            func() { freeze(3*time.Second, p.leaders()...) },
		"majorities freeze":         func() { freeze(8*time.Second, p.pids("-[23]")...) },
		"routers stop":              func() { signalAll(syscall.SIGTERM, p.pids("-a")...) },
		"routers freeze":            func() { freeze(3*time.Second, p.pids("-b")...) },
		"all routers are killed":    func() { signalAll(syscall.SIGKILL, p.pids("-[ab]")...) },
		"routers are killed with writes under way": func() {
			routers, replicas := p.pids("-[ab]"), p.pids("-[123]")
			time.AfterFunc(120*time.Millisecond, func() { signalAll(syscall.SIGKILL, routers...) })
			freeze(150*time.Millisecond, replicas...)
		},
	}
}
