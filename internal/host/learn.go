package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A machine runs a replica, or speaks for the layout, only by a file that it was founded with, was sent, or
// has learnt. A new directory is unconfirmed until then: its own file may be old, or an edit that nobody applied.
//
// A machine can also miss changes. So it asks other machines which file they run, before it starts any
// process and for as long as it lives. If too few answer, a used directory starts all the same, which is
// safe because shards refuse an old map and a replica's old address.
const (
	askTimeout  = time.Second
	askAgain    = 2 * time.Second
	askedAtOnce = 3 // machines, by one that has no replica: there may be thousands of those
)

// An asker is a client with which a site asks the other machines.
type asker struct {
	*adminapi.Client
	site     *site
	known    *adminapi.Heritage // its own, and that of the machines with replicas that have answered
	restores map[uint64]uint64  // what LastRestore has said, by the epoch that was then known
}

func (s *site) asker() (asker, error) {
	client, err := s.client()
	known := s.Heritage
	return asker{client, s, &known, map[uint64]uint64{}}, err
}

// filesOn returns the answers of the machines that this one heeds.
func (c asker) filesOn(ctx context.Context, machines []*topology.Machine, after int) map[string]adminapi.MachineFile {
	return c.heeded(ctx, c.askAll(ctx, machines, after))
}

// askAll is FilesOn for the machines other than this one.
func (c asker) askAll(ctx context.Context, machines []*topology.Machine, after int) map[string]adminapi.MachineFile {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return c.FilesOn(ctx, slices.DeleteFunc(slices.Clone(machines), c.site.runs), after)
}

// informants returns the machines that a site asks, those with replicas first.
func (s *site) informants() []*topology.Machine {
	stores := adminapi.Stores(s.cluster)
	all := slices.Concat(stores, slices.DeleteFunc(slices.Clone(s.cluster.Machines), func(m *topology.Machine) bool { return slices.Contains(stores, m) }))
	all = slices.DeleteFunc(all, s.runs)
	return all[:min(len(all), 2*adminapi.MostAsked)]
}

// A lesson is what a machine makes of the files that others run.
type lesson struct {
	file      *topology.Cluster // the one to run from now on, or nil
	relocated []string          // as the machines that confirmed a new directory have it
	oldCopies []string          // replicas here whose shard has grown and gone on without this directory
	absentIn  *topology.Cluster // the cluster's file, if that lacks this machine
	missed    bool              // file came from other machines, and not from a command
	pushed    bool              // file came from a command
	heritage  adminapi.Heritage // of those that run file
	latest    *topology.Cluster // of all that were heard of, or nil; its denials count even if it cannot be taken
}

// learn chooses among files that other machines run. given is the one that this machine was last given, or nil.
func (c asker) learn(ctx context.Context, given *topology.Cluster, heard []*topology.Cluster) (l lesson, err error) {
	if given == nil && len(heard) == 0 {
		return l, errors.New("no machine that has run the cluster answers: run `keyspace apply` if this one's file names none of them. Only a new cluster needs --init")
	}
	for _, file := range c.bestFirst(heard) {
		self := c.selfIn(file)
		old, inDoubt := c.outgrown(ctx, given, file)
		l.oldCopies = slices.Concat(l.oldCopies, old, inDoubt)
		answers := c.filesOn(ctx, slices.Concat(adminapi.Stores(file), peersOf(file, self)), -1)
		own := given == nil && c.agreesWith(file)
		if refusal := c.checkBacked(file, answers); refusal != nil && !own {
			err = cmp.Or(err, fmt.Errorf("another machine runs generation %d, but %w", file.Generation, refusal))
			continue
		}
		if self == nil || !own && !c.site.runs(self) {
			l.absentIn = file
			return l, fmt.Errorf("the cluster runs generation %d, which has no machine %s at this address: `keyspace apply` adds one", file.Generation, c.site.Machines[0])
		}
		if given == nil && c.isBeingFounded(ctx, file, heritageOf(file, answers)) {
			return l, errors.New("the other machines have been founded, and none that answers has run yet: a new cluster needs --init on each machine")
		}
		if err := c.checkAdoption(ctx, given, file, self, answers); err != nil {
			return l, fmt.Errorf("the cluster runs generation %d, but %w", file.Generation, err)
		}
		if len(inDoubt) > 0 {
			return l, fmt.Errorf("the cluster runs generation %d, but the peers that it gives %s do not all answer", file.Generation, inDoubt[0])
		}
		l.missed, l.heritage = true, heritageOf(file, answers)
		if l.file, l.oldCopies = file, old; own {
			if l.file, err = c.Cluster.WithGeneration(file.Generation).WithAdmission(file.Admission).WithMembersOf(file); err != nil {
				return l, err
			}
		}
		for _, a := range answers {
			if given == nil {
				l.relocated = append(l.relocated, a.Relocated...)
			}
		}
		return l, nil
	}
	return l, err
}

