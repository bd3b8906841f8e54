package operate

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/trust"
)

// planWithTLS plans a, b and c, and issues their certificates.
func planWithTLS(t *testing.T) gate {
	f := &fleet{harness.New(t, harness.Options{Config: small}), t, map[string]*harness.Process{}}
	g := gate{fleet: f, certs: filepath.Join(filepath.Dir(f.ConfigFile), "certs")}
	write(t, f.ConfigFile, fmt.Sprintf("port: %d\nshards: [default]\ntls: {dir: certs}\nmachines:\n%s", f.Port, machine("a")+machine("b")+machine("c")))
	g.prepare()
	return g
}

// prepare adds machines to the file, and issues the certificates that are missing.
func (g gate) prepare(added ...string) {
	for _, name := range added {
		g.edit("\nmachines:\n", "\nmachines:\n"+machine(name))
	}
	run(g.t, g.Cluster, "plan", g.ConfigFile)
	run(g.t, g.Cluster, "certs", "--config", g.ConfigFile, "--out", g.certs)
}

// foundWithSpare founds a, b and c, and starts d beside them.
func (g gate) foundWithSpare() {
	for _, name := range []string{"a", "b", "c"} {
		g.start(name, "--init")
	}
	g.waitWhole()
	g.prepare("d")
	g.start("d")
}

func (g gate) waitWhole() {
	g.t.Helper()
	g.waitUntil("the cluster", func() bool { return g.statusOn("b").Ready() })
}

// everywhere waits until a certificate is let in, or is not, on all ports of the machines other than a.
func (g gate) everywhere(config *tls.Config, want bool) {
	g.t.Helper()
	cluster, err := topology.Load(g.ConfigFile)
	check(g.t, err)
	g.waitUntil(fmt.Sprint("all ports to say ", want), func() bool { return letsIn(cluster, config, want) })
}

func TestARemovedMachineIsShutOut(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	g.foundWithSpare()
	f, old := g.fleet, credentials(t, g.certs, "peer-a")

	f.stop("a")
	run(t, f.Cluster, g.asOperator("replace-machine", "a", "d", "--force")...)
	g.everywhere(old, false)
	f.wipe("c") // a new directory hears of it too
	f.start("c")
	g.waitWhole()
	g.everywhere(old, false)

	own := filepath.Join(f.Dir, "a", "cluster.yaml")
	admin, err := adminapi.OpenFile(own, filepath.Join(g.certs, "admin-operator.crt"), filepath.Join(g.certs, "admin-operator.key"))
	check(t, err)
	defer admin.Close()
	f.start("a", "--config", own)
	f.waitUntil("a to learn that it was dropped", func() bool {
		var view adminapi.View
		return admin.Get(t.Context(), admin.Cluster.Machine("a").AdminAddress, "/catalog", &view) == nil && strings.Contains(view.Waits, "has no machine a")
	})

	f.wipe("a")
	g.prepare("a")
	f.start("a")
	g.apply()
	g.everywhere(old, true)

	// A connection that is open does not outlast the machine.
	cluster, err := topology.Load(f.ConfigFile)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	watch, err := pb.NewWatchClient(f.Dial(old, cluster.Routers[0].Ports[0].Address).ActiveConnection()).Watch(ctx, grpc.WaitForReady(true))
	check(t, err)
	run(t, f.Cluster, g.asOperator("replace-machine", "a", "d")...)
	if _, err := watch.Recv(); err == nil || ctx.Err() != nil {
		t.Errorf("its watch gave %v", err)
	}
}

// The router reads from the replica beside it, which has no supervisor to bring it the file.
func TestAReplacedMachinesRouterEndsThoughItsCertificateIsShutOut(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	g.foundWithSpare()
	router := g.file().Routers[0]
	name := router.Machine.Name
	client := g.Dial(credentials(t, g.certs, "admin-operator"), router.Ports[0].Address)
	processes := harness.Processes(g.statusOn(name))
	g.stop(name)
	orphans := map[string]*harness.Process{}
	for _, p := range processes {
		if p.Machine == name {
			orphans[p.ID] = g.Spawn(p.Argv...)
		}
	}
	put(t, client, "/secret/a", "secret")
	run(t, g.Cluster, g.asOperator("replace-machine", name, "d", "--force")...)
	write(t, g.ConfigFile, read(t, g.ConfigFile)+hiding)
	g.apply()
	check(t, checkHidden(t, client))
	for _, r := range g.file().Routers {
		expectDenied(t, g.Dial(credentials(t, g.certs, "admin-operator"), r.Ports[0].Address), "/secret/a", true)
	}
	g.expectDropped(orphans[router.ID], router)
}

