package topology

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

const (
	loopback         = "127.0.0.1"
	defaultProgress  = 5 * time.Second
	defaultHealAfter = 5 * time.Minute
	longestHealAfter = 365 * 24 * time.Hour
	maxPort          = 65535

	runsReplicas = "replicas"
	runsRouters  = "routers"
	runsNothing  = "nothing"
)

var (
	// Shard and lane names become directory names, metric labels and parts of process IDs.
	namePattern = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,38}[a-z0-9])?$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
)

// A builder turns a source into a Cluster, and stops at the first mistake.
type builder struct {
	*source
	cluster *Cluster
	census  census
	groups  []*group // what is to be placed
	local   bool     // a Local has overridden the file
}

// build checks s and places its processes. Relative paths in it start at dir.
func build(s *source, dir string, local *Local) (*Cluster, error) {
	if local != nil {
		local.override(&s.file)
	}
	if s.TLS != nil {
		s.TLS = new(*s.TLS) // other clusters may have it too
		if err := s.TLS.Resolve(dir); err != nil {
			return nil, s.errorf(path{"tls"}, "tls: %w", err)
		}
	} else if s.has(path{"tls"}) {
		return nil, s.errorf(path{"tls"}, "tls is empty: give it `dir`, or `ca`, `cert` and `key`")
	}
	b := builder{source: s, local: local != nil, cluster: &Cluster{
		followed:              new(atomic.Pointer[Cluster]),
		Kin:                   &Kinship{callers: map[*context.CancelFunc]uint64{}},
		Name:                  cmp.Or(s.Name, "keyspace"),
		ID:                    s.ID,
		Generation:            s.Generation,
		Removed:               s.Removed,
		WatchProgressInterval: cmp.Or(s.WatchProgressInterval, defaultProgress),
		Admission:             s.Admission,
		EtcdPrefix:            strings.TrimSuffix(cmp.Or(s.EtcdPrefix, DefaultEtcdPrefix), "/") + "/",
		MaxRequestBytes:       cmp.Or(int(s.MaxRequest), etcdwire.DefaultRequestBytes),
		DisksNeverRolledBack:  s.DisksNeverRolledBack,
		HealAfter:             cmp.Or(s.HealAfter, defaultHealAfter),
		shards:                map[string]*Shard{},
		replicas:              map[string]*Replica{},
		routers:               map[string]*Router{},
		machines:              map[string]*Machine{},
	}}
	for _, step := range []func() error{b.checkSettings, b.addMachines, b.addShards, b.checkEditions, b.addLanes, b.place, b.enrol, b.index} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return b.cluster, nil
}

func (b *builder) checkSettings() error {
	c := b.cluster
	switch {
	case !hostPattern.MatchString(c.Name):
		return b.errorf(path{"name"}, "the name %q may hold only letters, digits, dots, dashes and underscores", c.Name)
	case c.ID != "" && !hostPattern.MatchString(c.ID):
		return b.errorf(path{"id"}, "the id %q may hold only letters, digits, dots, dashes and underscores", c.ID)
	case c.WatchProgressInterval < 10*time.Millisecond:
		return b.errorf(path{"watch_progress_interval"}, "the watch progress interval %v is below 10ms", c.WatchProgressInterval)
	case c.HealAfter < 0 || c.HealAfter > longestHealAfter || b.HealAfter == 0 && b.has(path{"heal_after"}):
		return b.errorf(path{"heal_after"}, "heal_after must be more than zero, and at most a year: `keyspace heal off` stops healing")
	case c.MaxRequestBytes > etcdwire.MaxRequestBytes:
		return b.errorf(path{"max_request"}, "max_request is above %dMiB", etcdwire.MaxRequestBytes>>20)
	}
	return cmp.Or(b.checkEtcdPrefix(), b.checkAdmission(), b.checkCount(path{"port"}, b.Port, maxPort), b.checkCount(path{"nodes"}, b.Nodes, maxNodes))
}

func (s *source) checkAdmission() error {
	err := s.Admission.Validate()
	if rule, ok := errors.AsType[*access.RuleError](err); ok {
		return s.errorf(path{"admission", "rules", rule.Index}, "%w", err)
	}
	for i, rule := range s.Admission.Rules {
		if rule.Deny && rule.Identity != "" && s.TLS == nil {
			return s.errorf(path{"admission", "rules", i}, "without `tls` no client is known as %q, so this rule would deny nobody", rule.Identity)
		}
	}
	return err
}

