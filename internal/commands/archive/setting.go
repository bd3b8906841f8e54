package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A setting is what the cluster was from some time on, and how much of it was followed.
type setting struct {
	backup.Setting
	LeftOut leftOut `json:"left_out,omitempty"`
}

func (s setting) equal(other setting) bool {
	return s.Layout == other.Layout && maps.Equal(s.Removals, other.Removals) && slices.Equal(s.LeftOut, other.LeftOut)
}

// settingAt returns the setting of a time, or the first for a time before any.
func (c contents) settingAt(ctx context.Context, s Storage, at stamp) (found setting, _ *topology.Cluster, err error) {
	if len(c.settings) == 0 {
		return found, nil, fmt.Errorf("%v has no *.setting file", s)
	}
	later, _ := slices.BinarySearch(c.settings, at+1)
	if err := readJSON(ctx, s, settingFile(c.settings[max(later-1, 0)]), &found); err != nil {
		return found, nil, err
	}
	cluster, err := topology.ParseSaved([]byte(found.Layout))
	return found, cluster, err
}

// leftOut are the prefixes whose keys an archive does without, in order.
type leftOut []string

// passing returns the prefixes of Events and node Leases, which Kubernetes soon replaces.
func passing(c *topology.Cluster) leftOut {
	return leftOut{c.EtcdPrefix + "events/", c.EtcdPrefix + "leases/kube-node-lease/"}
}

func (l leftOut) ranges() (ranges []shardapi.KeyRange) {
	for _, prefix := range l {
		bare := []byte(strings.TrimSuffix(prefix, "/")) // which goes to the same shard
		ranges = append(ranges, etcdwire.KeyRange(bare, nil), prefixRange(prefix))
	}
	return ranges
}

// rest returns the ranges of all other keys.
func (l leftOut) rest() []shardapi.KeyRange {
	rest := []shardapi.KeyRange{{}}
	for i, r := range l.ranges() {
		rest[i].End = r.Start
		rest = append(rest, shardapi.KeyRange{Start: r.End})
	}
	return rest
}

// coversAll reports whether a shard has no other keys.
func (l leftOut) coversAll(keys shardapi.Ownership) bool {
	return !slices.ContainsFunc(l.rest(), keys.Overlaps)
}

func prefixRange(prefix string) shardapi.KeyRange {
	return shardapi.KeyRange{Start: []byte(prefix), End: etcdwire.PrefixEnd(prefix)}
}

// addDenials has the choice's layout deny all that may have been denied at any shard's moment.
// A rule reaches the archive some seconds after it came into force, or else at the end of a pause.
func (c *choice) addDenials(ctx context.Context) error {
	times := []stamp{c.at}
	for _, p := range c.named {
		times = append(times, p.at, p.last().at)
	}
	rules := c.cluster.Admission
	for _, at := range slices.Sorted(slices.Values(times)) {
		for _, at := range []stamp{at, stampOf(at.time().Add(settingEvery + segmentEvery))} {
			// The moment's own setting has been read, and damage to another does not bar it.
			if _, then, err := c.settingAt(ctx, c.Storage, at); err == nil && then.Admission.OpenedBy(rules) != "" {
				rules = rules.And(then.Admission)
			}
		}
	}
	if rules.Equal(c.cluster.Admission) {
		return nil
	}
	layout, err := c.cluster.WithAdmission(rules).Encode()
	c.Layout = string(layout)
	return err
}
