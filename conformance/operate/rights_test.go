package operate

import (
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A gate is one machine that has a cluster file of its own. The operator's is its ConfigFile.
type gate struct {
	*fleet
	own, certs string
}

func foundGate(t *testing.T, settings string) gate { return foundGateOf(t, "default", settings) }

func foundGateOf(t *testing.T, shards, settings string) gate {
	return foundGateIn(t, harness.New(t, harness.Options{Config: small}), shards, settings)
}

func foundGateIn(t *testing.T, cluster *harness.Cluster, shards, settings string) gate {
	f := &fleet{cluster, t, map[string]*harness.Process{}}
	folder := filepath.Dir(f.ConfigFile)
	g := gate{f, filepath.Join(folder, "own.yaml"), filepath.Join(folder, "certs")}
	write(t, f.ConfigFile, fmt.Sprintf("port: %d\nshards: [%s]\nwatch_progress_interval: 4s\n%smachines:\n%s", f.Port, shards, settings, machine("a")))
	run(t, f.Cluster, "plan", f.ConfigFile)
	run(t, f.Cluster, "certs", "--config", f.ConfigFile, "--out", g.certs, "--client", "alice")
	write(t, g.own, read(t, f.ConfigFile))
	g.open("--init")
	return g
}

func (g gate) open(more ...string) {
	g.start("a", append(more, "--config", g.own)...)
	g.waitUntil("the machine", func() bool { return g.statusOn("a").Ready() })
}

func (g gate) asOperator(args ...string) []string {
	stem := filepath.Join(g.certs, "admin-operator")
	return append(args, "--config", g.ConfigFile, "--cert", stem+".crt", "--key", stem+".key")
}

func (g gate) apply() { run(g.t, g.Cluster, g.asOperator("apply")...) }

// outdateOwnFile makes a change, so that the machine's own file is of an older generation.
func (g gate) outdateOwnFile() {
	g.edit("4s", "3s")
	g.apply()
}

func (g gate) editOwn(from, to string) {
	write(g.t, g.own, strings.Replace(read(g.t, g.own), from, to, 1))
}

func (g gate) client(config *tls.Config) *clientv3.Client {
	return g.Dial(config, g.statusOn("a").Endpoints[0]) // one router, since they reload at different moments
}

func isDenied(t *testing.T, client *clientv3.Client, key string) bool {
	t.Helper()
	_, err := client.Get(patient(t), key)
	if !errors.Is(err, rpctypes.ErrPermissionDenied) {
		check(t, err)
	}
	return err != nil
}

func expectDenied(t *testing.T, client *clientv3.Client, key string, want bool) {
	t.Helper()
	if isDenied(t, client, key) != want {
		t.Fatalf("%s is denied: %v, want %v", key, !want, want)
	}
}

const noRules, hiding = "admission: {rules: []}\n", "admission: {rules: [{prefix: /secret/, deny: true}]}\n"

func TestARemovedAdministratorIsNone(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "tls: {dir: certs, admins: [alice]}\n")
	g.outdateOwnFile()
	supervisor, alice := g.statusOn("a").Routers[0].Admin, credentials(t, g.certs, "client-alice")
	if code := get(alice, supervisor, "/status"); code != 200 {
		t.Fatalf("an administrator got %d", code)
	}
	g.edit("[alice]", "[]")
	g.editOwn("[alice]", "[]")
	if out, err := g.Run(g.asOperator("apply")...); err == nil || !strings.Contains(out, "restart `keyspace host`") {
		t.Errorf("apply gave %v, though it takes no role away:\n%s", err, out)
	}
	g.stop("a")
	g.open()
	if code := get(alice, supervisor, "/status"); code != 0 {
		t.Fatalf("after a restart, a removed administrator got %d", code)
	}
	g.apply()
}

