package host

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// A machine that a command has dropped keeps its certificate. So its name goes into the cluster's heritage,
// and each supervisor lists those names in a file that its processes read with their certificates.
const removedFile = "removed-machines"

// The directory's cluster.yaml has them too, since a restore may be given only a copy of that.
// They are in a comment, because an earlier release that reads the file refuses the setting `removed`.
const removedComment = "# A restore with this file shuts out the machines that have left:"

var removedLine = regexp.MustCompile("(?m)^" + regexp.QuoteMeta(removedComment) + "(.*)\n")

// removed leaves out the machines that have been added again.
func (s *site) removed() []string {
	return slices.DeleteFunc(s.Heritage.Removals.Names(), func(name string) bool { return s.cluster.Machine(name) != nil })
}

func (s *site) saveRemoved() error {
	names := s.removed()
	if len(names) == 0 {
		return os.RemoveAll(s.dir.path(removedFile))
	}
	return s.dir.writeFile(s.dir.path(removedFile), []byte(strings.Join(names, "\n")+"\n"))
}

// namingRemoved returns a cluster file whose comment is current.
func (s *site) namingRemoved(text []byte) []byte {
	text = removedLine.ReplaceAll(text, nil)
	if names := s.removed(); len(names) > 0 {
		return append(fmt.Appendln(nil, removedComment, strings.Join(names, " ")), text...)
	}
	return text
}

// updateRemovedComment changes nothing else in cluster.yaml, and does not create it.
func (s *site) updateRemovedComment() error {
	old, err := os.ReadFile(s.dir.clusterFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if text := s.namingRemoved(old); err == nil && !bytes.Equal(text, old) {
		return s.dir.writeFile(s.dir.clusterFile(), text)
	}
	return err
}

// removedIn returns the machines that a file names as having left, in its setting or its comment.
func removedIn(c *topology.Cluster) []string {
	text, _ := os.ReadFile(c.Path) // it has just been loaded
	if found := removedLine.FindSubmatch(text); found != nil {
		return slices.Concat(c.Removed, strings.Fields(string(found[1])))
	}
	return c.Removed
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
		return o.Removals.Dropping(saved, own).Adding(removedIn(own))
	}
	return o.Removals.Adding(removedIn(own))
}

// openTrust returns the certificates with which a machine here serves.
func (s *site) openTrust(m *topology.Machine) (*trust.Store, error) {
	store, err := trust.Open(m.TLS.ShuttingOut(s.dir.path(removedFile)))
	if err != nil {
		return nil, err
	}
	if err := s.cluster.CheckCertificate(store.Name(), m.Name); err != nil {
		return nil, fmt.Errorf("%w: give %s its own, which `keyspace certs` makes", err, m.Name)
	}
	return store, nil
}
