package kubeflags

import (
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestStripesOfACachedResourceGetAdvice(t *testing.T) {
	for shards, named := range map[string]string{
		"[leases, pods, events]": "",
		"[{name: leases, stripes: 2}, pods, {name: events, stripes: 3}]": "",
		"[leases, {name: pods, stripes: 3}, {name: events, stripes: 3}]": "stripe of pods is down",
		"[{name: default, stripes: 2}]":                                  "stripe of default is down",
	} {
		cluster, err := topology.Parse([]byte("shards: " + shards))
		if err != nil {
			t.Fatal(err)
		}
		flags, notes, err := For(cluster, Options{})
		note := strings.Join(notes, "\n")
		if err != nil || strings.Contains(note, "ConsistentGetFromCache=false") != (named != "") || !strings.Contains(note, named) {
			t.Errorf("%s: got the notes %q, and %v", shards, notes, err)
		}
		if strings.Contains(strings.Join(flags, " "), "feature-gates") {
			t.Errorf("%s: an apiserver before 1.38 would not start with %q", shards, flags)
		}
	}
}