// lessons returns the files that the machine may have to learn, by the answers to a question for later ones.
func (c asker) lessons(ctx context.Context, answers map[string]adminapi.MachineFile) []*topology.Cluster {
	files := c.site.candidates(answers)
	if file := c.outvotedBy(ctx, answers); file != nil {
		files = append(files, file)
	}
	return files
}

// filesIn returns the files that confirmed machines have answered with.
func filesIn(answers map[string]adminapi.MachineFile) (files []*topology.Cluster) {
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		if a := answers[name]; a.Cluster != nil && !a.Unconfirmed && !slices.Contains(files, a.Cluster) {
			files = append(files, a.Cluster)
		}
	}
	return files
}

// bestFirst puts later files first. Those of one generation differ if machines were started with edits.
func (c asker) bestFirst(files []*topology.Cluster) []*topology.Cluster {
	unlike := func(file *topology.Cluster) int { return len(c.Cluster.Readdressed(file)) }
	return slices.SortedStableFunc(slices.Values(files), func(a, b *topology.Cluster) int {
		return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(unlike(a), unlike(b)))
	})
}

// selfIn returns the machine that another file has in this one's place, perhaps by another name, or nil.
func (c asker) selfIn(file *topology.Cluster) *topology.Machine {
	own := c.Cluster.Machine(c.site.Machines[0])
	if m := file.Machine(own.Name); m != nil && m.Host == own.Host {
		return m
	}
	return file.MachineAt(own.AdminAddress)
}

// agreesWith reports whether the machine's own file is the cluster's, but for edits that a machine may take at its start.
func (c asker) agreesWith(file *topology.Cluster) bool {
	own := c.Cluster.WithGeneration(file.Generation)
	return c.site.written >= file.Generation && own.CheckChange(file) == nil && !file.Unsettled() && adminapi.LayoutName(own) == adminapi.LayoutName(file)
}

// checkBacked keeps one machine that comes back from before a restore, or with an abandoned file, from being followed.
// New directories have no say, so they count as agreeing where nobody disagrees.
func (c asker) checkBacked(file *topology.Cluster, answers map[string]adminapi.MachineFile) error {
	stores := adminapi.Stores(file)
	agreeing, blank, disputed := 0, 0, false
	for _, m := range stores {
		switch a, answered := answers[m.Name]; {
		case a.Unconfirmed || c.site.unconfirmed && c.site.runs(m):
			blank++
		case !answered:
		case backs(a, file):
			agreeing++
		default:
			disputed = true
		}
	}
	if agreeing > 0 && !disputed && c.site.unconfirmed {
		agreeing += blank
	}
	if 2*agreeing < len(stores) {
		return fmt.Errorf("only %d of its %d machines with replicas say so", agreeing, len(stores))
	}
	return nil
}

// keepLearning takes a later file whenever the machine's peers turn out to run one.
func (l *Local) keepLearning(ctx context.Context) {
	for round := 1; pause.For(ctx, askAgain); round++ {
		l.mu.Lock()
		now := l.site
		commanded := l.changing.held() && !l.unconfirmed && len(l.sittingOut) == 0
		l.mu.Unlock()
		waiting := cmp.Or(l.admitRenumbered(ctx, &now), l.confirmRules(ctx), l.keepCertificate())
		lesson, err := l.askAround(ctx, &now, round, commanded)
		l.mu.Lock()
		if l.cancel != nil && l.cluster.Generation == now.cluster.Generation && l.unconfirmed == now.unconfirmed { // or a command has been here
			l.noteDoubt(cmp.Or(err, l.follow(lesson), l.hearOf(lesson.latest), waiting))
		}
		if round >= loneRounds {
			l.releaseLoners()
		}
		l.mu.Unlock()
	}
}

