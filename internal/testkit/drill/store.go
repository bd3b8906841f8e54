package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

const startLimit = time.Minute

// startCluster runs a cluster in a temporary directory, until remove is called.
func startCluster(ctx context.Context, o Options, s scenario.Scenario) (dir string, remove func() error, err error) {
	root, err := os.MkdirTemp("", "keyspace-drill-")
	if err != nil {
		return "", nil, err
	}
	options := host.LocalOptions{Executable: o.Executable, Dir: filepath.Join(root, "cluster"), Config: o.ClusterFile}
	if s.Budget != nil {
		shard, bytes := s.Budget(o.Plan)
		s.Cluster = strings.Replace("shards: [leases, events, pods, nodes, default]", shard, fmt.Sprintf("{name: %s, budget: %dKiB}", shard, bytes>>10), 1)
	}
	certificates, secure := Certificates{filepath.Join(root, "certs")}, o.ClusterFile == "" && !o.Plaintext
	if secure {
		s.Cluster += "\ntls: {dir: certs}"
	}
	if options.Config == "" && s.Cluster != "" {
		options.Config = filepath.Join(root, "cluster.yaml")
		err = os.WriteFile(options.Config, []byte(s.Cluster), 0o600)
	}
	if secure && err == nil {
		o.Plan.TLS, err = certificates.Client(), certificates.Issue(ctx, o.Executable, options.Config)
	}
	fmt.Fprintf(o.Progress, "Starting a cluster in %s.\n", options.Dir)
	var cluster *host.Local
	if err == nil {
		cluster, err = host.StartLocal(ctx, options)
	}
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("start a cluster: %w", err), os.RemoveAll(root))
	}
	remove = func() error {
		cluster.Stop()
		return errors.Join(host.Release(options.Dir), os.RemoveAll(root))
	}
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if _, err := cluster.WaitReady(ctx); err != nil {
		return "", nil, errors.Join(fmt.Errorf("start a cluster: %w", err), remove())
	}
	return options.Dir, remove, nil
}

// refuseKubernetes keeps the drill out of a Kubernetes cluster's own prefix. It would change
// no key there, but an apiserver cannot list a resource while it holds the drill's values.
func refuseKubernetes(ctx context.Context, p *plan.Plan) error {
	env := actor.Env{Plan: p}
	defer env.Close()
	pool, err := env.Pool(ctx, plan.ConfigMaps)
	if err != nil {
		return err
	}
	for _, sign := range []string{p.Root + "/masterleases/", p.Root + "/ranges/"} {
		n, err := pool.Count(ctx, sign)
		if err != nil {
			return err
		}
		if n > 0 {
			return fmt.Errorf("the store holds a Kubernetes cluster (it has keys under %s), whose apiservers would stumble on the "+
				"drill's objects; to flood this store all the same, give the drill a --prefix of its own", sign)
		}
	}
	return nil
}

// purge deletes the keys that the drill wrote.
func purge(ctx context.Context, p *plan.Plan) error {
	env := actor.Env{Plan: p}
	defer env.Close()
	var failures []error
	for _, r := range plan.Resources() {
		pool, err := env.Pool(ctx, r)
		for _, prefix := range p.OwnPrefixes(r) {
			if err == nil {
				err = pool.Purge(ctx, prefix)
			}
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
