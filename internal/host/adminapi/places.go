package adminapi

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
)

// CheckPlaces fails if a command that goes by the client's file could miss one of the processes that count.
// That file may be from before a change, or have one that is not yet made.
func (c *Client) CheckPlaces(ctx context.Context, counts func(topology.Process) bool) error {
	holder, running := c.newestFile(ctx)
	if running == nil {
		return ctx.Err()
	}
	listed := c.Cluster.Processes()
	for _, p := range running.Processes() {
		if !counts(p) || slices.ContainsFunc(listed, func(own topology.Process) bool { return own.ID == p.ID && own.AdminAddress == p.AdminAddress }) {
			continue
		}
		if running.Generation > c.Cluster.Generation {
			return fmt.Errorf("this cluster file is out of date, since %s runs generation %d, which has %s on %s: use cluster.yaml from the directory of %[1]s. "+
				"If a restore has left that machine behind, stop `keyspace host` there instead", holder, running.Generation, p.ID, p.Machine.Name)
		}
		// The machines that answer may have missed a change, so their file must prove itself.
		if _, err := c.Report(ctx, p.ID, p.AdminAddress); err == nil {
			return fmt.Errorf("%s runs on %s, and this cluster file does not have it there: use cluster.yaml from the directory of %s", p.ID, p.Machine.Name, holder)
		}
	}
	return ctx.Err()
}

// newestFile returns the latest file that a confirmed machine runs, or nil. It also asks the machines that only such a file names.
func (c *Client) newestFile(ctx context.Context) (holder string, newest *topology.Cluster) {
	asked := map[string]bool{}
	for file := c.Cluster; file != nil; file = newest {
		machines := slices.DeleteFunc(slices.Clone(file.Machines), func(m *topology.Machine) bool { return asked[m.AdminAddress] })
		if len(machines) == 0 {
			break
		}
		for _, m := range machines {
			asked[m.AdminAddress] = true
		}
		asking, cancel := context.WithTimeout(ctx, supervisorTimeout)
		answers := c.FilesOn(asking, machines, -1)
		cancel()
		for _, name := range slices.Sorted(maps.Keys(answers)) {
			if a := answers[name]; a.Cluster != nil && !a.Unconfirmed && (newest == nil || a.Generation > newest.Generation) {
				holder, newest = name, a.Cluster
			}
		}
	}
	return holder, newest
}
