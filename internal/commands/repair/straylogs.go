package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// CheckNoLogIsLeft fails if any machine may have keys of a shard whose split the catalog has forgotten.
// The operator may have its name wrong, so that goes for the log of any other forgotten shard too, unless its label rules it out.
func CheckNoLogIsLeft(ctx context.Context, own *adminapi.Client, state catalog.State, lost *topology.Shard) error {
	file, err := own.Cluster.ParseLater([]byte(state.File))
	if err != nil {
		return err
	}
	found, err := takeCensus(ctx, own, state)
	if err != nil {
		return err
	}
	silent := found.unheard
	for _, m := range file.Machines {
		if _, answers := found.supervisors[m.Name]; !answers {
			silent = append(silent, m.Name)
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("a log of %s may be on the machines that do not answer (%s): start `keyspace host` there. "+
			"If one is gone for good, start it under its name with a new directory", lost.Name, adminapi.Abridge(silent, false))
	}
	for _, name := range slices.Sorted(maps.Keys(found.supervisors)) {
		logs, err := own.Logs(ctx, found.supervisors[name])
		if err != nil {
			return fmt.Errorf("%s does not say which logs it has, which takes a supervisor of this release: %w", name, err)
		}
		for _, log := range logs {
			if mayHaveKeysOf(lost, log, file) {
				return fmt.Errorf("%s has a log of the forgotten shard %s in %q, which may have keys of %s: repeat the split of %[2]s, once the cluster's file has %[1]s. "+
					"To lose that log's keys instead, take its folder out of the machine's directory", name, log.Group, log.Folder, lost.Prefixes[0])
			}
		}
	}
	return nil
}

func mayHaveKeysOf(lost *topology.Shard, log adminapi.IdleLog, file *topology.Cluster) bool {
	switch {
	case log.Group == lost.Name:
		return true
	case file.Shard(log.Group) != nil:
		return false
	case log.Split == nil:
		return !file.NamesAStripe(log.Group)
	}
	return strings.HasPrefix(log.Split.Prefix, lost.Prefixes[0]) || strings.HasPrefix(lost.Prefixes[0], log.Split.Prefix)
}