func TestTLSComesFromTheMachinesOwnFile(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(gate){
		"older": gate.outdateOwnFile,
		"moves replicas": func(g gate) {
			g.editOwn(machine("a"), machine("a")+strings.ReplaceAll(machine("b")+machine("c"), "0.0.1", "0.0.2"))
			write(g.t, g.own, regexp.MustCompile(`(?m)^ +default-[23]: .*\n`).ReplaceAllString(read(g.t, g.own), ""))
			run(g.t, g.Cluster, "plan", g.own)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := foundGate(t, "")
			edit(g)
			g.stop("a")
			write(t, g.own, read(t, g.own)+"tls: {dir: certs}\n")
			g.open()
			if !accepts(credentials(t, g.certs, "client-alice"), strings.TrimPrefix(g.statusOn("a").Endpoints[0], "https://")) {
				t.Error("the machine serves plaintext")
			}
		})
	}
}

func TestADenialComesAndGoesOnlyByApply(t *testing.T) {
	t.Parallel()
	g := foundGate(t, noRules)
	g.stop("a")
	g.editOwn(noRules, hiding)
	g.open()
	client := g.client(nil)
	if log := read(t, filepath.Join(filepath.Dir(g.ConfigFile), "output")); isDenied(t, client, "/secret/a") || !strings.Contains(log, "has a denial that the cluster lacks") {
		t.Fatal("the machine follows its own file, or does not say that it does not:\n", log)
	}
	g.edit(noRules, hiding)
	g.apply()
	expectDenied(t, client, "/secret/a", true)

	g.edit(hiding, noRules)
	g.edit("4s", "2s")
	refused(t, g.Cluster, "runs a rule that denies", "apply", "--config", g.ConfigFile)
	g.edit("2s", "4s")
	g.apply()
	expectDenied(t, client, "/secret/a", false)
	g.stop("a")
	g.open()
	expectDenied(t, client, "/secret/a", false)
}

// denyElsewhere applies a denial from a copy of the file, as another operator would.
func (f *fleet) denyElsewhere() {
	other := filepath.Join(f.t.TempDir(), "other.yaml")
	write(f.t, other, strings.Replace(read(f.t, f.ConfigFile), noRules, "", 1)+hiding)
	run(f.t, f.Cluster, "apply", "--config", other)
}

func TestASplitLiftsNoDenial(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	write(t, f.ConfigFile, strings.Replace(read(t, f.ConfigFile), small, "shards: [default]\nlanes: [{name: main, unified: true, machines: [edge]}]\n", 1)+
		"  - {name: edge, address: 127.0.0.1, runs: routers}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	own := filepath.Join(t.TempDir(), "own.yaml")
	write(t, own, read(t, f.ConfigFile))
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.start("edge", "--init", "--config", own)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	f.denyElsewhere()
	f.change("split", "/registry/sales/", "sales")
	expectDenied(t, client, "/secret/a", true)
}

func TestAnEditBringsBackNoException(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "admission: {rules: [{prefix: /secret/open/}, {prefix: /secret/, deny: true}]}\n")
	client := g.client(nil)
	g.edit("{prefix: /secret/open/}, ", "")
	g.apply()
	g.editOwn("rules: [", "rules: [{prefix: /other/, deny: true}, ")
	g.stop("a")
	g.open()
	expectDenied(t, client, "/secret/open/a", true)
}

func TestApplyFailsWhileARouterKeepsTheOldRules(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	router := f.file().Routers[0]
	denying := filepath.Join(t.TempDir(), "denying.yaml")
	write(t, denying, read(t, f.ConfigFile)+hiding)
	f.hosts[router.Machine.Name].Signal(syscall.SIGSTOP)
	out, err := f.Run("apply", "--config", denying)
	f.hosts[router.Machine.Name].Signal(syscall.SIGCONT)
	if err == nil || !strings.Contains(out, router.ID+" still allows") {
		t.Fatalf("apply gave %v:\n%s", err, out)
	}
	f.waitUntil("the supervisor to take the rules", func() bool {
		_, err := f.Run("apply", "--config", denying)
		return err == nil
	})
	expectDenied(t, f.Dial(nil, router.Ports[0].Address), "/secret/a", true)
}

