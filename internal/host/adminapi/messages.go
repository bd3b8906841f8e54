package adminapi

import (
	"net/netip"

	"example.com/keyspace.git/internal/host/build"
)

// ProcessReport is what a replica's or router's GET /process answers.
type ProcessReport struct {
	ID string `json:"id"`
	// Peers has the address at which a replica accepts each member of its shard, and at no other.
	Peers map[string]string `json:"peers,omitempty"`
	// Dropped names the routers that a replica's file no longer has, and that are still connected or dialing.
	Dropped []string `json:"dropped,omitempty"`
	// Served has the machines, by router, of its other callers. A later file may have dropped those too.
	Served map[string][]string `json:"served,omitempty"`
	// Lapsing names the machines that have lost a router so lately that its rules may still hold, if it is cut off and runs on.
	Lapsing []string `json:"lapsing,omitempty"`
	// Young says that the process has not run for long enough to have seen all such losses.
	Young bool `json:"young,omitempty"`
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
