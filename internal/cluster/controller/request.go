package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// ErrBusy refuses an operation while another runs.
var ErrBusy = errors.New("another command is changing the cluster")

// Grant returns the revision that a command asks for, or nil if the catalog is as asked already. file is the state's.
func Grant(state *catalog.State, file *topology.Cluster, request catalog.Request, now time.Time) (*catalog.State, error) {
	next, running, asked := state.Next(), state.Operation, request.Operation
	switch own := running.ID == asked.ID; {
	case request.Cap != nil:
		caps, err := state.Caps.With(now, *request.Cap)
		next.Caps = caps
		return next, err
	case request.Brake != nil:
		return next, setBrake(&next.Healing, file, *request.Brake, now)
	case request.Revert != nil:
		return revert(next, file, *request.Revert)
	case request.Reseat != nil:
		return reseat(next, file, *request.Reseat)
	case request.Recall != nil:
		return recall(next, file, *request.Recall)
	case request.Rules != nil && request.Rules.Equal(file.Admission):
		return nil, nil
	case request.Rules != nil:
		return next, cmp.Or(file.CheckAdmission(*request.Rules), setFile(next, file.WithAdmission(*request.Rules)))
	case request.End && own && running.Running():
		if next.Operation.Ended = true; running.Kind != catalog.Hold {
			next.Operation.Failure = "it was called off"
		}
		return next, nil
	case request.End, own && running.Kind != catalog.Hold:
		return nil, nil
	case asked.ID == "" || !slices.Contains([]catalog.Kind{catalog.Apply, catalog.Restart, catalog.Hold}, asked.Kind):
		return nil, fmt.Errorf("%q is no kind of operation, or it has no ID", asked.Kind)
	case own && running.Ended:
		return nil, errors.New("the command has lost its hold on the cluster: run it again")
	case own:
		return withRequestedFile(next, file, request.File, nil)
	case running.Running() && (running.Kind == catalog.Hold || asked.Kind != catalog.Apply && asked.Kind != running.Kind):
		return nil, fmt.Errorf("%w: %s", ErrBusy, running.Command)
	case asked.Kind == catalog.Apply && request.File != "" && request.Healed != state.Healing.Moves():
		return nil, errors.New("healing has just moved a process, and this change could undo that: run the command again")
	}
	next.Operation = catalog.Operation{ID: asked.ID, Kind: asked.Kind, Command: asked.Command, All: asked.All, Begun: next.Revision}
	if request.Admits != nil {
		next.Admitted = request.Admits
	}
	return withRequestedFile(next, file, request.File, next)
}

// withRequestedFile gives next the first step from one file to the target in text. If that changes nothing, it returns otherwise.
func withRequestedFile(next *catalog.State, from *topology.Cluster, text string, otherwise *catalog.State) (*catalog.State, error) {
	if text == "" {
		return otherwise, nil
	}
	target, err := topology.ParseSaved([]byte(text))
	if err != nil {
		return nil, err
	}
	first, err := firstStep(from, target)
	var departing []string
	if err == nil {
		departing = absentFrom(target, first.MachineNames())
		if from.SameLayout(first) && slices.Equal(departing, next.Departing) && next.Healing.Moves() == 0 {
			return otherwise, nil
		}
	}
	switch {
	case target.Generation != from.Generation:
		return nil, fmt.Errorf("the file is of generation %d and the cluster runs %d, so it could undo a change: start from the newer file, or from cluster.yaml in a machine's directory",
			target.Generation, from.Generation)
	case err != nil:
		return nil, err
	case (topology.Change{From: from, To: first}).AdvancesSplit() && next.Operation.Kind != catalog.Hold:
		return nil, errors.New("only `keyspace split` can add a shard or change its `split`")
	}
	// A recovered catalog can still list a machine that it shuts out, so only adding one lets it in.
	isAdded := func(name string) bool { return from.Machine(name) == nil && target.Machine(name) != nil }
	next.Departing, next.Removed = departing, slices.DeleteFunc(slices.Clone(next.Removed), isAdded)
	followMachines(next, from, first)
	followOperator(&next.Healing, from, first)
	// A restore may take the generation back. Its epoch is past any that the old cluster reached, so that cluster's files cannot pass for current.
	return next, setFile(next, first.WithGeneration(max(from.Generation+1, int(next.Lineage.Epoch))))
}

// firstStep returns target with the members that the groups have now, and the machines that those need.
func firstStep(from, target *topology.Cluster) (*topology.Cluster, error) {
	target, err := (topology.Change{From: from, To: target}).Target()
	if err != nil {
		return nil, err
	}
	change := topology.Change{From: from, To: target}
	if err := cmp.Or(change.CheckAsCommand(), change.CheckPorts()); err != nil {
		return nil, err
	}
	first, err := change.FirstStep()
	if err != nil {
		return nil, fmt.Errorf("a step on the way is not possible: %w", err)
	}
	return first, nil
}

// followMachines notes the machines that a file renames, or gives another address.
func followMachines(next *catalog.State, from, to *topology.Cluster) {
	next.Voters = slices.Clone(next.Voters)
	for i, v := range next.Voters {
		if to.Machine(v.Machine) == nil && from.Machine(v.Machine) != nil {
			next.Voters[i].Machine = to.MachineAt(from.Machine(v.Machine).AdminAddress).Name
		}
	}
	for _, m := range from.Machines {
		if successor := to.MachineAt(m.AdminAddress); to.Machine(m.Name) == nil && successor != nil {
			shutOutRenamed(next, m.Name, successor.Name)
		}
	}
	renumbered := slices.Clone(next.Renumbered)
	for _, r := range (topology.Change{From: from, To: to}).Readdressed() {
		renumbered = append(renumbered, r.Machine.Name)
	}
	next.Renumbered = slices.Compact(slices.Sorted(slices.Values(renumbered)))
}