func TestARestoreLiftsNoDenial(t *testing.T) {
	t.Parallel()
	g := foundGate(t, noRules)
	g.outdateOwnFile()
	g.denyElsewhere()
	g.edit("generation: 1", "generation: 2")
	client, backup := g.client(nil), filepath.Join(t.TempDir(), "backup")
	g.waitUntil("the denial", func() bool { return isDenied(t, client, "/secret/a") })
	run(t, g.Cluster, "backup", backup, "--config", g.ConfigFile) // a file that lacks the rule
	saved, err := topology.Load(filepath.Join(backup, "cluster.yaml"))
	if check(t, err); len(saved.Admission.Rules) != 1 {
		t.Fatalf("the backup has the rules %v", saved.Admission)
	}

	g.wipe("a")
	const other = "admission: {rules: [{prefix: /other/, deny: true}]}\n"
	g.edit(noRules, other)
	refused(t, g.Cluster, "denied `get` under \"/secret/\"", g.args("a", "--restore", backup)...)
	g.editOwn(noRules, other) // older than the backup, whose layout is taken
	g.open("--restore", backup)
	expectDenied(t, client, "/secret/a", true)
	expectDenied(t, client, "/other/a", true)
}

func TestOnlyAnAdministratorRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "tls: {dir: certs}\n")
	alice, operator := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	raise := func(client *clientv3.Client) error {
		_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(patient(t), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1}, grpc.WaitForReady(true))
		return err
	}
	if err := raise(alice); status.Code(err) != codes.PermissionDenied {
		t.Fatalf("a client's alarm gave %v", err)
	}
	put(t, alice, "/registry/leases/kube-node-lease/a", "1")
	check(t, raise(operator))
}

func TestADeniedClientGetsNoChecksum(t *testing.T) {
	t.Parallel()
	g := foundGate(t, hiding)
	client := g.client(nil)
	if _, err := client.HashKV(patient(t), client.Endpoints()[0], 0); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("HashKV gave %v", err)
	}
}

func TestAWriteReturnsNoValueThatIsDenied(t *testing.T) {
	t.Parallel()
	client := foundGate(t, "admission: {rules: [{prefix: /secret/, verbs: [get, list, watch], deny: true}]}\n").client(nil)
	for _, op := range []clientv3.Op{
		clientv3.OpPut("/secret/a", "", clientv3.WithPrevKV(), clientv3.WithIgnoreValue()),
		clientv3.OpDelete("/secret/a", clientv3.WithPrevKV()),
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete("/", clientv3.WithPrefix(), clientv3.WithPrevKV())}, nil),
	} {
		put(t, client, "/secret/a", "hidden")
		if reply, err := client.Do(patient(t), op); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("got %v, %v", reply, err)
		}
	}
}

func TestADeniedClientKeepsNoKeyAlive(t *testing.T) {
	t.Parallel()
	const here, elsewhere = "/secret/", "/registry/leases/secret/"
	g := foundGateOf(t, "leases, default", "tls: {dir: certs}\nadmission: {rules: [{identity: alice, prefix: "+here+", deny: true}, {identity: alice, prefix: "+elsewhere+", deny: true}]}\n")
	alice, owner := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	leaseOf := func(granter *clientv3.Client, key string) clientv3.LeaseID {
		lease, err := granter.Grant(patient(t), 600)
		check(t, err)
		_, err = owner.Put(patient(t), key, "1", clientv3.WithLease(lease.ID))
		check(t, err)
		return lease.ID
	}
	open := leaseOf(alice, "/registry/leases/open/a")
	var denied clientv3.LeaseID
	for _, key := range []string{"/open/a", here + "a", elsewhere + "a"} { // any of them may get a denied key at any time
		denied = leaseOf(owner, key)
		_, renewed := alice.KeepAliveOnce(patient(t), denied)
		_, revoked := alice.Revoke(patient(t), denied)
		if !errors.Is(renewed, rpctypes.ErrPermissionDenied) || !errors.Is(revoked, rpctypes.ErrPermissionDenied) {
			t.Errorf("for the lease of %s, a keep-alive gave %v and a Revoke %v", key, renewed, revoked)
		}
	}

	stream, err := pb.NewLeaseClient(alice.ActiveConnection()).LeaseKeepAlive(patient(t))
	check(t, err)
	for _, id := range []clientv3.LeaseID{open, denied, open} {
		check(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}))
	}
	for answered := 0; answered < 2; {
		renewed, err := stream.Recv()
		if check(t, err); renewed.ID == int64(open) && renewed.TTL == 600 {
			answered++
		}
	}

	if _, err := alice.KeepAliveOnce(patient(t), 7); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("keeping no lease alive gave %v", err)
	}
}

