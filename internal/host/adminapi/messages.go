package adminapi

import (
	"net/netip"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/host/share"
)

// ClusterFile is what a supervisor's GET /cluster answers, and its POST /cluster takes.
type ClusterFile struct {
	Text     string   `json:"text"`
	Heritage Heritage `json:"heritage,omitzero"`
	// Restoring is in answers and offers.
	Restoring Restoring `json:"restoring,omitzero"`
	// The rest is only in the answer.
	Build build.Info `json:"build"` // the supervisor's
	Size  share.Size `json:"size"`

	ID         string `json:"id,omitempty"` // the cluster's
	Generation int    `json:"generation"`
	Layout     string `json:"layout,omitempty"` // see LayoutName
	Rules      string `json:"rules,omitempty"`  // see RulesName
	// Certificate is the common name that the machine presents, which need not be its own.
	Certificate string `json:"certificate,omitempty"`
	// Unconfirmed says that the directory is new, and the file only the one that it was started with. Doubt says what it waits for.
	Unconfirmed bool   `json:"unconfirmed,omitempty"`
	Doubt       string `json:"doubt,omitempty"`
	// Renumbered has the machine's own replicas that wait for their peers to know their new address.
	Renumbered []string `json:"renumbered,omitempty"`
	// Unproven has those that are alone in their shard, and wait to be proven or vouched for after a reboot.
	Unproven []string `json:"unproven,omitempty"`
	// Relocated has the replicas that changed their address, which some of their peers may not know.
	Relocated []string `json:"relocated,omitempty"`
	// Edit is nil unless the rules in the machine's own file count. Text has the cluster's.
	Edit *RulesEdit `json:"edit,omitempty"`
}

// A RulesEdit is the admission rules of a machine's own file, and those that its routers therefore follow.
type RulesEdit struct {
	File    access.Config `json:"file"`
	InForce access.Config `json:"in_force"`
}

// ProcessReport is what a replica's or router's GET /process answers.
type ProcessReport struct {
	ID string `json:"id"`
	// Peers has the address at which a replica accepts each member of its shard, and at no other.
	Peers map[string]string `json:"peers,omitempty"`
	// Dropped names the routers that a replica's file no longer has, and that are still connected or dialing.
	Dropped []string `json:"dropped,omitempty"`
	// OldSettings and OldProgram say that a restart would change something.
	OldSettings bool `json:"old_settings"`
	OldProgram  bool `json:"old_program"`
	// Build is what it runs, and Installed what a restart would. BadProgram says why that would not start.
	Build      build.Info `json:"-"`
	Installed  build.Info `json:"installed"`
	BadProgram string     `json:"bad_program,omitempty"`
}

// Connections is what a supervisor's GET /connections answers: for each client
// port of its routers, how many connections each client machine has to it.
type Connections map[string]map[netip.Addr]int
