package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// certificates are what both stores and their clients use for TLS.
type certificates struct {
	dir    string
	server trust.Config
	client *tls.Config
}

// makeCertificates returns nil if TLS is off.
func makeCertificates(o options) (*certificates, error) {
	if !o.tls {
		return nil, nil
	}
	dir, err := filepath.Abs(filepath.Join(o.dir, "certs"))
	if err != nil {
		return nil, err
	}
	if err := runQuietly(o.keyspace, "certs", "--out", dir, "--client", "compare"); err != nil {
		return nil, err
	}
	files := trust.Files(dir, trust.Client, "compare")
	client, err := transport.TLSInfo{TrustedCAFile: files.CA, CertFile: files.Cert, KeyFile: files.Key}.ClientConfig()
	return &certificates{dir, trust.Files(dir, trust.Peer, topology.Default(o.port).Machines[0].Name), client}, err
}

// A target is one way to reach a store.
type target struct {
	name      string
	endpoints []string
	// nearest returns the endpoints that serve a lone caller fastest.
	nearest func(context.Context) ([]string, error)
}

// A store is a running cluster of either kind.
type store struct {
	options
	certs    *certificates
	children []*exec.Cmd
	pids     []int // of every process that belongs to the store
	targets  []target
	status   adminapi.Status // of Keyspace, once it was ready
}

type starter func(context.Context, *store) error

// launch starts a program on the store's cores.
func (s *store) launch(name string, argv ...string) error {
	log, err := os.Create(filepath.Join(s.dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("taskset", append([]string{"--cpu-list", fmt.Sprintf("0-%d", s.storeCores-1)}, argv...)...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	s.children, s.pids = append(s.children, cmd), append(s.pids, cmd.Process.Pid)
	return nil
}

// stop ends the processes. How they exit says nothing about the figures.
func (s *store) stop() {
	for _, cmd := range s.children {
		_ = cmd.Process.Signal(syscall.SIGINT)
	}
	for _, cmd := range s.children {
		_ = cmd.Wait()
	}
}

// await tries until the store is ready, and shows the first process's log if it never is.
func (s *store) await(ctx context.Context, ready func(context.Context) error) error {
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		err := ready(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		if time.Since(start) > 30*time.Second {
			log, _ := os.ReadFile(s.children[0].Stdout.(*os.File).Name()) // only to explain
			return fmt.Errorf("the store did not start: %w\n%s", err, log[max(0, len(log)-2000):])
		}
	}
}

// cpu returns the processor time that all the store's processes have used.
func (s *store) cpu() (time.Duration, error) {
	var seconds float64
	for _, pid := range s.pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

func (s *store) clientTLS() *tls.Config {
	if s.certs == nil {
		return nil
	}
	return s.certs.client
}

func (s *store) connect(endpoints []string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: s.clientTLS(), Logger: zap.NewNop()})
}

// useRunning is the starter of a store that runs elsewhere.
func useRunning(_ context.Context, s *store) error {
	endpoints := strings.Split(s.endpoints, ",")
	s.targets = []target{{"store", endpoints, func(context.Context) ([]string, error) { return endpoints[:1], nil }}}
	return nil
}

func startEtcd(ctx context.Context, s *store) error {
	scheme, flags := "http://", []string{"--quota-backend-bytes", strconv.Itoa(32 << 30)}
	if s.certs != nil {
		scheme = "https://"
		for _, side := range []string{"--", "--peer-"} {
			flags = append(flags, side+"client-cert-auth", side+"trusted-ca-file", s.certs.server.CA,
				side+"cert-file", s.certs.server.Cert, side+"key-file", s.certs.server.Key)
		}
	}
	const members = 3
	var endpoints, peers, cluster []string
	for i := range members {
		endpoints = append(endpoints, fmt.Sprintf("127.0.0.1:%d", s.port+i))
		peers = append(peers, fmt.Sprintf("%s127.0.0.1:%d", scheme, s.port+members+i))
		cluster = append(cluster, fmt.Sprintf("etcd%d=%s", i, peers[i]))
	}
	for i := range members {
		name := fmt.Sprint("etcd", i)
		if err := s.launch(name, append([]string{
			s.etcd, "--name", name, "--data-dir", filepath.Join(s.dir, name), "--initial-cluster", strings.Join(cluster, ","),
			"--listen-client-urls", scheme + endpoints[i], "--advertise-client-urls", scheme + endpoints[i],
			"--listen-peer-urls", peers[i], "--initial-advertise-peer-urls", peers[i],
		}, flags...)...); err != nil {
			return err
		}
	}
	leader := func(ctx context.Context) ([]string, error) { return findEtcdLeader(ctx, s, endpoints) }
	s.targets = []target{{"etcd", endpoints, leader}}
	return s.await(ctx, func(ctx context.Context) error {
		_, err := leader(ctx)
		return err
	})
}

func findEtcdLeader(ctx context.Context, s *store, endpoints []string) (leader []string, err error) {
	client, err := s.connect(endpoints)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	for _, endpoint := range endpoints {
		status, err := client.Status(ctx, endpoint)
		if err != nil {
			return nil, err
		}
		if status.Leader == status.Header.MemberId {
			leader = []string{endpoint}
		}
	}
	if leader == nil {
		return nil, errors.New("etcd has no leader")
	}
	return leader, nil
}

// lanes is the standard layout, given two routers.
const lanes = `lanes:
  - {name: leases, shards: [leases]}
  - {name: events, shards: [events], routers: %[1]d}
  - {name: main, shards: [pods, nodes, default], unified: true, routers: %[1]d}
`

func startKeyspace(ctx context.Context, s *store) error {
	dir := filepath.Join(s.dir, "keyspace")
	layout, config := fmt.Sprintf(lanes, s.routers), filepath.Join(s.dir, "cluster.yaml")
	if s.stripes > 0 {
		layout += fmt.Sprintf("shards: [leases, {name: events, stripes: %d}, pods, nodes, default]\n", s.stripes)
	}
	if s.certs != nil {
		layout += fmt.Sprintf("tls: {dir: %q}\n", s.certs.dir)
	}
	if err := os.WriteFile(config, []byte(layout), 0o600); err != nil {
		return err
	}
	if err := s.launch("keyspace", s.keyspace, "up", "--no-restart", "--dir", dir, "--port", strconv.Itoa(s.port), "--config", config); err != nil {
		return err
	}
	var status adminapi.Status
	if err := s.await(ctx, func(context.Context) error {
		out, err := exec.Command(s.keyspace, "status", "--dir", dir, "--json").Output()
		if err == nil {
			status = adminapi.Status{} // or a problem that has gone would stay
			err = json.Unmarshal(out, &status)
		}
		if err == nil && !status.Ready() {
			err = errors.New("not every process is ready")
		}
		return err
	}); err != nil {
		return err
	}
	for _, process := range harness.Processes(status) {
		s.pids = append(s.pids, process.PID)
	}
	s.status = status
	routers := func(name string, endpoints []string) target {
		return target{name, endpoints, func(context.Context) ([]string, error) { return endpoints[:1], nil }}
	}
	s.targets = []target{routers("shard", harness.Shard(status, "pods").Endpoints), routers("unified", status.Endpoints)}
	return nil
}
