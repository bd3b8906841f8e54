// Package catalog is the cluster's one record of its machines, placement, access rules and operations,
// and the protocol by which supervisors agree on each revision of it.
//
// The catalog owns intent. Each Raft group still owns its members and keys, and no client request touches the catalog.
// The package has no clock and does no I/O.
package catalog

import (
	"slices"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/quota"
)

// A State is one revision of the catalog. It is never changed once it has been proposed.
type State struct {
	Cluster  string  `json:"cluster"` // its ID
	Lineage  Lineage `json:"lineage"`
	Revision uint64  `json:"revision"` // 0 in what a founder starts with, which is not committed

	Voters []Voter `json:"voters"` // they decide the next revision
	// Founding is the lineage's ID before its first revision. A seat with no token is for a disk that began with that.
	Founding uint64 `json:"founding,omitempty"`
	// Reached has, by token, a revision that each voter's disk is known to have stored. See tokens.go.
	Reached map[uint64]uint64 `json:"reached,omitempty"`

	// File is the cluster file with nothing left to choose, and with the members that each group was last seen to have.
	// Its generation counts operators' changes only. FileRevision is the revision that last changed it.
	File         string `json:"file"`
	FileRevision uint64 `json:"file_revision"`
	Leap         Leap   `json:"leap,omitzero"`

	// Moving has the groups whose placement has changed, until each has been seen with a voter at every place, and no other member.
	Moving []string `json:"moving,omitempty"`
	// Departing machines stay in the file until their replicas have moved. Removed has the names whose certificates are shut out.
	Departing []string `json:"departing,omitempty"`
	Removed   []string `json:"removed,omitempty"`
	// Certificates has the common name that each machine last presented. It is empty while each presents its own name.
	Certificates map[string]string `json:"certificates,omitempty"`
	// Renumbered machines have a new address. The box at the old one may still run, so their replicas wait until every peer knows.
	Renumbered []string `json:"renumbered,omitempty"`

	Caps    quota.Ledger `json:"caps,omitempty"`
	Healing Healing      `json:"healing,omitzero"`

	Operation Operation `json:"operation,omitzero"` // the one that runs, or else the last
	Admitted  []uint64  `json:"admitted,omitempty"` // by the last request that had any
}

// A Lineage is one life of a cluster: from its founding or a restore, until the next restore.
type Lineage struct {
	ID    uint64 `json:"id"`    // drawn by its first leader. Until then it names what the founders must have in common
	Epoch uint64 `json:"epoch"` // in which its shards began. A later restore has a higher one
}

// A Voter is a machine's seat in the catalog, and the token of the disk that fills it. A founder's seat has no token yet.
type Voter struct {
	Machine string `json:"machine"`
	Token   uint64 `json:"token"`
}

// Voter returns a machine's seat, if it has one.
func (s *State) Voter(machine string) (Voter, bool) {
	if i := slices.IndexFunc(s.Voters, func(v Voter) bool { return v.Machine == machine }); i >= 0 {
		return s.Voters[i], true
	}
	return Voter{}, false
}

// Seats returns the voters' machines.
func (s *State) Seats() (machines []string) {
	for _, v := range s.Voters {
		machines = append(machines, v.Machine)
	}
	return machines
}

// Next returns a copy to make the next revision of. It shares its slices with s.
func (s *State) Next() *State {
	next := *s
	next.Revision++
	next.Healing = s.Healing.clone()
	return &next
}

// A Kind is a kind of operation.
type Kind string

// The controller carries out the first two.
const (
	Apply   Kind = "apply"   // move replicas to where the file wants them, and restart the processes whose settings have changed
	Restart Kind = "restart" // also restart those whose program has changed
	Hold    Kind = "hold"    // a command does the work, and keeps other operations out for as long as it stays connected
)

// An Operation is a change that takes several steps. One runs at a time.
type Operation struct {
	ID      string `json:"id"` // drawn by the command
	Kind    Kind   `json:"kind"`
	Command string `json:"command"`       // for people, such as "drain store-3"
	All     bool   `json:"all,omitempty"` // a Restart takes the processes that are up to date too
	Begun   uint64 `json:"begun"`         // the revision. It restarts no process that has started since

	Restarting Restarting `json:"restarting,omitzero"`

	Ended   bool   `json:"ended,omitempty"`
	Failure string `json:"failure,omitempty"` // why it was called off
}

// Running reports whether there is an operation, and it has not ended.
func (o Operation) Running() bool { return o.ID != "" && !o.Ended }

// Restarting has supervisors restart some processes, if those began before a revision.
type Restarting struct {
	Machines map[string]string `json:"machines"` // by the process's ID
	// Supervisors names the machines whose supervisors are to run their new programs.
	Supervisors []string `json:"supervisors,omitempty"`
	Revision    uint64   `json:"revision"`
}

// A Request is what a command asks of the catalog's leader. To repeat one does no harm.
type Request struct {
	// Operation is begun, unless it is the catalog's already. Only ID, Kind, Command and All count.
	// An Apply takes the place of another Apply or a Restart, and a Restart that of a Restart. Any other pair is refused as busy.
	Operation Operation `json:"operation"`
	// File is an Apply's target, or the next step of a split that has a Hold. Its generation must be
	// the catalog's, and is raised by one if anything changes. Its members are ignored.
	File string `json:"file,omitempty"`
	// Healed is how many of healing's moves an Apply's File has taken in. It is refused if there have been others.
	Healed int `json:"healed,omitempty"`
	// Admits has the new directories that an Apply's command has seen. They take that for the operator's word on the lineage.
	Admits []uint64 `json:"admits,omitempty"`
	// Rules replace the catalog's with no operation. Only `keyspace up` and a recovery ask that.
	Rules *access.Config `json:"rules,omitempty"`
	// End ends the operation, if it still runs. Moves that have begun go on.
	End bool `json:"end,omitempty"`
	// Cap is set or lifted. A request that has one is no operation, and waits for none.
	Cap *quota.Cap `json:"cap,omitempty"`
	// Brake is likewise set or released.
	Brake *Brake `json:"brake,omitempty"`
	// Revert, Reseat and Recall are no operations either. Only a recovery needs them.
	Revert *Reversion      `json:"revert,omitempty"`
	Reseat *Reseating      `json:"reseat,omitempty"`
	Recall *ForgottenSplit `json:"recall,omitempty"`
}

// Progress is what the leader has seen of the operation. A new leader begins it anew.
type Progress struct {
	Operation string   `json:"operation"`
	Steps     []string `json:"steps,omitempty"`
	Waiting   string   `json:"waiting,omitempty"`
	// Blocked says that nothing advances until a machine or replica is back, or the operator changes the target.
	Blocked bool `json:"blocked,omitempty"`
}

// A Reversion takes a shard back to an earlier edition of its stripes.
type Reversion struct {
	Shard   string `json:"shard"`
	Edition uint64 `json:"edition"`
	File    string `json:"file,omitempty"` // an earlier cluster file that has those stripes, unless the shard had none
}

// A Reseating lists members that the catalog has forgotten, each at the place where its replica is wanted.
type Reseating struct {
	Group   string   `json:"group"`
	Members []uint64 `json:"members"`
	Empty   []uint64 `json:"empty,omitempty"` // those that make way for them, having no log
}

// A ForgottenSplit has ended, so its shard is listed again without being founded.
type ForgottenSplit struct {
	Shard    string            `json:"shard"`
	Prefix   string            `json:"prefix"`
	Class    string            `json:"class,omitempty"`
	Replicas int               `json:"replicas,omitempty"`
	Places   map[string]string `json:"places"` // the machines that have logs, by the replica's ID
}
