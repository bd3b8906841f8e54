package adminapi

import (
	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/wire/trust"
)

// A View is what a supervisor's GET /catalog answers.
type View struct {
	// State is its copy, with no File if that has not changed since the revision ?after=. With ?brief it has only its lineage and revisions.
	// At revision 0 the machine has joined no catalog: it is Founding one, or else its directory is new.
	State    catalog.State `json:"state"`
	FileHash uint64        `json:"file_hash"`
	Founding bool          `json:"founding,omitempty"`
	// Accepted is the latest revision that it has voted for, committed or not, and Term the latest that it has promised.
	Accepted uint64           `json:"accepted"`
	Term     uint64           `json:"term"`
	Standing catalog.Standing `json:"standing,omitempty"`
	// Leader is the machine that leads the catalog, if that has been heard lately.
	Leader        string `json:"leader,omitempty"`
	LeaderAddress string `json:"leader_address,omitempty"`

	// Only the leader has these. Silent are the machines that do not answer it.
	Leads    bool              `json:"leads,omitempty"`
	Progress catalog.Progress  `json:"progress,omitzero"`
	Healing  catalog.Diagnosis `json:"healing,omitzero"`
	Silent   []string          `json:"silent,omitempty"`
	Troubles []Trouble         `json:"troubles,omitempty"`

	Machine     string     `json:"machine"`
	Build       build.Info `json:"build"`
	Size        share.Size `json:"size"`
	Certificate string     `json:"certificate,omitempty"` // the common name that it presents, which need not be its own
	// TLS is the section of its own file, from which alone it takes roles.
	TLS *trust.Config `json:"tls,omitempty"`
	// OwnRules are those in force, if the machine has kept some from before its upgrade.
	OwnRules *access.Config `json:"own_rules,omitempty"`
	// Waits says why it does not run all that its file gives it. Unproven has its lone replicas that wait for `keyspace vouch`.
	Waits    string   `json:"waits,omitempty"`
	Unproven []string `json:"unproven,omitempty"`
	// Unbidden is the number by which a request Admits the machine, while its routers wait for that.
	Unbidden uint64 `json:"unbidden,omitempty"`
}

// A Trouble is why a supervisor that runs counts as silent, such as that it cannot save the catalog.
type Trouble struct {
	Machine string `json:"machine"`
	Says    string `json:"says"`
}
