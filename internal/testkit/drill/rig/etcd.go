package rig

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/wire/trust"
)

// etcdClusters names the etcd clusters. One that has a shard's name holds that shard's resource, and the first holds the rest.
func (r *rig) etcdClusters() []string {
	if r.Split {
		return []string{"main", plan.Events.Shard(), plan.Leases.Shard()}
	}
	return []string{"etcd"}
}

// etcdClientPort returns a cluster's port for clients. The next is for peers.
func etcdClientPort(cluster int) int { return etcdPort + 2*cluster }

func (r *rig) etcdEndpoints(resource plan.Resource) (endpoints []string) {
	for _, m := range r.stores {
		endpoints = append(endpoints, m.address(etcdClientPort(max(0, slices.Index(r.etcdClusters(), resource.Shard())))))
	}
	return endpoints
}

func (r *rig) startEtcd(ctx context.Context) error {
	for cluster, name := range r.etcdClusters() {
		for _, m := range r.stores {
			if err := r.serve(m, "store", r.Etcd, r.etcdArguments(name, etcdClientPort(cluster), m)...); err != nil {
				return err
			}
		}
	}
	return r.await(ctx, func() (err error) {
		for cluster := range r.etcdClusters() {
			for _, m := range r.stores {
				_, failed := r.get(ctx, m, m.address(etcdClientPort(cluster)), "/readyz")
				err = errors.Join(err, failed)
			}
		}
		return err
	})
}

// etcdArguments leaves a member its default settings, but for the largest quota that etcd recommends.
func (r *rig) etcdArguments(cluster string, port int, m *machine) []string {
	var members []string
	for _, member := range r.stores {
		members = append(members, cluster+"-"+member.name+"="+r.url(member.address(port+1)))
	}
	clients, peer := r.url(m.address(port)), r.url(m.address(port+1))
	args := []string{
		"--name", cluster + "-" + m.name, "--data-dir", filepath.Join(r.dir, m.name, cluster), "--log-level", "error",
		"--quota-backend-bytes", fmt.Sprint(8 << 30), "--initial-cluster", strings.Join(members, ","),
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--listen-client-urls", clients, "--advertise-client-urls", clients,
	}
	if r.Plaintext {
		return args
	}
	files := trust.Files(r.certificates.Dir, trust.Peer, m.name)
	for _, side := range []string{"--", "--peer-"} {
		args = append(args, side+"client-cert-auth", side+"trusted-ca-file", files.CA, side+"cert-file", files.Cert, side+"key-file", files.Key)
	}
	return args
}