// askAround is one round of asking, by a machine that was as now when it began.
// It learns nothing while it is commanded, since a command tells each machine in its turn.
func (l *Local) askAround(ctx context.Context, now *site, round int, commanded bool) (lesson, error) {
	client, err := now.asker()
	if err != nil {
		return lesson{}, err
	}
	defer client.Close()
	given, after := now.cluster, max(now.cluster.Generation, now.disregarded)
	if now.unconfirmed {
		given, after = nil, now.disregarded
	}
	asked := slices.Concat(now.askedIn(round), now.formerLoners())
	all := client.askAll(ctx, asked, after)
	named := maps.Clone(all) // a machine that has left is only told, since it may have been put to another use
	maps.DeleteFunc(named, func(name string, _ adminapi.MachineFile) bool { return now.cluster.Machine(name) == nil })
	answers := client.heeded(ctx, named)
	unsaved := l.noteHeard(now, named)
	if given != nil {
		known := heritageOf(given, named)
		for _, a := range answers {
			if a.Generation > given.Generation { // even if this machine never takes that file
				known.Reserved = max(known.Reserved, a.Generation)
			}
		}
		unsaved = errors.Join(unsaved, l.inherit(now, known), l.hearFellows(named))
	}
	heard, latest := client.lessons(ctx, answers), latestOf(filesIn(answers))
	if offer := l.offered.Load(); len(heard) == 0 && offer != nil && offer.Cluster.Generation > after && !client.isLeftBehind(ctx, offer.Heritage) {
		if latest = cmp.Or(latest, offer.Cluster); client.takesOffer(ctx, offer.Cluster) {
			heard = append(heard, offer.Cluster)
		}
	}
	var learnt lesson
	switch {
	case (len(heard) > 0 || after < 0) && !commanded:
		learnt, err = client.learn(ctx, given, heard)
	case now.unconfirmed: // it still waits to be added
	default:
		client.offerTo(ctx, asked, all)
		err = l.forgetRelocations(now, client.settled(ctx))
	}
	if !commanded {
		learnt.latest = latest
	}
	return learnt, errors.Join(err, unsaved)
}

// follow acts on a lesson while the machine runs.
func (l *Local) follow(lesson lesson) error {
	if l.noteAbsence(lesson); l.dropped {
		l.stopInOrder(l.processes())
	}
	if lesson.file == nil {
		l.barOldCopies(lesson.oldCopies)
		return nil
	}
	return l.changeTo(lesson, func(m topology.Process) bool {
		// Other machines may be learning too, so a replica that serves is restarted only by a command.
		return m.Kind == topology.RouterKind && NeedsRestart(l.cluster, lesson.file, m)
	}, nil)
}

// askedIn returns the machines to ask in one round. They take turns, but those with replicas always ask each other.
func (s *site) askedIn(round int) (asked []*topology.Machine) {
	if stores := adminapi.Stores(s.cluster); slices.ContainsFunc(stores, s.runs) {
		asked = stores
	}
	all := s.informants()
	for i := range min(askedAtOnce, len(all)) {
		if m := all[(round*askedAtOnce+i)%len(all)]; !slices.Contains(asked, m) {
			asked = append(asked, m)
		}
	}
	return asked
}

// offerTo shows this machine's file to those that have answered with an older one, which may name nobody to ask.
// One that has no replica now may have had one in that file.
func (c asker) offerTo(ctx context.Context, asked []*topology.Machine, answers map[string]adminapi.MachineFile) {
	if slices.ContainsFunc(adminapi.Stores(c.Cluster), c.site.runs) {
		c.offer(ctx, slices.DeleteFunc(slices.Clone(asked), func(m *topology.Machine) bool {
			a, answered := answers[m.Name]
			return !answered || a.Unconfirmed || a.Generation >= c.Cluster.Generation || a.Heritage.Epoch > c.site.Heritage.Epoch
		}))
	}
}

// offer reports no failure, since a later round makes up for it.
func (c asker) offer(ctx context.Context, machines []*topology.Machine) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var offering sync.WaitGroup
	for _, m := range machines {
		offering.Go(func() {
			if text, err := c.Cluster.Encode(); err == nil {
				_ = c.Post(ctx, m.AdminAddress, "/offer", adminapi.ClusterFile{Text: string(text), Heritage: c.site.Heritage, Restoring: c.site.Restoring}, nil)
			}
		})
	}
	offering.Wait()
}

// noteAbsence tells a machine that the cluster has dropped from one that it has yet to add.
func (l *Local) noteAbsence(lesson lesson) {
	if lesson.absentIn == nil {
		return
	}
	l.dropped = lesson.absentIn.Generation > l.written
	if l.dropped || !slices.ContainsFunc(l.processes(), isReplica) { // one with replicas may be let in by its peers' own files
		l.disregarded = lesson.absentIn.Generation
	}
	if l.dropped {
		l.log.Warn("the cluster has dropped this machine, so it runs nothing", "generation", lesson.absentIn.Generation)
	}
}

// noteDoubt logs why the machine cannot take the cluster's file, and keeps that for `keyspace status`.
func (l *Local) noteDoubt(err error) {
	if err != nil && err.Error() != l.doubt {
		l.doubt = err.Error()
		l.log.Warn("this machine's cluster file may not be the cluster's", "why", err)
	}
}

func isReplica(m topology.Process) bool { return m.Kind == topology.ReplicaKind }
