package host

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A machine may have missed a denial. An `apply` of one succeeds only if most machines of every shard have its file.
// So a machine starts its routers once most machines of any one shard have answered, and they deny what
// the latest file among those does. With fewer, no shard has a majority unless it runs without its supervisors.
const briefAgain = 500 * time.Millisecond

// awaitBriefing runs while the supervisor listens, so a command either finds it or has ended its pushes before it asks.
func (l *Local) awaitBriefing(ctx context.Context) {
	for said := false; ; said = true {
		_ = l.keepCertificate() // keepLearning tries again
		l.mu.Lock()
		now := l.site
		l.mu.Unlock()
		latest, enough, err := now.briefing(ctx)
		_ = l.confirmRules(ctx) // keepLearning tries again
		l.mu.Lock()
		if err = cmp.Or(err, l.hearOf(latest)); err == nil && enough && l.cancel != nil {
			l.unbriefed = false
			l.startMissing()
		}
		l.noteDoubt(err)
		waiting := l.unbriefed
		l.mu.Unlock()
		if waiting && !said {
			l.log.Warn("this machine may have missed a denial, so its routers start once most machines of some shard have answered")
		}
		if !waiting || !pause.For(ctx, briefAgain) {
			return
		}
	}
}

// briefing returns the latest file that the site can hear of, or nil if that is its own, and whether enough of that file's machines have answered.
func (s *site) briefing(ctx context.Context) (latest *topology.Cluster, enough bool, err error) {
	client, err := s.asker()
	if err != nil {
		return nil, false, err
	}
	defer client.Close()
	file, after := s.cluster, s.cluster.Generation
	if s.unconfirmed {
		after = -1
	}
	for {
		var machines []*topology.Machine
		for _, shard := range file.Shards {
			for _, r := range shard.Replicas {
				machines = append(machines, r.Machine)
			}
		}
		answers := client.askAll(ctx, machines, after)
		later := latestOf(filesIn(client.heeded(ctx, answers)))
		if later == nil {
			return latest, slices.ContainsFunc(file.Shards, func(shard *topology.Shard) bool { return s.heardMostOf(shard, answers) }), nil
		}
		latest, file, after = later, later, later.Generation
	}
}

// heardMostOf counts the site's own machine too. A new directory does not count, since it may have lost a file.
func (s *site) heardMostOf(shard *topology.Shard, answers map[string]adminapi.MachineFile) bool {
	return adminapi.MostOf(shard, func(m *topology.Machine) bool {
		a, answered := answers[m.Name]
		return answered && !a.Unconfirmed || s.runs(m) && !s.unconfirmed
	})
}

// latestOf returns nil if there are no files.
func latestOf(files []*topology.Cluster) *topology.Cluster {
	if len(files) == 0 {
		return nil
	}
	return slices.MaxFunc(files, func(a, b *topology.Cluster) int { return cmp.Compare(a.Generation, b.Generation) })
}

// hearOf puts a later file's denials in force, which needs none of the checks that its layout does. file may be nil.
func (l *Local) hearOf(file *topology.Cluster) error {
	switch heard := l.Rules.Heard; {
	case file == nil || l.cancel == nil || !l.unconfirmed && file.Generation <= l.cluster.Generation:
		return nil
	case heard != nil && file.Generation <= heard.Generation, heard == nil && file.Admission.LiftedBy(l.Rules.inForce()) == "":
		return nil
	}
	book := *l.Rules
	book.Heard = &heardRules{file.Generation, file.Admission}
	return l.changeRules(&book)
}
