package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
)

const (
	defaultShard = "default"
	maxReplicas  = 7
)

// standardShards is the default layout. A shard with one of these names takes
// its class from here, and its prefix from standardResources, unless the file gives others.
var standardShards = []shardEntry{
	{Name: "leases", Class: Critical},
	{Name: "events", Class: Bulk},
	{Name: "pods", Class: Normal},
	{Name: "nodes", Class: Normal},
	{Name: defaultShard, Class: Normal},
}

// standardResources has the path segment, under the etcd prefix, of each standard shard's keys.
var standardResources = map[string]string{"leases": "leases", "events": "events", "pods": "pods", "nodes": "minions"}

func shardNamed(name string) func(shardEntry) bool {
	return func(e shardEntry) bool { return e.Name == name }
}

func (e shardEntry) withDefaults(etcdPrefix string) shardEntry {
	if i := slices.IndexFunc(standardShards, shardNamed(e.Name)); i >= 0 {
		e.Class = cmp.Or(e.Class, standardShards[i].Class)
	}
	if resource, ok := standardResources[e.Name]; ok && len(e.Prefixes) == 0 {
		e.Prefixes = []string{etcdPrefix + resource}
	}
	e.Class = cmp.Or(e.Class, Normal)
	e.History = cmp.Or(e.History, cmp.Or(e.Class.Policy(), Normal.Policy()).History) // a class that does not exist is reported later
	e.Prefixes = slices.Clone(e.Prefixes)
	for i, prefix := range e.Prefixes {
		e.Prefixes[i] = strings.TrimSuffix(prefix, "/") + "/"
	}
	return e
}

func (b *builder) addShards() error {
	entries := b.Shards
	if len(entries) == 0 {
		entries = standardShards
	} else if !slices.ContainsFunc(entries, shardNamed(defaultShard)) {
		entries = append(slices.Clip(entries), shardEntry{Name: defaultShard})
	}
	b.takeCensus(entries)
	owners := map[string]*Shard{}
	var copyingAt path
	for i, e := range entries {
		at, e := path{"shards", i}, e.withDefaults(b.cluster.EtcdPrefix)
		if err := b.addEntry(at, e); err != nil {
			return err
		}
		if e.Split == Copying { // its prefix still belongs to another shard
			copyingAt = at
			continue
		}
		for j, prefix := range e.Prefixes {
			if err := b.checkPrefix(at.to("prefixes", j), prefix, owners[prefix]); err != nil {
				return err
			}
			owners[prefix] = b.cluster.shards[e.Name]
		}
	}
	owners[""] = b.cluster.Default()
	b.cluster.spans = buildSpans(owners)
	b.linkSplits(entries)
	if copyingAt == nil {
		return nil
	}
	return b.prepareCutover(copyingAt, owners)
}

func (b *builder) checkPrefix(at path, prefix string, owner *Shard) error {
	switch {
	case owner != nil:
		return b.errorf(at, "the prefix %q already belongs to the shard %s", prefix, owner.Name)
	case prefix == "/" || !wholeSegments(prefix):
		return b.errorf(at, "%q is not a prefix of whole path segments, such as /registry/secrets/", prefix)
	case b.cluster.EveryShardKey([]byte(strings.TrimSuffix(prefix, "/"))):
		return b.errorf(at, "the prefix %q is reserved: every shard keeps its own copy of that key", prefix)
	}
	return nil
}

func wholeSegments(prefix string) bool {
	odd := func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsPrint(r) || r == '*' || r == ',' }
	return !strings.Contains(prefix, "//") && !strings.ContainsFunc(prefix, odd)
}

