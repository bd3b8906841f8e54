package controller

import (
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

const (
	mostVoters = 5
	// A voter that is silent for this long gives its seat to another machine. That copies nothing, so it need not wait.
	unseatAfter = 5 * time.Second
	// Beyond so many machines, the leader's messages and its edits of the file take a good part of a small machine.
	manyMachines = 64
)

// Founding returns the state with which a machine sets out to found a catalog. Founders
// meet if they have the same replicas on the same machines, and the same source, such as a backup.
func Founding(file *topology.Cluster, source string, epoch uint64, removed []string) (*catalog.State, error) {
	origin := fnv.New64a()
	fmt.Fprintln(origin, source, file.ID, file.Generation)
	for _, shard := range file.Shards {
		fmt.Fprintln(origin, shard.Name, shard.Listed())
	}
	state := &catalog.State{Cluster: file.ID, Removed: absentFrom(file, removed)}
	state.Voters = firstVoters(file)
	fmt.Fprintln(origin, state.Voters)
	state.Lineage = catalog.Lineage{ID: origin.Sum64() | 1, Epoch: epoch}
	return state, setFile(state, file)
}

func firstVoters(file *topology.Cluster) []catalog.Voter {
	return chooseVoters(file, func(name string) (candidate, bool) {
		return candidate{Voter: catalog.Voter{Machine: name}, newcomer: true}, true
	})
}

// Founders returns the machines of which most must meet to found a catalog from a file.
func Founders(file *topology.Cluster) (machines []*topology.Machine) {
	for _, v := range firstVoters(file) {
		machines = append(machines, file.Machine(v.Machine))
	}
	return machines
}

func absentFrom(file *topology.Cluster, names []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return file.Machine(name) != nil })
}

type candidate struct {
	catalog.Voter
	zone                    string
	silent, empty, newcomer bool
}

// chooseVoters gives seats to an odd number of the machines with replicas: those that answer, in as many zones as possible, and with the fewest changes.
// How many goes by the file alone. So one that has lost its replicas keeps its seat until another can take it.
func chooseVoters(file *topology.Cluster, consider func(machine string) (candidate, bool)) (voters []catalog.Voter) {
	var candidates []candidate
	stores := file.Stores()
	seats := min(mostVoters, (len(stores)-1)|1)
	for _, m := range file.Machines {
		c, ok := consider(m.Name)
		if c.zone, c.empty = m.Zone, len(stores) == 0 || stores[0] != m; !c.empty {
			stores = stores[1:]
		}
		if ok && (!c.empty || !c.newcomer) {
			candidates = append(candidates, c)
		}
	}
	inZone, chosen, duty := map[string]int{}, map[string]bool{}, duties(file)
	cost := func(c candidate) []int {
		return []int{count(chosen[c.Machine]), count(c.silent), count(c.empty), inZone[c.zone], duty[c.Machine], count(c.newcomer)}
	}
	for range min(seats, (len(candidates)-1)|1) {
		best := slices.MinFunc(candidates, func(a, b candidate) int { return slices.Compare(cost(a), cost(b)) })
		chosen[best.Machine] = true
		inZone[best.zone]++
	}
	for _, c := range candidates {
		if chosen[c.Machine] {
			voters = append(voters, c.Voter)
		}
	}
	return voters
}

// duties ranks the machines of a large cluster by how many clients would wait if they also led the catalog.
func duties(file *topology.Cluster) map[string]int {
	const leads, orders, renews = 1, 2, 3
	if len(file.Machines) <= manyMachines {
		return nil
	}
	duty := map[string]int{}
	for _, p := range file.Processes() {
		switch name := p.Machine.Name; {
		case p.Class == topology.Critical:
			duty[name] = renews
		case p.Shard != nil && len(p.Shard.Stripes) > 0:
			duty[name] = max(duty[name], orders)
		case p.Shard == nil || p.Shard.Wanted[0].Machine == name:
			duty[name] = max(duty[name], leads)
		}
	}
	return duty
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// seat keeps the voters on sound machines, each with the token that its disk has now.
func (r *round) seat() {
	voters := chooseVoters(r.File, func(name string) (candidate, bool) {
		seat, has := r.State.Voter(name)
		if r.answers(name) {
			seat = catalog.Voter{Machine: name, Token: r.Contacts[name].Token}
		}
		return candidate{Voter: seat, silent: r.Contacts[name].Silence > unseatAfter, newcomer: !has}, has || r.answers(name)
	})
	answering := 0
	for _, v := range voters {
		answering += count(r.answers(v.Machine))
	}
	// A lone voter needs no token. Were it an old copy, to seat it would commit a revision that the true catalog has too.
	alone := len(voters) == 1 && len(r.State.Voters) == 1 && voters[0].Machine == r.State.Voters[0].Machine
	if 2*answering > len(voters) && !alone && !slices.Equal(voters, r.State.Voters) {
		r.edit().Voters = voters
	}
}
