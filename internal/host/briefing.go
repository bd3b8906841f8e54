package host

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// The catalog's leader brings each revision to every machine. One that hears no leader asks the others for their copies.
//
// A machine may have missed a denial. An `apply` of one succeeds only if most machines of every shard have it.
// So a machine starts its routers once most machines of any one shard have answered, and it runs the latest
// of their copies. With fewer, no shard has a majority unless it runs without its supervisors.
const (
	askSoon     = 100 * time.Millisecond // after the start; each pause is then a little longer
	askAgain    = 2 * time.Second
	mostSeeds   = 16
	groupsAsked = 8
	askedAtOnce = 3 // by a machine that waits for nothing: there may be thousands of those
)

// noteClaim has the machine ask a voter of another lineage for its copy, if it might follow that.
// One with only routers follows its stores, even into a restore whose clock was behind.
func (l *Local) noteClaim(address string, lineage catalog.Lineage) {
	if own := l.clerk.Copy(); own.Revision == 0 || lineage.Epoch > own.Lineage.Epoch || len(l.standing.Load().site.ownReplicas()) == 0 {
		select {
		case l.claims <- address:
		default: // it claims again
		}
	}
}

// keepAsking runs while the supervisor listens, so an `apply` either finds it or has been committed before it asks.
func (l *Local) keepAsking(ctx context.Context, sittingOut bool) {
	var claimant string
	for began, rest, heard := time.Now(), askSoon, false; ctx.Err() == nil; rest = min(rest+askSoon/2, askAgain) {
		now := l.standing.Load()
		if waits := !now.briefed || now.site.Unbidden != 0; waits || claimant != "" || l.clerk.View().Leader == "" {
			heard = l.askAround(ctx, waits, claimant) || heard
		}
		sittingOut = sittingOut && !l.endSittingOut(time.Since(began), heard)
		if len(now.unproven) > 0 {
			l.update(func() { l.proveLoners(l.clerk.View()) })
		}
		founded := l.clerk.Copy().Stale
		if l.standing.Load().briefed {
			founded = nil
		}
		select {
		case claimant = <-l.claims:
			continue
		case <-founded:
		case <-time.After(rest + time.Duration(len(l.own.Machines))*time.Millisecond):
		case <-ctx.Done():
		}
		claimant = ""
	}
}

// forever is how long a founder stands back until keepAsking lets it go.
const forever = math.MaxInt64 / 2

// askAround takes the best copy that other machines have, and reports whether any answered.
func (l *Local) askAround(ctx context.Context, widely bool, claimant string) (heard bool) {
	before := l.clerk.Copy()
	addresses := l.informants(before.Cluster, &l.standing.Load().site)
	if !widely {
		addresses = sample(addresses, askedAtOnce)
	}
	answers := l.ask(ctx, append(addresses, claimant), before.State)
	var behind string
	for address, a := range answers {
		if a.State.Revision > before.Revision && l.clerk.IsKin(&a.State) {
			l.clerk.Take(&a.State)
		} else if a.Leader == "" && a.State.Revision > 0 && a.State.Lineage == before.Lineage && a.State.Revision < before.FileRevision {
			behind = address
		}
	}
	if behind != "" { // its copy may lack this machine, and then it never asks
		l.clerk.Offer(ctx, behind)
	}
	l.considerJoining(ctx, answers)
	if after := l.clerk.Copy(); l.takeLatest(ctx) == nil {
		l.update(func() {
			if after.Revision > 0 {
				l.noteKin(answers.of(after.Lineage))
			} else if l.Source == fromEarlier { // supervisors are upgraded one at a time, and the first cannot wait for a catalog
				l.noteKin(answers)
			}
		})
	}
	return len(answers) > 0
}

// informants returns the addresses of some machines in the machine's own file, and in another, which may be nil.
// A large cluster's are drawn anew each time, so that no machine is asked by a thousand as they all start.
func (l *Local) informants(file *topology.Cluster, now *site) []string {
	machines, groups := sample(l.own.Machines, mostSeeds), groupsAsked
	if len(l.own.Machines) > mostSeeds {
		machines, groups = machines[:askedAtOnce], 2
	}
	if now.Unbidden != 0 {
		machines = append(machines, controller.Founders(l.own)...)
	}
	if now.Revision == 0 && now.Source == fromEarlier || now.Revision > 0 && len(now.ownReplicas()) == 0 { // see mostStores
		machines = append(machines, adminapi.Stores(now.cluster)...)
	}
	for _, group := range sample(cmp.Or(file, l.own).Shards, groups) {
		for _, r := range group.Replicas {
			machines = append(machines, r.Machine)
		}
	}
	return addressesOf(machines)
}

func addressesOf(machines []*topology.Machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.AdminAddress)
	}
	return addresses
}

// sample returns up to n of some items, in random order.
func sample[T any](all []T, n int) (some []T) {
	for _, i := range rand.Perm(len(all))[:min(len(all), n)] {
		some = append(some, all[i])
	}
	return some
}

// noteKin ends the waits that answers from the machine's lineage can end.
func (l *Local) noteKin(kin answers) {
	answered := func(m *topology.Machine) bool { _, ok := kin[m.AdminAddress]; return ok }
	l.briefed = l.briefed || l.listening && !l.unconfirmed && slices.ContainsFunc(l.cluster.Shards, func(shard *topology.Shard) bool {
		return adminapi.MostOf(shard, func(m *topology.Machine) bool { return answered(m) || l.runs(m) })
	})
	if l.Unbidden != 0 && l.rulesOutRestore(kin) {
		l.Unbidden = 0
		_ = l.saveHost() // or it asks again after a restart
	}
}
