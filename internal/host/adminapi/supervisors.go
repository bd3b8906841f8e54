package adminapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
)

// MostAsked bounds the machines that are asked or told what any of them could be.
const MostAsked = 16

// Stores returns the first machines that hold replicas.
func Stores(c *topology.Cluster) []*topology.Machine {
	holds := map[*topology.Machine]bool{}
	for _, m := range c.Processes() {
		holds[m.Machine] = holds[m.Machine] || m.Kind == topology.ReplicaKind
	}
	found := slices.DeleteFunc(slices.Clone(c.Machines), func(m *topology.Machine) bool { return !holds[m] })
	return found[:min(len(found), MostAsked)]
}

// MostOf reports whether most of a shard's replicas are on machines that count.
func MostOf(shard *topology.Shard, counts func(*topology.Machine) bool) bool {
	counted := slices.DeleteFunc(slices.Clone(shard.Replicas), func(r *topology.Replica) bool { return !counts(r.Machine) })
	return 2*len(counted) > len(shard.Replicas)
}

// NoteBackup tells machines that a backup has just been finished, for their metrics. It reports whether any heard.
func (c *Client) NoteBackup(ctx context.Context) (heard bool) {
	ctx, cancel := context.WithTimeout(ctx, supervisorTimeout)
	defer cancel()
	var telling sync.WaitGroup
	var once sync.Once
	for _, m := range Stores(c.Cluster) {
		telling.Go(func() {
			if c.Post(ctx, m.AdminAddress, "/backed-up", nil, nil) == nil {
				once.Do(func() { heard = true })
			}
		})
	}
	telling.Wait()
	return heard
}

// A MachineFile is a supervisor's answer, with its file parsed.
type MachineFile struct {
	ClusterFile
	Cluster *topology.Cluster // nil unless it is as late as was asked for
}

// FilesOn returns what each machine says that answers as part of this cluster. Only files that are later than a generation are fetched.
func (c *Client) FilesOn(ctx context.Context, machines []*topology.Machine, after int) map[string]MachineFile {
	machines = slices.Compact(slices.SortedFunc(slices.Values(machines), func(a, b *topology.Machine) int { return cmp.Compare(a.Name, b.Name) }))
	answers, errs := make([]MachineFile, len(machines)), make([]error, len(machines))
	var asking sync.WaitGroup
	for i, m := range machines {
		asking.Go(func() {
			errs[i] = c.Get(ctx, m.AdminAddress, fmt.Sprint("/cluster?after=", after), &answers[i].ClusterFile)
		})
	}
	asking.Wait()
	files, parsed := map[string]MachineFile{}, map[string]*topology.Cluster{}
	for i, a := range answers {
		if errs[i] != nil || a.ID != "" && a.ID != c.Cluster.ID {
			continue
		}
		if a.Text != "" {
			if _, seen := parsed[a.Text]; !seen {
				parsed[a.Text], _ = c.Cluster.ParseLater([]byte(a.Text)) // nil if it is another cluster's
			}
			if parsed[a.Text] == nil {
				continue
			}
			if a.Generation = parsed[a.Text].Generation; a.Generation > after {
				a.Cluster = parsed[a.Text]
			}
		}
		files[machines[i].Name] = a
	}
	return files
}

// SilentMachines names the machines whose supervisors do not answer.
func (c *Client) SilentMachines(ctx context.Context) (names []string) {
	answers := c.Patient().filesInTime(ctx, c.Cluster.Machines, math.MaxInt32)
	for _, m := range c.Cluster.Machines {
		if _, answered := answers[m.Name]; !answered {
			names = append(names, m.Name)
		}
	}
	return names
}

// PeerKey names a member in ProcessReport.Peers.
func PeerKey(r *topology.Replica) string { return fmt.Sprintf("%s-%d", r.Shard.Name, r.RaftID) }

// ErrSilentPeer marks a failure of CheckArrival in which every peer that answers has the right address.
var ErrSilentPeer = errors.New("bring it back, or replace its machine")

// CheckArrival passes once no replica of r's shard would talk to r's old self, apart from those that are arriving too.
func (c *Client) CheckArrival(ctx context.Context, r *topology.Replica, arriving map[*topology.Replica]bool) error {
	silent, behind := make([]error, len(r.Shard.Replicas)), make([]error, len(r.Shard.Replicas))
	var asking sync.WaitGroup
	for i, peer := range r.Shard.Replicas {
		if peer == r || arriving[peer] {
			continue
		}
		asking.Go(func() {
			report, err := c.Report(ctx, peer.ID, peer.AdminAddress)
			if at, known := report.Peers[PeerKey(r)]; err != nil {
				silent[i] = fmt.Errorf("%w: %w", err, ErrSilentPeer)
			} else if known && at != r.Address {
				behind[i] = fmt.Errorf("%s still has it at %s", peer.ID, at)
			}
		})
	}
	asking.Wait()
	if err := cmp.Or(slices.Concat(behind, silent)...); err != nil {
		return fmt.Errorf("%s cannot start on %s until its peers all know that it has moved: %w", r.ID, r.Machine.Name, err)
	}
	return nil
}
