package operate

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

func TestAReplacedMachinesKeyOpensNoRouterThatLacksItsSupervisor(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	g := gate{fleet: f, certs: filepath.Join(filepath.Dir(f.ConfigFile), "certs")}
	f.edit(small, "shards: [default]\ntls: {dir: certs}\nlanes: [{name: main, unified: true, machines: [edge]}]\n")
	write(t, f.ConfigFile, read(t, f.ConfigFile)+"  - {name: edge, address: 127.0.0.1, runs: routers}\n")
	g.prepare()
	g.start("edge", "--init")
	g.foundWithSpare()
	router := g.file().Routers[0]
	old, port := credentials(t, g.certs, "peer-a"), router.Ports[0].Address
	if code := get(old, port, "/version"); code != http.StatusOK {
		t.Fatal("a member's key got", code)
	}
	resume := g.pauseSupervisors(router.Machine.Name)
	refused(t, g.Cluster, router.Machine.Name+" may still let in the certificate", g.asOperator("replace-machine", "a", "d")...)
	g.waitUntil("the router to refuse the key", func() bool { return get(old, port, "/version") == 0 })
	if code := get(credentials(t, g.certs, "admin-operator"), port, "/version"); code != http.StatusOK {
		t.Fatal("an administrator got", code)
	}
	refused(t, g.Cluster, "may still let in the certificate", g.asOperator("apply")...)
	resume()
	g.apply()
}

func TestARuleThatDeniesAnAdministratorEverythingShutsItOut(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "tls: {dir: certs}\n"+noRules)
	run(t, g.Cluster, "certs", "--config", g.ConfigFile, "--out", g.certs, "--admin", "bob")
	bob, file := credentials(t, g.certs, "admin-bob"), g.file()
	expectLetIn := func(want bool) {
		t.Helper()
		for address, path := range map[string]string{
			file.Machine("a").AdminAddress: "/catalog", file.Routers[0].AdminAddress: "/status", file.Default().Replicas[0].AdminAddress: "/status",
		} {
			if code := get(bob, address, path); (code == http.StatusOK) != want {
				t.Errorf("%s%s gave %d", address, path, code)
			}
		}
	}
	expectLetIn(true)
	g.edit("rules: []", "rules: [{identity: operator, deny: true}]")
	refused(t, g.Cluster, "this command's own certificate", g.asOperator("apply")...)
	g.edit("identity: operator", "identity: bob")
	g.apply()
	expectLetIn(false)
	g.stop("a")
	g.open()
	expectLetIn(false)
	g.edit("identity: bob", "identity: bob, verbs: [put]")
	g.apply()
	expectLetIn(true)
}

func TestShuttingAMonitorOutGivesItNoClientsRights(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "tls: {dir: certs}\n"+noRules)
	monitor, router := credentials(t, g.certs, "monitor-prometheus"), g.file().Routers[0]
	if code := get(monitor, router.AdminAddress, "/metrics"); code != http.StatusOK {
		t.Fatal("a monitor got", code)
	}
	g.edit("rules: []", "rules: [{identity: prometheus, deny: true}]")
	g.apply()
	for _, address := range []string{router.AdminAddress, router.Ports[0].Address} {
		if code := get(monitor, address, "/metrics"); code != 0 {
			t.Errorf("%s let it in, and gave %d", address, code)
		}
	}
}

func TestASilentConnectionEndsWithItsAuthority(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "tls: {dir: certs}\n")
	other, authorities, file := t.TempDir(), filepath.Join(g.certs, "ca.crt"), g.file()
	run(t, g.Cluster, "certs", "--config", g.ConfigFile, "--out", other)
	own, config := read(t, authorities), credentials(t, other, "admin-operator")
	config.RootCAs = credentials(t, g.certs, "admin-operator").RootCAs
	for _, address := range []string{file.Default().Replicas[0].AdminAddress, file.Routers[0].Ports[0].Address} {
		write(t, authorities, own+read(t, filepath.Join(other, "ca.crt")))
		g.waitUntil("the other authority to count", func() bool { return get(config, address, "/metrics") == http.StatusOK })
		silent, err := tls.Dial("tcp", address, config)
		check(t, err)
		defer silent.Close()
		get(config, address, "/metrics") // by which time the server has ended that handshake too
		write(t, authorities, own)
		g.waitUntil("new connections to be refused", func() bool { return get(config, address, "/metrics") == 0 })
		check(t, silent.SetDeadline(time.Now().Add(harness.Patience)))
		fmt.Fprint(silent, "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if line, _ := bufio.NewReader(silent).ReadString('\n'); line == "HTTP/1.1 200 OK\r\n" {
			t.Error(address, "served a connection whose authority had gone")
		}
	}
}
