package host

import (
	"os"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/trust"
)

// A machine that a command has dropped keeps its certificate. So its name goes into the cluster's heritage,
// and each supervisor lists those names in a file that its processes read with their certificates.
const removedFile = "removed-machines"

// saveRemoved leaves out the machines that have been added again.
func (s *site) saveRemoved() error {
	names := slices.DeleteFunc(slices.Clone(s.Heritage.Removed), func(name string) bool { return s.cluster.Machine(name) != nil })
	if len(names) == 0 {
		return os.RemoveAll(s.dir.path(removedFile))
	}
	return s.dir.writeFile(s.dir.path(removedFile), []byte(strings.Join(names, "\n")+"\n"))
}

// openTrust returns the certificates with which a machine here serves.
func (s *site) openTrust(m *topology.Machine) (*trust.Store, error) {
	return trust.Open(m.TLS.ShuttingOut(s.dir.path(removedFile)))
}
