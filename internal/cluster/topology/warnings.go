package topology

import (
	"fmt"
	"slices"
	"strings"
)

// Warnings says what is allowed in a cluster file, but is more often a slip than a choice.
func (c *Cluster) Warnings() []string {
	all := []string{c.leftOutShards(), c.sharedAddress(), c.majorityInOneZone(), c.LayoutAdvice()}
	return slices.DeleteFunc(all, func(warning string) bool { return warning == "" })
}

// leftOutShards names the standard shards whose keys the file leaves to the default one.
func (c *Cluster) leftOutShards() string {
	var names []string
	for _, e := range standardShards {
		if resource, ok := standardResources[e.Name]; ok && c.Owner([]byte(c.EtcdPrefix+resource+"/")).Name == defaultShard {
			names = append(names, e.Name)
		}
	}
	if names == nil {
		return ""
	}
	return fmt.Sprintf("A `shards` list replaces the standard one, and this one leaves out %s. Their keys would go to the default shard.", strings.Join(names, ", "))
}

// sharedAddress takes machines at one address for a choice if they were given different ports.
func (c *Cluster) sharedAddress() string {
	first := map[string]*Machine{}
	for _, m := range c.Machines {
		if other := first[m.address(m.firstPort)]; other != nil && !m.Loopback() {
			return fmt.Sprintf("%s and %s both have the address %s, so they would fail together.", other.Name, m.Name, m.Host)
		}
		first[m.address(m.firstPort)] = m
	}
	return ""
}

func (c *Cluster) majorityInOneZone() string {
	if !slices.ContainsFunc(c.Machines, func(m *Machine) bool { return m.Zone != c.Machines[0].Zone }) {
		return ""
	}
	for _, shard := range c.Shards {
		inZone := map[string]int{}
		for _, r := range shard.Replicas {
			if inZone[r.Machine.Zone]++; inZone[r.Machine.Zone] > max(len(shard.Replicas)/2, 1) {
				return fmt.Sprintf("Zone %q has most replicas of %s, which would stop if that zone failed. Spread the machines over three zones.", r.Machine.Zone, shard.Name)
			}
		}
	}
	return ""
}
