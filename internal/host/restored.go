package host

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A restore keeps the cluster's ID and takes its generation back, so machines that it left behind may run
// a file that looks later. So each restore has a name, and a machine with replicas heeds no machine that lacks its name.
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

// heeded returns the answers that count here. A machine without replicas has nothing to lose,
// and may have missed a restore, so it heeds its file's machines with replicas whatever their name.
func (s *site) heeded(answers map[string]adminapi.MachineFile) map[string]adminapi.MachineFile {
	answers, holdsData := maps.Clone(answers), s.isStore(s.Machines[0])
	maps.DeleteFunc(answers, func(name string, a adminapi.MachineFile) bool {
		return s.Restore != "" && a.Restore != s.Restore && !a.Unconfirmed && (holdsData || !s.isStore(name))
	})
	return answers
}

// candidates returns the files among answers that the site may take. Not every restore has a name of its own,
// so one of several machines with replicas hears of a file only from the others, unless it was never restored.
func (s *site) candidates(answers map[string]adminapi.MachineFile) []*topology.Cluster {
	if !s.unconfirmed && !s.Original && s.isStore(s.Machines[0]) && !s.isOnlyStore() {
		answers = maps.Clone(answers)
		maps.DeleteFunc(answers, func(name string, _ adminapi.MachineFile) bool { return !s.isStore(name) })
	}
	return filesIn(answers)
}

// takesOffer reports whether the site may follow a machine that it did not ask. Only a sole machine with replicas
// needs to, and it must know that the offer is not from before a restore.
func (s *site) takesOffer(offer adminapi.ClusterFile) bool {
	return s.isOnlyStore() && (s.Original || s.Restore != "" && offer.Restore == s.Restore)
}

// isStore reports whether the site's file puts a replica on a machine.
func (s *site) isStore(name string) bool {
	return slices.Contains(adminapi.Stores(s.cluster), s.cluster.Machine(name))
}

func (s *site) isOnlyStore() bool {
	return len(adminapi.Stores(s.cluster)) == 1 && s.isStore(s.Machines[0])
}

// restoreOfPeers returns the name that the site should have. It takes a first one from any peer, and another only from a majority.
func (s *site) restoreOfPeers(answers map[string]adminapi.MachineFile) string {
	votes := map[string]int{}
	stores := adminapi.Stores(s.cluster)
	for _, m := range stores {
		a := answers[m.Name]
		if a.Restore == "" || a.Unconfirmed || a.Generation != s.cluster.Generation {
			continue
		}
		if votes[a.Restore]++; s.Restore == "" || 2*votes[a.Restore] > len(stores) {
			return a.Restore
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
