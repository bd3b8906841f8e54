package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
	"example.com/keyspace.git/internal/wire/pause"
)

const startLimit = 30 * time.Second

type settings = map[string]any

// shardSettings returns the standard shards' entries for a cluster file.
func shardSettings(given []string) (shards []settings, err error) {
	for _, r := range plan.Resources() {
		shards = append(shards, settings{"name": r.Shard()})
	}
	for _, text := range given {
		name, setting, _ := strings.Cut(text, ":")
		key, value, _ := strings.Cut(setting, "=")
		var parsed any
		i := slices.IndexFunc(shards, func(s settings) bool { return s["name"] == name })
		if i < 0 || yaml.Unmarshal([]byte(value), &parsed) != nil || parsed == nil {
			return nil, fmt.Errorf("%q is not of the form events:budget=8GiB, for one of the standard shards", text)
		}
		shards[i][key] = parsed
	}
	return shards, nil
}

// hosts returns the machines that Keyspace has processes on.
func (r *rig) hosts() []*machine {
	if r.Layout == Stores {
		return r.stores
	}
	return r.machines()
}

func (r *rig) clusterFile() string { return filepath.Join(r.dir, "cluster.yaml") }

func (r *rig) writeClusterFile() error {
	memory, err := share.MachineMemory()
	if err != nil {
		return err
	}
	s, err := scenario.Named(r.Plan.Scenario)
	if err != nil {
		return err
	}
	file, given := settings{}, r.ShardSettings
	if s.Budget != nil {
		shard, bytes := s.Budget(r.Plan)
		given = append([]string{fmt.Sprintf("%s:budget=%dKiB", shard, bytes>>10)}, given...)
	}
	if file["shards"], err = shardSettings(given); err != nil {
		return err
	}
	if !r.Plaintext {
		file["tls"] = settings{"dir": r.certificates.Dir}
	}
	var machines []settings
	for _, m := range r.hosts() {
		entry := settings{"name": m.name, "address": m.ip, "memory": fmt.Sprintf("%.0fMiB", max(1024, float64(memory>>20)/4*r.size))}
		if r.Layout != Stores {
			if entry["runs"] = "routers"; slices.Contains(r.stores, m) {
				entry["runs"] = "replicas"
			}
		}
		machines = append(machines, entry)
	}
	if file["machines"] = machines; r.Layout != Stores {
		clients := []string{r.clients[0].name, r.clients[1].name}
		leases := settings{"name": "leases", "shards": []string{"leases"}, "machines": []string{r.agents.name}}
		if r.Plan.Calls != plan.WritesOnly && r.Plan.Apiservers > 0 { // they watch the leases through routers of their own machines
			leases["machines"], leases["routers"] = append([]string{r.agents.name}, clients...), 3
		}
		file["lanes"] = []settings{
			leases,
			{"name": "events", "shards": []string{"events"}, "machines": clients, "routers": 2 * r.Routers},
			{"name": "main", "shards": []string{"pods", "nodes", "default"}, "machines": clients, "routers": 2 * r.Routers, "unified": true},
		}
	}
	text, err := yaml.Marshal(file)
	if err != nil {
		return err
	}
	return os.WriteFile(r.clusterFile(), text, 0o600)
}

// startStore uses the store's command line alone, so that it works for other builds too.
func (r *rig) startStore(ctx context.Context) error {
	if err := r.writeClusterFile(); err != nil {
		return err
	}
	if !r.Plaintext {
		if err := r.certificates.Issue(ctx, r.Keyspace, r.clusterFile()); err != nil {
			return err
		}
		r.Plan.TLS = r.certificates.Client()
	}
	if r.Etcd != "" {
		return r.startEtcd(ctx)
	}
	if output, err := exec.CommandContext(ctx, r.Keyspace, "plan", r.clusterFile()).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	for _, m := range r.hosts() {
		if err := r.serve(m, "store", r.Keyspace, "host", "--config", r.clusterFile(), "--dir", filepath.Join(r.dir, m.name), "--machine", m.name, "--init", "--insecure"); err != nil {
			return err
		}
	}
	return r.await(ctx, func() (err error) {
		if r.status, err = r.describe(ctx); err == nil && !ready(r.status) {
			return errors.New("not every process is ready")
		}
		return err
	})
}

// ready reads only what every build's status has.
func ready(status adminapi.Status) bool {
	return !slices.ContainsFunc(status.Routers, func(r adminapi.RouterStatus) bool { return !r.Up }) &&
		!slices.ContainsFunc(status.Shards, func(s adminapi.ShardStatus) bool {
			return !s.Healthy || slices.ContainsFunc(s.Replicas, func(r adminapi.ReplicaStatus) bool { return !r.Voting() })
		})
}

func (r *rig) describe(ctx context.Context) (status adminapi.Status, err error) {
	args := []string{"status", "--config", r.clusterFile(), "--json"}
	if admin := r.certificates.Admin(); !r.Plaintext {
		args = append(args, "--cert", admin.Cert, "--key", admin.Key)
	}
	output, err := exec.CommandContext(ctx, r.Keyspace, args...).Output()
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status, err
}

// await waits for the store to be ready. If it never is, the error has the first store's log.
func (r *rig) await(ctx context.Context, ready func() error) error {
	for began := time.Now(); ; {
		err := ready()
		if err == nil {
			return nil
		}
		if time.Since(began) > startLimit || !pause.For(ctx, 50*time.Millisecond) {
			log, _ := os.ReadFile(r.logPath(r.stores[0], "store")) // it only adds to the error
			return fmt.Errorf("%w; %s said %.1000q", err, r.stores[0].name, log)
		}
	}
}

// Endpoints implements drill.Site.
func (r *rig) Endpoints(number int) map[plan.Resource][]string {
	endpoints, m := map[plan.Resource][]string{}, r.numbered(number)
	for _, resource := range plan.Resources() {
		var all, own []string
		for _, shard := range r.status.Shards {
			if shard.Name == resource.Shard() {
				all = shard.Endpoints
			}
		}
		if r.Etcd != "" {
			all = r.etcdEndpoints(resource)
		}
		for _, address := range all {
			if strings.HasPrefix(address, m.ip+":") {
				own = append(own, address)
			}
		}
		if endpoints[resource] = all; r.Layout == Own && own != nil {
			endpoints[resource] = r.shareOfRouters(own, number)
		}
	}
	return endpoints
}

// shareOfRouters deals a machine's routers among the clients that run there. If there are too few, clients share them.
func (r *rig) shareOfRouters(routers []string, client int) (share []string) {
	if client < 0 {
		return routers
	}
	machines := len(r.clients)
	neighbours := max(1, (r.Plan.Clients+machines-1-client%machines)/machines)
	for i := client / machines % len(routers); i < len(routers); i += neighbours {
		share = append(share, routers[i])
	}
	return share
}
