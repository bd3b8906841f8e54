package host

import (
	"os"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// A machine that a command has dropped keeps its certificate. So its name goes into the cluster's heritage,
// and each supervisor lists those names in a file that its processes read with their certificates.
const removedFile = "removed-machines"

// saveRemoved leaves out the machines that have been added again.
func (s *site) saveRemoved() error {
	names := slices.DeleteFunc(s.Heritage.Removals.Names(), func(name string) bool { return s.cluster.Machine(name) != nil })
	if len(names) == 0 {
		return os.RemoveAll(s.dir.path(removedFile))
	}
	return s.dir.writeFile(s.dir.path(removedFile), []byte(strings.Join(names, "\n")+"\n"))
}

// keepCertificate takes the name in a member's own certificate off the list, as it must after a
// rename, or if it shared the certificate of a machine that has left. The others hear of it when they next ask.
func (l *Local) keepCertificate() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel == nil || l.unconfirmed || l.dropped {
		return nil
	}
	return l.addHeritage(adminapi.Heritage{Removals: l.Heritage.Removals.Keeping(l.certificates.Name())})
}

// restoredRemovals adds to a backup's the machines that the own file names as removed, and those that it has lost since, if it is later.
func restoredRemovals(own *topology.Cluster, o MachineOptions) adminapi.Removals {
	text, _ := os.ReadFile(o.Layout) // the founder says what is wrong with the backup
	if saved, err := own.ParseLater(text); err == nil && saved.Generation < own.Generation {
		return o.Removals.Dropping(saved, own).Adding(own.Removed)
	}
	return o.Removals.Adding(own.Removed)
}

// openTrust returns the certificates with which a machine here serves.
func (s *site) openTrust(m *topology.Machine) (*trust.Store, error) {
	return trust.Open(m.TLS.ShuttingOut(s.dir.path(removedFile)))
}
