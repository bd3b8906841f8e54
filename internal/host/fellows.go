package host

import (
	"errors"
	"slices"

	"example.com/keyspace.git/internal/host/adminapi"
)

// The machines of one restore each take an epoch from their own clock, and a command may change the file before the last is restored.
// That one would take the others for left behind. So a machine waits to hear from each of its fellows, and until then
// it takes the epoch of any machine with the layout that it was restored with, whichever file it runs by now.

// restoring is a restore that this machine has not seen the end of.
type restoring struct {
	Began   uint64   `json:"began,omitempty"` // the epoch that this machine was restored in
	Places  string   `json:"places"`
	Awaited []string `json:"awaited"` // machines with replicas that have not answered in this one's epoch
}

func (r restoring) includes(layout string) bool {
	return len(r.Awaited) > 0 && adminapi.PlacesIn(layout) == r.Places
}

func epochOf(h adminapi.Heritage) adminapi.Heritage {
	return adminapi.Heritage{Epoch: h.Epoch, Restored: h.Restored}
}

// noteRestore follows a founding, which begins an epoch only if it is from a backup.
func (s *site) noteRestore() {
	if s.Heritage.Restored = s.Heritage.Epoch; s.Heritage.Epoch == 0 {
		return
	}
	s.Restoring = restoring{Began: s.Heritage.Epoch, Places: adminapi.PlacesIn(adminapi.LayoutName(s.cluster))}
	for _, m := range s.cluster.Machines {
		if !s.runs(m) && len(replicasOn(s.cluster, m)) > 0 {
			s.Restoring.Awaited = append(s.Restoring.Awaited, m.Name)
		}
	}
}

// isRestoredWithout reports whether most of the fellows that this machine has heard have been restored again, with an older file.
// The awaited ones then belong to that restore. One alone may only have lost its disk.
func (s *site) isRestoredWithout(answers map[string]adminapi.MachineFile) bool {
	var heard, again int
	for _, m := range adminapi.Stores(s.cluster) {
		if s.runs(m) || slices.Contains(s.Restoring.Awaited, m.Name) {
			continue
		}
		heard++
		if a := answers[m.Name]; a.RestoredIn > s.Heritage.Epoch && a.Generation < s.cluster.Generation && s.Restoring.includes(a.Layout) {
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
		l.Restoring = restoring{}
		return l.saveHost()
	}
	awaited := slices.DeleteFunc(slices.Clone(l.Restoring.Awaited), func(name string) bool {
		a, answered := answers[name]
		if !answered || a.Unconfirmed {
			return l.cluster.Machine(name) == nil
		}
		if l.Restoring.includes(a.Layout) {
			err = errors.Join(err, l.addHeritage(epochOf(a.Heritage)))
		}
		return a.Heritage.Epoch >= l.Heritage.Epoch
	})
	if len(awaited) == len(l.Restoring.Awaited) {
		return err
	}
	if l.Restoring.Awaited = awaited; len(awaited) == 0 {
		l.Restoring = restoring{}
	}
	return errors.Join(err, l.saveHost())
}
