package operate

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// credentials is what any TLS client would make of the files: it checks the server's name too.
func credentials(t *testing.T, dir, name string, authorities ...string) *tls.Config {
	t.Helper()
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key"))
	check(t, err)
	roots := x509.NewCertPool()
	for _, dir := range append(authorities, dir) {
		roots.AppendCertsFromPEM([]byte(read(t, filepath.Join(dir, "ca.crt"))))
	}
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots}
}

func startTLS(t *testing.T) (c *harness.Cluster, certs string) {
	c = harness.New(t, harness.Options{Config: small + "tls: {dir: certs}\n"})
	certs = filepath.Join(filepath.Dir(c.ConfigFile), "certs")
	refused(t, c, "certs/ca.crt", c.UpArgs()...)
	run(t, c, "certs", "--config", c.ConfigFile, "--out", certs)
	c.Up()
	return c, certs
}

// get returns an admin path's HTTP status, or 0 if the connection was refused.
func get(config *tls.Config, address, path string) int {
	transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport}).Get("https://" + address + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// accepts reports whether a port lets a client past the handshake. TLS 1.2 has
// the server's verdict inside the handshake, where 1.3 sends it later.
func accepts(config *tls.Config, address string) bool {
	config = config.Clone()
	config.MaxVersion = tls.VersionTLS12
	conn, err := tls.Dial("tcp", address, config)
	return err == nil && conn.Close() == nil
}

func TestEachCertificateOpensOnlyItsOwnDoors(t *testing.T) {
	c, certs := startTLS(t)
	cluster, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	replica, endpoint := cluster.Replica("leases-1"), c.Endpoints("")[0]
	type doors struct {
		etcd, link      bool
		metrics, status int
	}
	for name, want := range map[string]doors{
		"client-kube-apiserver": {true, false, 0, 0},
		"monitor-prometheus":    {false, false, 200, 403},
		"admin-operator":        {true, false, 200, 200},
		"peer-local":            {true, true, 200, 200},
	} {
		config := credentials(t, certs, name)
		for _, admin := range []string{replica.AdminAddress, cluster.Routers[0].AdminAddress} {
			got := doors{accepts(config, endpoint), accepts(config, replica.Address), get(config, admin, "/metrics"), get(config, admin, "/status")}
			if got != want {
				t.Errorf("%s: got %+v, want %+v", name, got, want)
			}
		}
	}
	config := credentials(t, certs, "client-kube-apiserver")
	put(t, c.Dial(config, endpoint), "/registry/leases/a", "1")
	expect(t, c.Dial(config, c.Endpoints("leases")...), "/registry/leases/a", "1")

	for name, config := range map[string]*tls.Config{"plaintext": nil, "no certificate": {RootCAs: config.RootCAs}} {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		if _, err := c.Dial(config, endpoint).Get(ctx, "/registry/leases/a"); err == nil {
			t.Errorf("a client with %s was served", name)
		}
		cancel()
	}
	remote := func(name string) []string {
		stem := filepath.Join(certs, name)
		return []string{"status", "--config", cluster.Path, "--cert", stem + ".crt", "--key", stem + ".key"}
	}
	refused(t, c, "needs an administrator's", remote("client-kube-apiserver")...)
	for ctx := patient(t); !strings.Contains(run(t, c, remote("admin-operator")...), "healthy"); {
		check(t, ctx.Err())
	}
}

func TestAuthorityRotatesUnderWrites(t *testing.T) {
	c, live := startTLS(t)
	next := filepath.Join(t.TempDir(), "next")
	run(t, c, "certs", "--out", next)
	oldClient, newClient := credentials(t, live, "client-kube-apiserver", next), credentials(t, next, "client-kube-apiserver", live)
	before, endpoint := c.Status(), c.Endpoints("")[0]

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	// The writer keeps the connection that its old certificate opened for as long as the router lets it.
	var certificate atomic.Pointer[tls.Certificate]
	certificate.Store(&oldClient.Certificates[0])
	writer := c.Dial(&tls.Config{
		RootCAs:              oldClient.RootCAs,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate.Load(), nil },
	}, c.Endpoints("leases")...)
	const writers = 16 // so that some write is always in flight
	failure := make(chan error, writers)
	for range writers {
		go func() {
			var err error
			for ; ctx.Err() == nil && err == nil; time.Sleep(5 * time.Millisecond) {
				_, err = writer.Put(t.Context(), "/registry/leases/a", "1")
			}
			failure <- err
		}()
	}
	oldWatch, err := pb.NewWatchClient(c.Dial(oldClient, endpoint).ActiveConnection()).Watch(patient(t), grpc.WaitForReady(true))
	check(t, err)

	// step replaces a file, and waits until every process has said what it thinks of it.
	step := func(name, text, words string) {
		t.Helper()
		seen := map[string]int{}
		for _, p := range harness.Processes(before) {
			seen[p.ID] = len(c.Log(p.ID))
		}
		write(t, filepath.Join(live, name), text)
		for id, offset := range seen {
			for ctx := patient(t); !strings.Contains(c.Log(id)[offset:], words); time.Sleep(50 * time.Millisecond) {
				check(t, ctx.Err())
			}
		}
	}
	fromNext := func(name string) string { return read(t, filepath.Join(next, name)) }
	if accepts(newClient, endpoint) {
		t.Error("the new authority is trusted too soon")
	}
	step("ca.crt", read(t, filepath.Join(live, "ca.crt"))+fromNext("ca.crt"), "TLS files loaded")
	step("peer-local.crt", fromNext("peer-local.crt"), "the last good ones stay in use")
	if !accepts(oldClient, endpoint) || !accepts(newClient, endpoint) {
		t.Error("a mismatched pair, with both authorities trusted, shut a client out")
	}
	certificate.Store(&newClient.Certificates[0])
	step("peer-local.key", fromNext("peer-local.key"), "TLS files loaded")
	step("ca.crt", fromNext("ca.crt"), "TLS files loaded")
	if accepts(oldClient, endpoint) {
		t.Error("the old authority is still trusted")
	}
	if _, err := oldWatch.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("a watch with the old authority's certificate ended with %v", err)
	}
	for _, p := range harness.Processes(c.WaitFor("the cluster to be ready", adminapi.Status.Ready)) {
		if p.PID != harness.Find(before, p.ID).PID {
			t.Errorf("%s restarted", p.ID)
		}
	}
	stop()
	for range writers {
		check(t, <-failure)
	}

	c.Kill(c.Leader("leases")) // its peers and the routers must connect anew
	c.WaitReady()
	put(t, c.Dial(credentials(t, next, "client-kube-apiserver"), endpoint), "/registry/leases/a", "2")
}

