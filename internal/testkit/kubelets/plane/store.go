package plane

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// storeClient is the client for which `keyspace certs` makes a certificate by default.
const storeClient = "kube-apiserver"

// startStore returns the flags by which an apiserver reaches the store.
func (p *Plane) startStore(ctx context.Context) ([]string, error) {
	if p.options.Etcd != "" {
		return p.startSplitEtcd(ctx)
	}
	return p.startKeyspace(ctx)
}

func storeTLSFlags(ca string, client pair) []string {
	return []string{"--etcd-cafile=" + ca, "--etcd-certfile=" + client.cert, "--etcd-keyfile=" + client.key}
}

// KeyspaceDir is the --dir by which commands find the store.
func (p *Plane) KeyspaceDir() string { return p.path("keyspace") }

func (k *Kit) clusterFile() string { return k.path("cluster.yaml") }

func (k *Kit) storeCerts() string { return k.path("certs") }

// prepareKeyspace copies a cluster file, if one is given, and adds TLS.
func (k *Kit) prepareKeyspace(ctx context.Context, program, clusterFile string) (err error) {
	var layout []byte
	if clusterFile != "" {
		if layout, err = os.ReadFile(clusterFile); err != nil {
			return err
		}
	}
	if err := os.WriteFile(k.clusterFile(), append(layout, "\ntls: {dir: certs}\n"...), 0o600); err != nil {
		return err
	}
	_, err = output(ctx, program, "certs", "--config", k.clusterFile(), "--out", k.storeCerts())
	return err
}

// keyspaceFlags returns an apiserver's, given those by which the store's program finds the cluster.
func (k *Kit) keyspaceFlags(ctx context.Context, program string, cluster ...string) ([]string, error) {
	flags, err := output(ctx, append([]string{program, "kube-flags"}, cluster...)...)
	client := trust.Files(k.storeCerts(), trust.Client, storeClient)
	return append(strings.Fields(string(flags)), storeTLSFlags(client.CA, pair{client.Cert, client.Key})...), err
}

// startKeyspace uses the command line alone, so that it works for other builds too.
func (p *Plane) startKeyspace(ctx context.Context) ([]string, error) {
	program := p.options.Keyspace
	if err := p.prepareKeyspace(ctx, program, p.options.ClusterFile); err != nil {
		return nil, err
	}
	if err := p.processes.start(Store, program, "up", "--config", p.clusterFile(), "--dir", p.KeyspaceDir(), "--port", "0"); err != nil {
		return nil, err
	}
	if err := p.processes.await(ctx, Store, p.keyspaceReady); err != nil {
		return nil, err
	}
	return p.keyspaceFlags(ctx, program, "--dir", p.KeyspaceDir())
}

func (p *Plane) keyspaceStatus(ctx context.Context) (status adminapi.Status, err error) {
	text, err := output(ctx, p.options.Keyspace, "status", "--json", "--dir", p.KeyspaceDir())
	if err == nil {
		err = json.Unmarshal(text, &status)
	}
	return status, err
}

func (p *Plane) keyspaceReady(ctx context.Context) error {
	status, err := p.keyspaceStatus(ctx)
	if slices.ContainsFunc(status.Shards, func(s adminapi.ShardStatus) bool { return !s.Healthy }) ||
		slices.ContainsFunc(status.Routers, func(r adminapi.RouterStatus) bool { return !r.Up }) {
		return errors.New("a shard or a router is down")
	}
	return err
}

// startSplitEtcd runs etcd as large operators do: three members each for Events, for Leases and for the rest.
func (p *Plane) startSplitEtcd(ctx context.Context) ([]string, error) {
	authority, err := newAuthority("etcd", p.pair("etcd-ca"))
	if err != nil {
		return nil, err
	}
	files := p.pair("etcd")
	if err := authority.issueFiles(files, holder{name: "etcd", hosts: []string{loopback}}); err != nil {
		return nil, err
	}
	urls := map[string][]string{}
	for _, cluster := range []string{"main", "events", "leases"} {
		if urls[cluster], err = p.startEtcd(ctx, cluster, authority.file, files); err != nil {
			return nil, err
		}
	}
	return append(storeTLSFlags(authority.file, files), "--etcd-servers="+strings.Join(urls["main"], ","),
		"--etcd-servers-overrides=/events#"+strings.Join(urls["events"], ";")+",coordination.k8s.io/leases#"+strings.Join(urls["leases"], ";")), nil
}

// startEtcd runs three members with default settings, but for the largest quota that etcd recommends.
func (p *Plane) startEtcd(ctx context.Context, cluster, ca string, files pair) (urls []string, err error) {
	var members []string
	addresses := p.takeAddresses(3)
	for i, address := range addresses {
		members = append(members, fmt.Sprint(cluster, "-", i+1, "=https://", address.Next()))
	}
	for i, member := range members {
		name, peer, _ := strings.Cut(member, "=")
		url := "https://" + addresses[i].String()
		urls = append(urls, url)
		if err := p.processes.start(Store, p.options.Etcd, "--name", name, "--data-dir", p.path(name), "--log-level", "error",
			"--quota-backend-bytes", fmt.Sprint(8<<30), "--initial-cluster", strings.Join(members, ","),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--listen-client-urls", url, "--advertise-client-urls", url,
			"--client-cert-auth", "--trusted-ca-file", ca, "--cert-file", files.cert, "--key-file", files.key,
			"--peer-client-cert-auth", "--peer-trusted-ca-file", ca, "--peer-cert-file", files.cert, "--peer-key-file", files.key,
		); err != nil {
			return nil, err
		}
	}
	return urls, p.awaitPage(ctx, Store, "/readyz", rest.TLSClientConfig{CAFile: ca, CertFile: files.cert, KeyFile: files.key}, urls...)
}