// checkCount accepts a number from 1 to most, or one that was left out.
func (b *builder) checkCount(at path, n, most int) error {
	if n < 0 || n > most || n == 0 && b.has(at) {
		return b.errorf(at, "%s is %d, and must be from 1 to %d", at[len(at)-1], n, most)
	}
	return nil
}

func (b *builder) checkName(at path, name string) error {
	if !namePattern.MatchString(name) {
		return b.errorf(at, "the name %q must start with a letter and have up to 40 lower-case letters, digits and dashes", name)
	}
	return nil
}

func (b *builder) checkClass(at path, class Class) error {
	if class != Critical && class != Normal && class != Bulk {
		return b.errorf(at, "the class %q is not critical, normal or bulk", class)
	}
	return nil
}

func (b *builder) addMachines() error {
	const maxDiskIOPS = 10_000_000
	entries := b.Machines
	if len(entries) == 0 {
		entries = []machineEntry{{Name: "local", Address: loopback}}
	}
	for i, e := range entries {
		at := path{"machines", i}
		m := &Machine{
			Name: e.Name, Host: cmp.Or(e.Address, e.Name), Zone: e.Zone, MemoryBytes: int64(e.Memory), DiskRate: int64(e.DiskRate), DiskIOPS: int64(e.DiskIOPS),
			TLS: b.TLS.ForMachine(e.Name), firstPort: cmp.Or(e.Port, b.Port, DefaultPort), runs: e.Runs, apiserver: e.Apiserver,
		}
		if err := cmp.Or(b.checkMachine(at, m), b.checkCount(at.to("port"), cmp.Or(e.Port, m.firstPort), maxPort), b.checkCount(at.to("disk_iops"), e.DiskIOPS, maxDiskIOPS)); err != nil {
			return err
		}
		b.cluster.Machines = append(b.cluster.Machines, m)
		b.cluster.machines[m.Name] = m
	}
	return nil
}

func (b *builder) checkMachine(at path, m *Machine) error {
	ip, err := netip.ParseAddr(m.Host)
	first := m
	if len(b.cluster.Machines) > 0 {
		first = b.cluster.Machines[0]
	}
	switch {
	case !hostPattern.MatchString(m.Name):
		return b.errorf(at.to("name"), "the machine name %q must be letters, digits, dots, dashes and underscores", m.Name)
	case b.cluster.machines[m.Name] != nil:
		return b.errorf(at.to("name"), "the machine %q is listed twice", m.Name)
	case err != nil && !hostPattern.MatchString(m.Host):
		return b.errorf(at.to("address"), "%q is not a host name or IP address (a port goes in `port`)", m.Host)
	case ip.IsUnspecified():
		return b.errorf(at.to("address"), "other machines cannot connect to %s: give this machine's own address", m.Host)
	case !slices.Contains([]string{"", runsReplicas, runsRouters, runsNothing}, m.runs):
		return b.errorf(at.to("runs"), "runs is %q, and must be replicas, routers or nothing, or left out for both", m.runs)
	case m.apiserver && m.runs == runsReplicas:
		return b.errorf(at.to("runs"), "%s needs routers for its apiserver: leave out `runs: replicas`", m.Name)
	case (m.Zone == "") != (first.Zone == ""):
		return b.errorf(at.to("zone"), "only one of %s and %s has a zone: give one to every machine or to none", first.Name, m.Name)
	case m.Loopback() != first.Loopback():
		return b.errorf(at.to("address"), "only one of %s and %s is on loopback, so the other could not reach it", first.Name, m.Name)
	}
	return nil
}

// candidates returns the machines that may run a kind of process: the named
// ones, or if there are none, all that are not kept for the other kind.
func (b *builder) candidates(at path, names []string, kind string) ([]*Machine, error) {
	var machines []*Machine
	seen := map[string]bool{}
	for i, name := range names {
		if b.cluster.machines[name] == nil || seen[name] {
			return nil, b.errorf(at.to("machines", i), "the machine %q is not in the top-level machines, or is named twice here", name)
		}
		seen[name] = true
		if m := b.cluster.machines[name]; m.runs != runsNothing {
			machines = append(machines, m)
		}
	}
	for _, m := range b.cluster.Machines {
		if len(names) == 0 && (m.runs == "" || m.runs == kind) {
			machines = append(machines, m)
		}
	}
	if len(machines) == 0 {
		return nil, b.errorf(path{"machines"}, "no machine runs %s", kind)
	}
	return machines, nil
}
