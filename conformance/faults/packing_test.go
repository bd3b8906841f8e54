package faults

import (
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/faults/workload"
)

// Dictionaries are learned and fetched while replicas and routers fail and disks are lost. Every value that is read or watched is checked.
func TestPackedValuesMeetFaults(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]layout{"leases": {}, "events": {shard: "events", long: true}, "stripes": {stripes: 3, long: true}} {
		t.Run(name, func(t *testing.T) {
			l.proxied, l.mix = l.stripes == 0, workload.Packable
			play(t, l, func(s *stage) {
				s.eventually("a dictionary is learned", func() bool {
					return slices.ContainsFunc(s.members, func(id string) bool { return strings.Contains(s.Log(id), "learned a dictionary") })
				})
				if l.proxied {
					s.storm(8)
					s.WaitReady()
				}
				s.kill(s.everyone()...)
				s.start(s.everyone()...)
				s.servesEverywhere()
			})
		})
	}
}
