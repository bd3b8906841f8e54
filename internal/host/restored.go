package host

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"slices"

	"example.com/keyspace.git/internal/host/adminapi"
)

// A restore keeps the cluster's ID and takes its generation back, so machines that it left behind may run
// a file that looks later. So each restore has a name, and a machine that has one heeds no machine that lacks it.
// Machines that were not restored themselves take the name from their peers.

// nameRestore gives the machines of one restore the same name, though each restores alone. layout is the backup's file.
func (s *site) nameRestore(layout string) {
	if len(adminapi.Stores(s.cluster)) == 1 {
		s.Restore = rand.Text()
		return
	}
	text, _ := os.ReadFile(layout) // the founder says what is wrong with the backup
	var places []string
	for _, m := range s.cluster.Processes() {
		if isReplica(m) {
			places = append(places, m.ID+" "+m.Machine.Name)
		}
	}
	slices.Sort(places)
	s.Restore = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(text, places)))
}

func (s *site) heeds(theirs adminapi.ClusterFile) bool {
	return s.Restore == "" || theirs.Restore == s.Restore || theirs.Unconfirmed
}

// heeded returns the answers that count here.
func (s *site) heeded(answers map[string]adminapi.MachineFile) map[string]adminapi.MachineFile {
	answers = maps.Clone(answers)
	maps.DeleteFunc(answers, func(_ string, a adminapi.MachineFile) bool { return !s.heeds(a.ClusterFile) })
	return answers
}

// alike returns the restore of each other machine with replicas that runs the site's generation.
func (s *site) alike(answers map[string]adminapi.MachineFile) (restores []string) {
	for _, m := range adminapi.Stores(s.cluster) {
		if a, answered := answers[m.Name]; answered && !a.Unconfirmed && a.Generation == s.cluster.Generation {
			restores = append(restores, a.Restore)
		}
	}
	return restores
}

// isUpheld reports whether the site's file has a majority of its own machines with replicas, and not by this one alone.
func (s *site) isUpheld(answers map[string]adminapi.MachineFile) bool {
	stores, agreeing := adminapi.Stores(s.cluster), len(s.alike(answers))
	if agreeing > 0 && slices.ContainsFunc(stores, s.runs) {
		agreeing++
	}
	return !s.unconfirmed && 2*agreeing > len(stores)
}

// restoreOfPeers returns the name that the site should have. It takes a first one from any peer, and another only from a majority.
func (s *site) restoreOfPeers(answers map[string]adminapi.MachineFile) string {
	votes := map[string]int{}
	for _, name := range s.alike(answers) {
		if votes[name]++; name != "" && (s.Restore == "" || 2*votes[name] > len(adminapi.Stores(s.cluster))) {
			return name
		}
	}
	return s.Restore
}

// joinRestore saves that name, unless the file has changed since it was as then.
func (l *Local) joinRestore(then *site, name string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if name == l.Restore || l.cancel == nil || l.cluster.Generation != then.cluster.Generation {
		return nil
	}
	l.Restore = name
	return l.saveHost()
}
