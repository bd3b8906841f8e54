package adminapi

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// An Obstacle is why a shard that commits takes no writes. It is a word of the status table.
type Obstacle string

const (
	fenced  Obstacle = "FENCED"
	loading Obstacle = "LOADING"
	full    Obstacle = "FULL"
)

const staleFile = "this cluster file is out of date, since the shard has given keys to another: use cluster.yaml from a machine that is current"

const exported = "`keyspace export` has fenced it, so it takes no write: `keyspace reopen` lifts that"

// judgeAccess says what keeps clients from a shard, as its leader tells.
func (s *ShardStatus) judgeAccess(c *topology.Cluster, shard *topology.Shard) {
	i := slices.IndexFunc(s.Replicas, func(r ReplicaStatus) bool { return r.Role == replica.RoleLeader })
	if i < 0 {
		return
	}
	access, keys := s.Replicas[i].access, c.Ownership(shard)
	fences := access.MoveState.Fences
	switch {
	case access.Owned != nil && !access.Owned.Includes(keys):
		s.Problem = staleFile
	case access.MoveState.Loading && shard.Split != "":
		s.Obstacle, s.Problem = loading, unfinishedSplit(shard)
	case access.MoveState.Loading:
		s.Obstacle, s.Problem = loading, "it serves no client until `keyspace import` has cut over or, if a recovery has undone that, until `keyspace reopen --accept-data-loss`"
	case slices.ContainsFunc(fences, wholeShard):
		s.Obstacle, s.Problem = fenced, exported
	case len(access.MoveState.Advisories.Alarms()) > 0:
		s.Obstacle, s.Problem = fenced, "a client has raised an alarm, so it refuses writes: `etcdctl alarm disarm` on its port lifts that"
	case len(fences) > 0:
		if c.Owner(fences[0].Keys.Start) == shard { // nobody serves them
			s.Obstacle = fenced
		}
		s.Problem = fenceProblem(c, shard, fences[0])
	}
	if access.Full && s.Obstacle == "" {
		s.Obstacle, s.Problem = full, cmp.Or(s.Problem, "it has no room, and refuses every write that adds to it: delete keys, free its disks, or raise its budget")
	}
	s.Healthy = s.Committing && s.Obstacle == ""
}

func wholeShard(f shardapi.Fence) bool { return len(f.Keys.Start)+len(f.Keys.End) == 0 }

// fenceProblem names the split that has put a fence around a part of a shard.
func fenceProblem(c *topology.Cluster, shard *topology.Shard, f shardapi.Fence) string {
	for _, to := range c.Shards {
		if to.From == shard && slices.Contains([]string{string(f.Keys.Start), string(f.Keys.Start) + "/"}, to.Prefixes[0]) {
			return unfinishedSplit(to)
		}
	}
	return fmt.Sprintf("a split that this cluster file lacks has fenced off %q", f.Keys.Start)
}

func unfinishedSplit(to *topology.Shard) string {
	return fmt.Sprintf("a split is unfinished: unless it is still running, run `keyspace split %s %s` again", to.Prefixes[0], to.Name)
}

// routerView is the part of a router's own status that says which shards it knows.
type routerView struct {
	Shards      []struct{ Name string }
	SendsAway   string `json:"sends_away"`
	Lineage     uint64
	Uncertified []string
}

// lacks returns a problem if the router does not know of a shard that has taken keys from one of its ports.
func (v routerView) lacks(c *topology.Cluster, r *topology.Router) string {
	for _, shard := range c.Shards {
		if shard.Split == topology.SplitOff && slices.ContainsFunc(r.Ports, func(p topology.Port) bool { return p.Serves(shard) }) &&
			!slices.Contains(v.Shards, struct{ Name string }{shard.Name}) {
			return fmt.Sprintf("its cluster file lacks the shard %s, so %s refuses it", shard.Name, shard.From.Name)
		}
	}
	return ""
}

// CertificateProblem says why clients would refuse the router, or returns "".
func (r RouterStatus) CertificateProblem() string {
	if len(r.Uncertified) == 0 {
		return ""
	}
	return fmt.Sprintf("clients cannot connect to %s, since the certificate of %s does not list that host: run `keyspace certs`, and copy the new one there", r.Uncertified[0], r.Machine)
}

// UnpackedBytes returns what the shard would use of its budget if no value were packed.
func (s ShardStatus) UnpackedBytes() (sum int64) {
	most := make([]int64, max(s.Stripes, 1))
	for _, r := range s.Replicas {
		stripe := *cmp.Or(r.Stripe, new(0))
		most[stripe] = max(most[stripe], r.access.UnpackedBytes)
	}
	for _, bytes := range most {
		sum += bytes
	}
	return sum
}
