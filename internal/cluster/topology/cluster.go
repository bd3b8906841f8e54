// Package topology describes a cluster: its shards and the keys they own, its
// routers, and the machine and port of every process.
//
// A Cluster is built from a YAML cluster file (docs/cluster-file.md) in three
// steps: decode, check and expand the defaults, then place. The result depends
// on the file alone, so every machine that reads it agrees. A Cluster is safe
// for concurrent use. Once built it changes only in what Shard.Members and Replica.Locate answer, in its Kin, and at a split's cutover.
package topology

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// A Class says what a process may take from a machine that it shares.
type Class string

// The classes, most favoured first.
const (
	Critical Class = "critical"
	Normal   Class = "normal"
	Bulk     Class = "bulk"
)

// A Cluster is a checked cluster file with every default and placement filled in.
type Cluster struct {
	Name string
	// ID tells this cluster from any other, an earlier one of the same name
	// included. It is empty until the cluster has been planned or founded.
	ID string
	// Generation counts the changes that have been applied to the running cluster.
	Generation int
	// Removed names the machines that had left when a command wrote the file. Encode leaves it out.
	Removed []string
	// Path is the file that the cluster was loaded from, if any.
	Path                  string
	Shards                []*Shard
	Routers               []*Router
	Machines              []*Machine
	WatchProgressInterval time.Duration
	Admission             access.Config
	// EtcdPrefix is where kube-apiserver keeps its keys, with a slash at each end.
	EtcdPrefix string
	// MaxRequestBytes is the size of the largest write that a router takes.
	MaxRequestBytes int
	// DisksNeverRolledBack is the operator's standing word that no machine ever starts from an older copy of its disk.
	// Shards then come back from a power cut within seconds though a machine stays dead, where they would wait for
	// `keyspace vouch`. It is off because one such start could then lose acknowledged writes without a sign. Turn it on
	// for local disks that nobody snapshots or clones. See journal/vouching-for-a-whole-site.md.
	DisksNeverRolledBack bool
	// HealAfter is how long a machine may be silent, or a replica out of service, before it is replaced.
	HealAfter time.Duration
	// Kin is no part of the file. A process sets it.
	Kin *Kinship

	file     file           // what Encode writes
	text     []byte         // that, if it is at hand
	pins     map[string]pin // the places that the file spelt out
	spans    []span
	followed *atomic.Pointer[Cluster] // the last file that Follow was given
	cutover  *cutover                 // nil unless a shard is copying
	shards   map[string]*Shard
	replicas map[string]*Replica
	routers  map[string]*Router
	machines map[string]*Machine
	atHost   map[string][]Process
}

// A Machine is one failure domain, run by one host process.
type Machine struct {
	Name string
	Host string // DNS name or IP address, without a port
	Zone string
	// AdminAddress is where its host process takes a new cluster file.
	AdminAddress string
	// MemoryBytes is what the machine's processes may use together; 0 means all that it has.
	MemoryBytes int64
	// DiskRate is the bytes a second that its disk is provisioned for; 0 if that is not known.
	DiskRate int64
	DiskIOPS int64 // likewise, its operations a second
	// TLS names the machine's certificate files. It is nil in a plaintext cluster.
	TLS *trust.Config

	firstPort int
	runs      string
	apiserver bool
}

// A Shard is one replicated, totally ordered part of the keyspace.
type Shard struct {
	Name     string
	Class    Class
	Prefixes []string // each ends in a slash; none for the default shard
	// Replicas are its members, by name. The first is spread evenly over the machines, so it is the best leader.
	Replicas []*Replica
	// Wanted is where the placement has its replicas. They are there unless the cluster is Unsettled.
	Wanted []roster.Place
	// HistoryAge is how long superseded versions are kept, space allowing.
	HistoryAge time.Duration
	// BudgetBytes caps keys and values; 0 means a share of the machine.
	BudgetBytes int64

	// A shard with Stripes keeps its keys in them, and its own replicas only put their writes in order.
	// Each stripe is also in Cluster.Shards, with the shard that it is part of as Whole, and its place in Stripes.
	Stripes []*Shard
	Whole   *Shard
	Stripe  int
	// Edition is that of Stripes, or the one that a stripe belongs to.
	Edition shardapi.Edition
	// Spares are the stripes of the next edition, which may have taken over by now. They are also in Cluster.Shards.
	Spares    []*Shard
	CalledOff bool // the Spares are no longer wanted
	// StripesPerMachine is, for a stripe, how many of its edition a machine that has any holds, on average.
	StripesPerMachine float64

	// Split is as the file had it; see PendingCutover.
	Split SplitState
	// From is the shard that this one was split off, or nil.
	From *Shard

	etcdPrefix string

	candidates []*Machine                  // that its replicas may use
	members    *atomic.Pointer[[]*Replica] // see Members
}

