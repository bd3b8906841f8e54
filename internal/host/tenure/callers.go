package tenure

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// stillCalling is how long a router whose connection was refused or has ended is taken to run on.
const stillCalling = 2 * time.Second

// A caller is one connection of a router.
type caller struct {
	identity
	hangUp func()
}

// Callers are the routers' connections to a replica. Their lock is never held across a wait.
type Callers struct {
	lineage func() uint64
	grace   time.Duration
	began   time.Time

	mu      sync.Mutex
	file    *topology.Cluster
	open    map[*caller]bool
	lapsing map[string]time.Time // by machine, until when a router that was dropped there may hold its rules
}

// NewCallers returns a replica's side. A router that is dropped while it is connected has grace to finish its calls.
func NewCallers(file *topology.Cluster, grace time.Duration) *Callers {
	return &Callers{lineage: file.Kin.Lineage, grace: grace, began: time.Now(), file: file, open: map[*caller]bool{}, lapsing: map[string]time.Time{}}
}

// dropsLocked does not take a router for dropped that may only have a later file.
func (all *Callers) dropsLocked(c *caller) bool {
	if at := all.file.MachineOf(c.id); at != nil && at.Name == c.machine {
		return false
	}
	return all.file.Generation > c.generation
}

// Admit refuses a router that the file has dropped, and calls hangUp if a later one does so before release. Other callers give no name.
func (all *Callers) Admit(name, certificate string, hangUp func()) (release func(), err error) {
	c := &caller{hangUp: hangUp}
	if parts, _ := fmt.Sscanf(name, nameFormat, &c.generation, &c.id, &c.machine); parts < 3 {
		return func() {}, nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if err := all.file.CheckCertificate(certificate, c.machine); err != nil {
		return nil, err
	}
	all.open[c] = true
	if all.dropsLocked(c) {
		all.forgetSoon(c)
		return nil, fmt.Errorf("%s generation %d of the cluster file has no %s on %s", verdict(all.lineage()), all.file.Generation, c.id, c.machine)
	}
	return func() { all.forgetSoon(c) }, nil
}

// forgetSoon counts a router as connected until it would have dialed again.
func (all *Callers) forgetSoon(c *caller) {
	time.AfterFunc(stillCalling, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.open, c)
	})
}

// Follow takes a later file.
func (all *Callers) Follow(file *topology.Cluster) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.file.Routers {
		if at := file.MachineOf(r.ID); at == nil || at.Name != r.Machine.Name {
			all.lapsing[r.Machine.Name] = time.Now().Add(all.lapsesAfter())
		}
	}
	all.file = file
	for c := range all.open {
		if all.dropsLocked(c) {
			time.AfterFunc(all.grace, func() {
				c.hangUp()
				all.forgetSoon(c)
			})
		}
	}
}

// Dropped returns the routers that are still connected or dialing, though the file has dropped them.
func (all *Callers) Dropped() (names []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for c := range all.open {
		if all.dropsLocked(c) {
			names = append(names, c.id+" on "+c.machine)
		}
	}
	return names
}

// Lapsing returns the machines that have lost a router so lately that its rules may not have lapsed, if it runs on.
func (all *Callers) Lapsing() []string {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.lapsing, func(_ string, until time.Time) bool { return time.Now().After(until) })
	return slices.Sorted(maps.Keys(all.lapsing))
}

// lapsesAfter is how long a dropped router's rules may hold.
func (all *Callers) lapsesAfter() time.Duration { return all.grace + stillCalling + Term }

// IsYoung reports whether Lapsing may lack a router that was dropped just before this process started.
func (all *Callers) IsYoung() bool { return time.Since(all.began) <= all.lapsesAfter() }

// Served returns the machines, by router, of those that are connected and that the file does not drop.
func (all *Callers) Served() map[string][]string {
	all.mu.Lock()
	defer all.mu.Unlock()
	served := map[string][]string{}
	for c := range all.open {
		if !all.dropsLocked(c) && !slices.Contains(served[c.id], c.machine) {
			served[c.id] = append(served[c.id], c.machine)
		}
	}
	return served
}
