package host

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/trust"
)

// A machine that a command has dropped keeps its certificate. So its name, and any other that the certificate has, go into the catalog,
// and each supervisor lists those names in a file that its processes read with their certificates.
const removedFile = "removed-machines"

// The directory's cluster.yaml has them too, since a restore may be given only a copy of that.
// Earlier releases wrote them in this comment.
var removedLine = regexp.MustCompile("(?m)^# A restore with this file shuts out the machines that have left:(.*)\n")

func (s *site) saveRemoved() error {
	names := s.Removed
	if len(names) == 0 {
		return os.RemoveAll(s.dir.path(removedFile))
	}
	return s.dir.writeFile(s.dir.path(removedFile), []byte(strings.Join(names, "\n")+"\n"))
}

// removedIn returns the machines that a file names as having left, in its setting or its comment.
func removedIn(c *topology.Cluster) []string {
	text, _ := os.ReadFile(c.Path) // it has just been loaded
	if found := removedLine.FindSubmatch(text); found != nil {
		return slices.Concat(c.Removed, strings.Fields(string(found[1])))
	}
	return c.Removed
}

// restoredRemovals adds to a backup's the machines that the own file names as removed, and those that it has lost since, if it is later.
func restoredRemovals(own *topology.Cluster, o MachineOptions) []string {
	names := slices.Concat(o.Removed, removedIn(own))
	text, _ := os.ReadFile(o.Layout) // the founder says what is wrong with the backup
	if saved, err := own.ParseLater(text); err == nil && saved.Generation < own.Generation {
		for _, m := range saved.Machines {
			if own.MachineAt(m.AdminAddress) == nil { // one that only has a new name may keep its certificate
				names = append(names, m.Name)
			}
		}
	}
	return names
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
