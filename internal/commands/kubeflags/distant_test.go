package kubeflags

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestAnotherMachinesRoutersAreRefusedUnlessForced(t *testing.T) {
	const marked = "machines: [a, b, c, {name: api, apiserver: true, runs: routers}]\n"
	const loopback = "machines: [{name: a, address: 127.0.0.1}, {name: b, address: 127.0.0.2}, {name: c, address: 127.0.0.3}]"
	lanes := func(leases, events string) string {
		return "lanes: [{name: leases, shards: [leases]" + leases + "}, {name: events, shards: [events]" + events + "}, {name: main, shards: [pods, nodes, default], unified: true}]"
	}
	for name, c := range map[string]struct {
		file, machine  string
		unified        bool
		refused, noted bool
	}{
		"routers on the stores":         {file: "machines: [a, b, c]", refused: true},
		"their unified ports":           {file: "machines: [a, b, c]", unified: true, refused: true},
		"a store with too few":          {file: "machines: [a, b, c]", machine: "a", refused: true},
		"a marked machine":              {file: marked, machine: "api"},
		"its unified ports":             {file: marked, machine: "api", unified: true},
		"a machine that is not marked":  {file: marked, machine: "a", refused: true},
		"a lease lane placed elsewhere": {file: marked + lanes(", machines: [a, b]", ""), machine: "api", refused: true},
		"only Events go elsewhere":      {file: marked + lanes("", ", machines: [a, b]"), machine: "api", noted: true},
		"one machine":                   {file: "machines: [a]"},
		"machines on one computer":      {file: loopback},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, err := topology.Parse([]byte(c.file))
			if err != nil {
				t.Fatal(err)
			}
			o := Options{Machine: cluster.Machine(c.machine), UnifiedOnly: c.unified}
			flags, notes, err := For(cluster, o)
			if (err != nil) != c.refused || (flags == nil) != c.refused || (notes != nil) != c.noted || c.refused && !strings.Contains(err.Error(), "--force") {
				t.Errorf("got %v with %q and %v", flags, notes, err)
			}
			o.Force = true
			flags, notes, err = For(cluster, o)
			if err != nil || flags == nil || (notes != nil) != (c.refused || c.noted) {
				t.Errorf("forced, got %v with %q and %v", flags, notes, err)
			}
		})
	}
}

// An operator who starts from the first cluster file of a page, or from the one in deploy/, needs no --force.
func TestTheManualsClusterFilesGiveEachApiserverItsOwnRouters(t *testing.T) {
	for _, name := range []string{"docs/running.md", "docs/cluster-file.md", "deploy/cluster.yaml"} {
		text, err := os.ReadFile("../../../" + name)
		if err != nil {
			t.Fatal(err)
		}
		if strings.HasSuffix(name, ".md") {
			text = regexp.MustCompile("(?s)```yaml\n(.*?) *```").FindSubmatch(text)[1]
		}
		cluster, err := topology.Parse(text)
		if err != nil || len(cluster.Apiservers()) < 2 {
			t.Fatalf("%s has too few apiservers, or: %v", name, err)
		}
		for _, m := range cluster.Apiservers() {
			flags, _, err := For(cluster, Options{Machine: m})
			all := strings.Join(flags, " ")
			if err != nil || strings.Count(all, "://") != strings.Count(all, "://"+m.Host+":") {
				t.Errorf("%s: %s gets %s, and %v", name, m.Name, all, err)
			}
		}
	}
}
