package operate

import (
	"cmp"
	"net"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

func (f *fleet) admin() *adminapi.Client {
	client, err := adminapi.OpenFile(f.ConfigFile, "", "")
	check(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

// A haltedChange is in the catalog, and the test takes its steps. The controller takes none during a Hold.
type haltedChange struct {
	*fleet
	hold *adminapi.Hold
}

// begin makes a file the catalog's, and the operator's.
func (f *fleet) begin(target *topology.Cluster) *haltedChange {
	f.t.Helper()
	h := &haltedChange{fleet: f}
	h.halt()
	text, err := target.Encode()
	check(f.t, err)
	state, err := h.hold.Commit(patient(f.t), text)
	check(f.t, err)
	write(f.t, f.ConfigFile, state.File)
	return h
}

// push commits a file, as a command does that is killed at that point.
func (f *fleet) push(next *topology.Cluster) { f.t.Helper(); f.begin(next).resume() }

func (h *haltedChange) halt() {
	h.t.Helper()
	var err error
	h.hold, err = h.admin().Catalog().Hold(patient(h.t), "apply")
	check(h.t, err)
	h.t.Cleanup(h.hold.Close)
}

func (h *haltedChange) resume() { h.hold.Close() }

// order has the default shard's leader take a step.
func (f *fleet) order(action roster.Action, member uint64) {
	f.t.Helper()
	client, err := adminapi.OpenFile(f.ConfigFile, "", "")
	check(f.t, err)
	defer client.Close()
	shard := client.Cluster.Default()
	step := roster.Step{Action: action, Member: roster.Member{ID: member, Place: shard.Wanted[roster.Seat(member)-1]}}
	f.waitUntil("the step "+string(action), func() bool {
		leader, report, err := client.Members(f.t.Context(), shard)
		if step.Expect = cmp.Or(step.Expect, report.Version); err == nil {
			_ = client.Post(f.t.Context(), leader.AdminAddress, "/members", step, nil) // the next report tells
		}
		return report.Version > step.Expect
	})
}

// addLearners adds members to the default shard. The controller lists them, but cannot promote them, since their ports are taken until the change has halted again.
func (h *haltedChange) addLearners(members ...uint64) {
	h.t.Helper()
	for _, member := range members {
		taken, err := net.Listen("tcp", h.file().Default().Wanted[roster.Seat(member)-1].Address)
		check(h.t, err)
		defer taken.Close()
		h.order(roster.Add, member)
	}
	h.resume()
	catalog := h.admin().Catalog()
	h.waitUntil("the catalog to list the learners", func() bool {
		leader, err := catalog.Leader(patient(h.t))
		check(h.t, err)
		write(h.t, h.ConfigFile, leader.State.File)
		return h.file().Default().Member(members[0]) != nil
	})
	h.halt()
}