func TestAReplaceShutsOutNoCertificateThatMachinesShare(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	planned := read(t, g.ConfigFile)
	g.prepare("shared")
	write(t, g.ConfigFile, planned)
	for _, name := range []string{"a", "b", "c", "d"} {
		for _, kind := range []string{".crt", ".key"} {
			write(t, filepath.Join(g.certs, "peer-"+name+kind), read(t, filepath.Join(g.certs, "peer-shared"+kind)))
		}
	}
	g.foundWithSpare()
	g.awaitCertificatesRecorded()
	g.stop("a")
	refused(t, g.Cluster, `also has a certificate named "shared": replace the authority`, g.asOperator("replace-machine", "a", "d", "--force")...)
	g.stop("b") // so that every connection to it is new
	g.start("b")
	g.waitWhole()
	g.everywhere(credentials(t, g.certs, "peer-shared"), true)
}

// awaitCertificatesRecorded waits until the catalog has the names in those of a, b and c.
func (g gate) awaitCertificatesRecorded() {
	admin, err := adminapi.OpenFile(g.ConfigFile, filepath.Join(g.certs, "admin-operator.crt"), filepath.Join(g.certs, "admin-operator.key"))
	check(g.t, err)
	defer admin.Close()
	g.waitUntil("the certificates' names", func() bool { return len(admin.Catalog().Latest(g.t.Context()).State.Certificates) == 3 })
}

func TestARemovedMachineIsShutOutWhateverItsCertificateIsNamed(t *testing.T) {
	t.Parallel()
	for how, names := range map[string]struct{ format, pattern string }{"as the machine": {"%s", "?"}, "otherwise": {"Store %s", "Store *"}} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			g := planWithTLS(t)
			g.edit("{dir: certs}", fmt.Sprintf("{dir: certs, peers: [%q]}", names.pattern))
			authority, _, err := trust.OpenAuthority(g.certs)
			check(t, err)
			issued, err := authority.Holders()
			check(t, err)
			hosts := []string{"d"}
			for _, holder := range issued {
				hosts = append(hosts, holder.Hosts...)
			}
			for _, name := range []string{"a", "b", "c", "d"} { // with no organizational unit
				files := trust.Files(g.certs, trust.Peer, name)
				subject := pkix.Name{CommonName: fmt.Sprintf(names.format, name)}
				// `keyspace certs` would replace one that lacked any of these hosts.
				check(t, authority.Sign(files.Cert, files.Key, subject, hosts, x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth))
			}
			g.foundWithSpare()
			if how == "otherwise" {
				g.awaitCertificatesRecorded()
			}
			g.stopEach([]string{"a", "b", "c"}) // so that no supervisor that runs has heard from a
			g.startEach([]string{"b", "c"})
			run(t, g.Cluster, g.asOperator("replace-machine", "a", "d", "--force")...)
			g.waitWhole()
			dropped := credentials(t, g.certs, "peer-a")
			if subject := dropped.Certificates[0].Leaf.Subject; subject.String() != "CN="+fmt.Sprintf(names.format, "a") {
				t.Fatal("the certificate has been replaced with one of", subject)
			}
			g.everywhere(dropped, false)
			g.everywhere(credentials(t, g.certs, "peer-d"), true)
		})
	}
}

// Nothing tells a new box at an old address from a machine that has only been renamed, but for the certificate that it presents.
func TestAMachineWhoseAddressAnotherTakesIsShutOut(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	for _, name := range []string{"a", "b", "c"} {
		g.start(name, "--init")
	}
	g.waitWhole()
	old := credentials(t, g.certs, "peer-a")
	g.wipe("a")
	write(t, g.ConfigFile, strings.NewReplacer("name: a,", "name: d,", ": a:", ": d:", "host/a", "host/d").Replace(read(t, g.ConfigFile)))
	g.prepare()
	g.start("d")
	g.awaitCertificatesRecorded()
	g.apply()
	g.waitWhole()
	g.everywhere(old, false)
	g.everywhere(credentials(t, g.certs, "peer-d"), true)
}

