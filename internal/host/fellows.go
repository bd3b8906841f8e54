package host

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/host/adminapi"
)

// The machines of one restore each take an epoch from their own clock, and a command may change the file before the last is restored.
// That one would take the others for left behind. So a machine waits to hear from each of its fellows, and until then
// it takes the epoch of any machine with the layout that it was restored with, whichever file it runs by now.

func epochOf(h adminapi.Heritage) adminapi.Heritage {
	return adminapi.Heritage{Epoch: h.Epoch, Restored: h.Restored}
}

// noteRestore follows a founding, which begins an epoch only if it is from a backup.
func (s *site) noteRestore() {
	if s.Heritage.Restored = s.Heritage.Epoch; s.Heritage.Epoch == 0 {
		return
	}
	s.Restoring = adminapi.Restoring{
		Epochs: map[string]uint64{s.Machines[0]: s.Heritage.Epoch}, Places: adminapi.PlacesIn(adminapi.LayoutName(s.cluster)),
	}.WithEpochsOf(s.Restoring)
	for _, m := range s.cluster.Machines {
		if !s.runs(m) && len(replicasOn(s.cluster, m)) > 0 {
			s.Restoring.Awaited = append(s.Restoring.Awaited, m.Name)
		}
	}
}

// checkAwaited refuses to restore a machine among others that have gone on to a later file, and would not take it for
// one of themselves. It would take them for left behind, and keep rules that they have changed.
func (s *site) checkAwaited(answers map[string]adminapi.MachineFile) error {
	ahead, most := s.storesThat(answers, func(a adminapi.MachineFile) bool {
		awaits := a.Restoring.Includes(adminapi.LayoutName(s.cluster)) && slices.Contains(a.Restoring.Awaited, s.Machines[0])
		return a.Generation > s.cluster.Generation && !awaits
	})
	if !most || len(s.ownReplicas()) == 0 {
		return nil
	}
	return fmt.Errorf("a later cluster file than this one runs on %s: to join that cluster, restore this machine with its current file. "+
		"To restore the whole cluster, first stop `keyspace host` there", adminapi.Abridge(ahead, false))
}

// runsElsewhere reports whether most other machines with replicas run the site's file.
func (s *site) runsElsewhere(answers map[string]adminapi.MachineFile) bool {
	layout := adminapi.LayoutName(s.cluster)
	_, most := s.storesThat(answers, func(a adminapi.MachineFile) bool { return a.Layout == layout })
	return most
}

// storesThat returns the other machines with replicas whose confirmed file passes a test, and whether they are most of those asked.
func (s *site) storesThat(answers map[string]adminapi.MachineFile, pass func(adminapi.MachineFile) bool) (names []string, most bool) {
	var asked int
	for _, m := range s.informants() {
		if !s.isStore(m.Name) {
			continue
		}
		asked++
		if a := answers[m.Name]; !a.Unconfirmed && pass(a) {
			names = append(names, m.Name)
		}
	}
	return names, 2*len(names) > asked
}

// withFellowsEpochs returns the site's restore with all that the machines which run its file have heard of theirs.
func (s *site) withFellowsEpochs(answers map[string]adminapi.MachineFile) adminapi.Restoring {
	all, layout := s.Restoring, adminapi.LayoutName(s.cluster)
	for _, a := range answers {
		if a.Layout == layout {
			all = all.WithEpochsOf(a.Restoring)
		}
	}
	return all
}

// noteEpochs saves those that heard has, for as long as the machine awaits any other.
func (l *Local) noteEpochs(heard adminapi.Restoring) error {
	all := l.Restoring.WithEpochsOf(heard)
	if len(all.Awaited) == 0 || maps.Equal(all.Epochs, l.Restoring.Epochs) {
		return nil
	}
	l.Restoring = all
	return l.saveHost()
}

// isRestoredWithout reports whether most of the fellows that this machine has heard have been restored again, with an older file.
// The awaited ones then belong to that restore, and may be the ones to tell of it. One alone may only have lost its disk.
func (s *site) isRestoredWithout(answers map[string]adminapi.MachineFile) bool {
	var told adminapi.Restoring
	for _, a := range answers {
		if a.Generation < s.cluster.Generation && s.Restoring.Includes(a.Layout) {
			told = told.WithEpochsOf(a.Restoring)
		}
	}
	var heard, again int
	for _, m := range adminapi.Stores(s.cluster) {
		if s.runs(m) || slices.Contains(s.Restoring.Awaited, m.Name) {
			continue
		}
		heard++
		if told.Epochs[m.Name] > s.Heritage.Epoch {
			again++
		}
	}
	return again > 1 && 2*again > heard
}

// hearFellows takes the epoch of the awaited machines that have been restored, and stops waiting for those that share this one's or have been dropped.
func (l *Local) hearFellows(answers map[string]adminapi.MachineFile) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel == nil {
		return nil
	}
	if l.isRestoredWithout(answers) {
		l.Restoring = adminapi.Restoring{}
		return l.saveHost()
	}
	err = l.noteEpochs(l.withFellowsEpochs(answers))
	awaited := slices.DeleteFunc(slices.Clone(l.Restoring.Awaited), func(name string) bool {
		a, answered := answers[name]
		if !answered || a.Unconfirmed {
			return l.cluster.Machine(name) == nil
		}
		if l.Restoring.Includes(a.Layout) {
			err = errors.Join(err, l.addHeritage(epochOf(a.Heritage)))
		}
		return a.Heritage.Epoch >= l.Heritage.Epoch
	})
	if len(awaited) == len(l.Restoring.Awaited) {
		return err
	}
	if l.Restoring.Awaited = awaited; len(awaited) == 0 {
		l.Restoring = adminapi.Restoring{}
	}
	return errors.Join(err, l.saveHost())
}