func TestARestoreKeepsTheBackupsProtection(t *testing.T) {
	t.Parallel()
	const layout, rules = "shards: [{name: default, replicas: 1}]\n", "admission: {rules: [{prefix: /hidden/, deny: true}]}\n"
	strict := strings.Replace(rules, "]", ", {identity: mallory, deny: true}]", 1)
	c := harness.New(t, harness.Options{Config: layout + strict + "tls: {dir: certs}\n"})
	certs, backup := filepath.Join(filepath.Dir(c.ConfigFile), "certs"), filepath.Join(t.TempDir(), "backup")
	run(t, c, "certs", "--config", c.ConfigFile, "--out", certs)
	c.Up()
	client := credentials(t, certs, "client-kube-apiserver")
	put(t, c.Dial(client, c.Endpoints("")...), "/registry/secrets/shop/s", "secret")
	run(t, c, "backup", backup, "--dir", c.Dir)
	c.Stop()

	restored := harness.New(t, harness.Options{Config: layout + rules, Args: []string{"--restore", backup}})
	refused(t, c, "required TLS", "up", "--dir", restored.Dir, "--port", "0", "--restore", backup)
	refused(t, c, "required TLS", restored.UpArgs()...)
	write(t, restored.ConfigFile, layout+"tls: {dir: "+certs+"}\n")
	refused(t, c, "this one would allow it", restored.UpArgs()...)
	write(t, restored.ConfigFile, layout+"admission: {rules: [{deny: true}]}\ntls: {dir: "+certs+"}\n")
	refused(t, c, `denied the admin ports for "mallory"`, restored.UpArgs()...)

	restored.ConfigFile = filepath.Join(backup, "cluster.yaml")
	restored.Up()
	expect(t, restored.Dial(client, restored.Endpoints("")...), "/registry/secrets/shop/s", "secret")
}