// Bob may not revoke alice's lease, so he must not be able to have its renewals refused either.
func TestAKeyThatIsDeniedToAGranterEndsNoneOfItsOthers(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "tls: {dir: certs}\nadmission: {rules: [{identity: alice, prefix: /bob/, deny: true}, {identity: bob, prefix: /alice/, deny: true}]}\n")
	run(t, g.Cluster, "certs", "--config", g.ConfigFile, "--out", g.certs, "--client", "bob")
	alice, bob := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "client-bob"))
	lease, err := alice.Grant(patient(t), 600)
	check(t, err)
	for key, client := range map[string]*clientv3.Client{"/alice/lock": alice, "/bob/a": bob} {
		_, err = client.Put(patient(t), key, "1", clientv3.WithLease(lease.ID))
		check(t, err)
	}
	if _, err := bob.Revoke(patient(t), lease.ID); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Fatalf("bob's Revoke gave %v", err)
	}
	_, err = alice.KeepAliveOnce(patient(t), lease.ID)
	check(t, err)
}

func TestADeniedClientsRenewalIsRefusedWhileTheKeysShardIsDown(t *testing.T) {
	t.Parallel()
	const secret = "/registry/leases/secret/"
	g := foundGateOf(t, "{name: leases, replicas: 1}, {name: default, replicas: 1}",
		"tls: {dir: certs}\nadmission: {rules: [{identity: alice, prefix: "+secret+", deny: true}]}\n")
	alice, owner := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	lease, err := owner.Grant(patient(t), 600)
	check(t, err)
	_, err = owner.Put(patient(t), secret+"a", "1", clientv3.WithLease(lease.ID))
	check(t, err)
	pid := harness.Find(g.statusOn("a"), "leases-1").PID
	check(t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { check(t, syscall.Kill(pid, syscall.SIGCONT)) }()
	if _, err := alice.KeepAliveOnce(patient(t), lease.ID); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("the renewal gave %v", err)
	}
}

// These leases are granted past the routers, so that they have no known granter, like imported ones.
func TestARestrictedClientRenewsNobodysLeaseOnlyIfItMayPutItsKeys(t *testing.T) {
	const shards, open, denied = "{name: leases, replicas: 1}, {name: default, replicas: 1}", 1, 2
	t.Parallel()
	g := foundGateOf(t, shards, "tls: {dir: certs}\nadmission: {rules: [{identity: alice, prefix: /registry/leases/2/, deny: true}]}\n")
	alice, owner := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	dir, err := host.OpenDir(filepath.Join(g.Dir, "a"))
	check(t, err)
	home := livecopy.Connect(dir.Cluster, dir.Cluster.Default(), dir.Trust)
	defer home.Client.Close()
	for id, want := range map[int64]error{open: nil, denied: rpctypes.ErrPermissionDenied} {
		_, err := home.Do(patient(t), shardapi.OpLeaseGrant, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, 600), 2, id))
		check(t, err)
		_, err = owner.Put(patient(t), fmt.Sprint("/registry/leases/", id, "/a"), "1", clientv3.WithLease(clientv3.LeaseID(id)))
		check(t, err)
		if _, err := alice.KeepAliveOnce(patient(t), clientv3.LeaseID(id)); !errors.Is(err, want) {
			t.Errorf("renewing lease %d gave %v, want %v", id, err, want)
		}
	}
}
