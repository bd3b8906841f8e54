package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/version"
)

// A versionGate is a replica's part in raising the cluster version; package version has the protocol. Its one
// fact is the version that the log requires. It refuses builds below that, and a leader stamps entries until that is in force.
type versionGate struct {
	log   *wal.Log
	older atomic.Int64 // connections with builds that lack this one's newest version
	open  context.Context
	shut  context.CancelFunc // ends open, and so those connections
}

func newVersionGate(log *wal.Log) *versionGate {
	g := &versionGate{log: log}
	g.open, g.shut = context.WithCancel(context.Background())
	return g
}

func (g *versionGate) least() version.Number { return max(version.Oldest, g.log.Required()) }

func (g *versionGate) require(n version.Number) error {
	var err error
	if n > g.least() {
		err = g.log.Require(n)
	}
	if max(n, g.least()) > version.Oldest {
		g.shut()
	}
	return err
}

// raise is require for an operator's order, which must not shut out a build that is in use.
func (g *versionGate) raise(n version.Number) error {
	if n > g.least() && g.older.Load() > 0 {
		return errors.New("an older build is still connected")
	}
	return g.require(n)
}

// check passes if a connection of a version may be used.
func (g *versionGate) check(n version.Number) error {
	if n < g.least() {
		return fmt.Errorf("this group needs cluster version %d, and the other build speaks only up to %d: install a newer one", g.least(), n)
	}
	return nil
}

// hold calls hangUp if check would fail for a connection before it is released.
func (g *versionGate) hold(n version.Number, hangUp func()) (release func()) {
	if n == version.Newest {
		return func() {}
	}
	g.older.Add(1)
	stop := context.AfterFunc(g.open, hangUp)
	return func() {
		stop()
		g.older.Add(-1)
	}
}

// stamp returns a leader's entry as it goes into the log.
func (g *versionGate) stamp(entry []byte, inForce version.Number) []byte {
	if n := g.least(); n > inForce {
		return n.Stamp(entry)
	}
	return entry
}

// requireNewest has the first leader of a replica that was just founded put the newest version in force.
func requireNewest(cluster *topology.Cluster, id, dataDir string) error {
	log, err := wal.Open(wal.Options{FS: disk.OS(), Dir: dataDir, Identity: identity(cluster, cluster.Replica(id)), WillReadSnapshot: true})
	if err != nil {
		return err
	}
	return errors.Join(log.Require(version.Newest), log.Close())
}

// raiseVersion serves POST /version?to=N, which has a leader put a version in force. It may be repeated, and a late one does nothing.
func raiseVersion(c *core, r *http.Request) error {
	parsed, err := strconv.ParseUint(r.FormValue("to"), 10, 64)
	to := version.Number(parsed)
	inForce := func() bool { return c.store.Load().Stats().Version >= to }
	switch {
	case err != nil || to > version.Newest:
		return fmt.Errorf("%s speaks %v, and not %q", c.ID, version.Spoken(), r.FormValue("to"))
	case inForce():
		return nil
	case c.status().Role != RoleLeader:
		return errNotLeader
	}
	if err := c.versions.raise(to); err != nil {
		return fmt.Errorf("%s: %w", c.ID, err)
	}
	// Only this replica's log requires the version yet, so a leader that follows it must be asked again.
	err = awaitStep(r.Context(), func() bool { return inForce() || c.status().Role != RoleLeader })
	if err == nil && !inForce() {
		return errNotLeader
	}
	return err
}
