package host

import (
	"fmt"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// No command reaches a router that the cluster has dropped without its supervisor's knowledge, so its rules may be old.
// It says who it is when it dials, and replicas that have the later file turn it away.
const callerFormat = "%d %q %q"

// stillCalling is how long a router whose connection was refused or has ended is taken to run on. One that does dials several times a second.
const stillCalling = 2 * time.Second

// callerName is how a router that starts from a file names itself to replicas.
func callerName(file *topology.Cluster, self topology.Process) string {
	return fmt.Sprintf(callerFormat, file.Generation, self.ID, self.Machine.Name)
}

// A caller is one connection of a router.
type caller struct {
	generation  int
	id, machine string
	hangUp      func()
}

func (c *caller) isDroppedBy(file *topology.Cluster) bool {
	at := file.MachineOf(c.id)
	return file.Generation > c.generation && (at == nil || at.Name != c.machine)
}

// callers are the routers' connections to a replica. Their lock is never held across a wait.
type callers struct {
	mu   sync.Mutex
	file *topology.Cluster
	open map[*caller]bool
}

// admit refuses a router that the file has dropped, and calls hangUp if a later one does so before release. Other callers give no name.
func (all *callers) admit(name, certificate string, hangUp func()) (release func(), err error) {
	c := &caller{hangUp: hangUp}
	if parts, _ := fmt.Sscanf(name, callerFormat, &c.generation, &c.id, &c.machine); parts < 3 {
		return func() {}, nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if err := all.file.CheckCertificate(certificate, c.machine); err != nil {
		return nil, err
	}
	all.open[c] = true
	if c.isDroppedBy(all.file) {
		all.forgetSoon(c)
		return nil, fmt.Errorf("generation %d of the cluster file has no %s on %s", all.file.Generation, c.id, c.machine)
	}
	return func() { all.forgetSoon(c) }, nil
}

// forgetSoon counts a router as connected until it would have dialed again, since a replica that lacks the file may still serve it.
func (all *callers) forgetSoon(c *caller) {
	time.AfterFunc(stillCalling, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.open, c)
	})
}

// follow takes a later file. A router that it drops has as long to finish its calls as its supervisor would give it.
func (all *callers) follow(file *topology.Cluster) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.file = file
	for c := range all.open {
		if c.isDroppedBy(file) {
			time.AfterFunc(stopGrace, func() {
				c.hangUp()
				all.forgetSoon(c)
			})
		}
	}
}

// dropped returns the routers that are still connected or dialing, though the file has dropped them.
func (all *callers) dropped() (names []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for c := range all.open {
		if c.isDroppedBy(all.file) {
			names = append(names, c.id+" on "+c.machine)
		}
	}
	return names
}