func TestARemovedNameStaysOutThroughARestoreUntilAMemberTakesIt(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	g.foundWithSpare()
	old, stores := credentials(t, g.certs, "peer-a"), []string{"b", "c", "d"}
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	run(t, g.Cluster, "backup", before, "--dir", filepath.Join(g.Dir, "b"))
	g.stop("a")
	run(t, g.Cluster, g.asOperator("replace-machine", "a", "d", "--force")...)
	run(t, g.Cluster, g.asOperator("backup", after)...)
	for _, backup := range []string{before, after} {
		g.wipe(stores...)
		for _, name := range stores {
			g.start(name, "--restore", backup)
		}
		g.waitWhole()
		g.everywhere(old, false)
	}

	g.stop("d")
	g.replace(`\bd\b`, "a")
	check(t, os.RemoveAll(filepath.Join(g.Dir, "a")))
	check(t, os.Rename(filepath.Join(g.Dir, "d"), filepath.Join(g.Dir, "a")))
	g.start("a")
	g.apply()
	g.everywhere(old, true)
	g.waitWhole()
}

func TestAMachineThatCameAndWentAfterABackupStaysOut(t *testing.T) {
	t.Parallel()
	g := restoreAfterDCameAndWent(t, false)
	g.everywhere(credentials(t, g.certs, "peer-d"), false)
}

func TestAMachineThatCameAndWentStaysOutOfARestoreWithAMachinesFile(t *testing.T) {
	t.Parallel()
	g := restoreAfterDCameAndWent(t, true)
	g.everywhere(credentials(t, g.certs, "peer-d"), false)
}

// restoreAfterDCameAndWent restores a backup from before d joined, with the operator's file or that in a machine's directory.
func restoreAfterDCameAndWent(t *testing.T, withMachinesFile bool) gate {
	g := planWithTLS(t)
	g.foundWithSpare()
	saved, stores := filepath.Join(t.TempDir(), "backup"), []string{"b", "c", "e"}
	run(t, g.Cluster, "backup", saved, "--dir", filepath.Join(g.Dir, "b"))
	g.stop("a")
	run(t, g.Cluster, g.asOperator("replace-machine", "a", "d", "--force")...)
	g.prepare("e")
	g.start("e")
	g.waitUntil("e to answer", func() bool {
		_, err := g.Run(g.asOperator("replace-machine", "d", "e", "--force", "--dry-run")...)
		return err == nil
	})
	run(t, g.Cluster, g.asOperator("replace-machine", "d", "e", "--force")...)
	g.stop("d")
	given := read(t, filepath.Join(g.Dir, "b", "cluster.yaml"))
	if withMachinesFile {
		write(t, g.ConfigFile, given)
	}
	if !strings.Contains(given, "removed:\n  - a\n  - d\n") {
		t.Error("a machine's file does not name those that have left:\n", given)
	}
	g.wipe(stores...)
	for _, name := range stores {
		g.start(name, "--restore", saved)
	}
	g.waitWhole()
	g.everywhere(credentials(t, g.certs, "peer-e"), true)
	return g
}

// letsIn reports whether every port of the machines other than a gives the verdict that is wanted.
func letsIn(cluster *topology.Cluster, config *tls.Config, want bool) bool {
	same, status := true, map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[want]
	for _, m := range cluster.Machines {
		same = same && (m.Name == "a" || get(config, m.AdminAddress, "/rules") == status)
	}
	for _, p := range cluster.Processes() {
		same = same && get(config, p.AdminAddress, "/process") == status
	}
	for _, r := range cluster.Default().Replicas {
		same = same && linksTo(cluster, r, config, want)
	}
	for _, r := range cluster.Routers {
		same = same && accepts(config, r.Ports[0].Address) == want
	}
	return same
}

// linksTo reports whether a replica gives the verdict that is wanted for every purpose. It hears a removed machine's Hello before it refuses.
func linksTo(cluster *topology.Cluster, r *topology.Replica, config *tls.Config, want bool) bool {
	peer := r.Shard.Replicas[(slices.Index(r.Shard.Replicas, r)+1)%len(r.Shard.Replicas)]
	for purpose := link.Writes; purpose <= link.Snapshots; purpose++ {
		if want && purpose >= link.Raft {
			break // it would be taken for that peer
		}
		hello := link.Hello{Cluster: cluster.ID, Shard: r.Shard.Name, To: r.RaftID, From: peer.RaftID, FromAddress: peer.Address, Purpose: purpose}
		ctx, cancel := context.WithTimeout(context.Background(), harness.Patience)
		conn, err := link.Dial(ctx, r.Address, config, hello)
		if cancel(); err == nil {
			conn.Close()
		}
		if want != (err == nil) || !want && !strings.Contains(err.Error(), "has been removed") {
			return false
		}
	}
	return true
}