func (b *builder) checkShard(at path, e shardEntry) error {
	switch {
	case e.Partitions > 1:
		return b.errorf(at.to("partitions"), "stripes have replaced partitions. To keep stored keys, take a backup with the build that wrote them, "+
			"and restore it with this build into a new cluster whose file has `stripes`: see CHANGELOG.md")
	case e.Name == "unified":
		return b.errorf(at.to("name"), "the name unified is reserved for the port that serves every shard")
	case e.Name == defaultShard && len(e.Prefixes) > 0:
		return b.errorf(at, "the default shard holds every other key, so it has no prefixes")
	case e.Name != defaultShard && len(e.Prefixes) == 0:
		return b.errorf(at, "the shard %q needs prefixes (only leases, events, pods, nodes and default have their own)", e.Name)
	case e.Stripes > 1 && e.Split != "":
		return b.errorf(at.to("stripes"), "a shard that was split off another cannot have stripes")
	case e.History < time.Second:
		return b.errorf(at.to("history"), "the history %v is below 1s", e.History)
	case e.Replicas > 0 && e.Replicas%2 == 0:
		return b.errorf(at.to("replicas"), "%d replicas survive no more failures than %d: use an odd number", e.Replicas, e.Replicas-1)
	}
	return cmp.Or(
		b.checkName(at.to("name"), e.Name),
		b.checkSplit(at, e),
		b.checkClass(at.to("class"), e.Class),
		b.checkCount(at.to("replicas"), e.Replicas, maxReplicas),
		b.checkCount(at.to("stripes"), e.Stripes, maxStripes),
	)
}

// addEntry adds the shard that e describes, and its stripes.
func (b *builder) addEntry(at path, e shardEntry) error {
	if err := b.checkShard(at, e); err != nil {
		return err
	}
	machines, err := b.candidates(at, e.Machines, runsReplicas)
	if err != nil {
		return err
	}
	shard := &Shard{
		Name: e.Name, Class: e.Class, Prefixes: e.Prefixes, HistoryAge: e.History, BudgetBytes: int64(e.Budget),
		Split: e.Split, etcdPrefix: b.cluster.EtcdPrefix,
	}
	if b.cluster.shards[e.Name] != nil {
		return b.errorf(at.to("name"), "there are two shards named %s", shard.Name)
	}
	count := b.replicaCount(e, len(machines))
	if count > len(machines) && len(b.cluster.Machines) > 1 {
		return b.errorf(b.blame(at), "the shard %s needs a machine for each of its %d replicas, and has %d", e.Name, count, len(machines))
	}
	b.addShard(shard, count, machines)
	return b.addEditions(at, shard, cmp.Or(e.Stripes, min(b.defaultStripes(e, shard), maxStripes)), machines)
}

// blame returns the path of a shard's replica count, or of the machines if the shard is implied.
func (b *builder) blame(shard path) path {
	if b.has(shard) {
		return shard.to("replicas")
	}
	return path{"machines"}
}

// replicaCount by default gives a critical shard five replicas where they fit, and any shard of a new cluster with machines to spare.
// One that was planned with three keeps those: a new machine must not change a shard's members.
func (b *builder) replicaCount(e shardEntry, machines int) int {
	planned := func(n int) bool { return b.Placement[replicaID(e.Name, n)] != "" }
	wantsFive := e.Class == Critical && machines >= 5 || b.isNew() && b.hasMachinesToSpare(machines)
	if planned(5) || wantsFive && !planned(3) {
		return cmp.Or(e.Replicas, 5)
	}
	return cmp.Or(e.Replicas, 3)
}

func replicaID(group string, n int) string { return fmt.Sprintf("%s-%d", group, n) }

func (b *builder) addShard(shard *Shard, replicas int, machines []*Machine) {
	shard.candidates, shard.members = machines, new(atomic.Pointer[[]*Replica])
	g := &group{class: shard.Class, replicas: true, whole: shard.Whole, edition: shard.Edition.Number, candidates: machines}
	for n := 1; n <= replicas; n++ {
		r := &Replica{ID: replicaID(shard.Name, n), RaftID: uint64(n), Shard: shard}
		shard.Replicas = append(shard.Replicas, r)
		b.cluster.replicas[r.ID] = r
		g.members = append(g.members, member{r.ID, &r.Machine})
	}
	b.groups = append(b.groups, g)
	b.cluster.Shards = append(b.cluster.Shards, shard)
	b.cluster.shards[shard.Name] = shard
}