// A Replica is one process that holds a copy of a shard.
type Replica struct {
	ID           string // "leases-1"
	RaftID       uint64 // its number as a member, which no other ever has
	Leaving      bool   // the placement does not want it here. Its successor has the same ID
	Shard        *Shard
	Machine      *Machine
	Address      string // for peers and routers
	AdminAddress string

	location location
}

// A Router is one process that serves the etcd API.
type Router struct {
	ID           string // "leases-a"
	Lane         string
	Class        Class
	Machine      *Machine
	AdminAddress string
	Ports        []Port
	// Names are how clients reach the lane, if not by its machines' addresses.
	Names []string
	// ForApiserver says that the router exists because its machine runs an apiserver.
	ForApiserver bool

	firstPort int // the same on every machine, unless it is 0
}

// A Port is an address on which a router serves one shard, or all of them if Shard is nil.
type Port struct {
	Address string
	Shard   *Shard
}

// Default returns the shard that owns every key outside the others' prefixes.
func (c *Cluster) Default() *Shard { return c.shards[defaultShard] }

// Shard returns the shard with that name, or nil.
func (c *Cluster) Shard(name string) *Shard { return c.shards[name] }

// Replica returns the replica with that ID, or nil. Of two, it is the one that stays.
func (c *Cluster) Replica(id string) *Replica { return c.replicas[id] }

// Router returns the router with that ID, or nil.
func (c *Cluster) Router(id string) *Router { return c.routers[id] }

// Machine returns the machine with that name, or nil.
func (c *Cluster) Machine(name string) *Machine { return c.machines[name] }

// MachineAt returns the machine whose supervisor has an address, or nil.
func (c *Cluster) MachineAt(adminAddress string) *Machine {
	if i := slices.IndexFunc(c.Machines, func(m *Machine) bool { return m.AdminAddress == adminAddress }); i >= 0 {
		return c.Machines[i]
	}
	return nil
}

// MachineNames returns the names of all machines.
func (c *Cluster) MachineNames() []string {
	names := make([]string, len(c.Machines))
	for i, m := range c.Machines {
		names[i] = m.Name
	}
	return names
}

// Stores returns the machines that have a replica.
func (c *Cluster) Stores() []*Machine {
	holds := map[*Machine]bool{}
	for _, shard := range c.Shards {
		for _, r := range shard.Replicas {
			holds[r.Machine] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return !holds[m] })
}

// Endpoints returns the addresses of a shard's ports, or of the unified ports for nil.
func (c *Cluster) Endpoints(shard *Shard) []string {
	addresses := []string{}
	for _, router := range c.Routers {
		for _, port := range router.Ports {
			if port.Shard == shard {
				addresses = append(addresses, router.Endpoints(port)...)
			}
		}
	}
	seen := map[string]bool{} // a lane's routers share its names
	return slices.DeleteFunc(addresses, func(address string) (again bool) {
		again, seen[address] = seen[address], true
		return again
	})
}

// Endpoints returns the addresses by which clients reach one of the router's ports.
func (r *Router) Endpoints(p Port) (addresses []string) {
	if len(r.Names) == 0 {
		return []string{p.Address}
	}
	for _, name := range r.Names {
		addresses = append(addresses, net.JoinHostPort(name, strconv.Itoa(p.Number())))
	}
	return addresses
}

// Number returns the TCP port.
func (p Port) Number() int {
	n, _ := strconv.Atoi(p.Address[strings.LastIndexByte(p.Address, ':')+1:]) // Machine.address wrote it
	return n
}

// MachineOf returns where the replica or router with that ID runs, or nil.
func (c *Cluster) MachineOf(id string) *Machine {
	if r := c.replicas[id]; r != nil {
		return r.Machine
	}
	if r := c.routers[id]; r != nil {
		return r.Machine
	}
	return nil
}

// Loopback reports whether the machine's ports can be reached only from itself.
func (m *Machine) Loopback() bool {
	ip, err := netip.ParseAddr(m.Host)
	return m.Host == "localhost" || err == nil && ip.IsLoopback()
}

func (m *Machine) address(port int) string {
	return net.JoinHostPort(m.Host, strconv.Itoa(port))
}

// EtcdID returns the cluster's ID as the headers of etcd's responses carry it.
func (c *Cluster) EtcdID() uint64 { return xxhash.Sum64String(c.ID) }

// ReplicaID returns the ID of the replica with that RaftID, whether or not the file lists it.
func (s *Shard) ReplicaID(raftID uint64) string { return replicaID(s.Name, roster.Seat(raftID)) }
