package topology

import (
	"os"
	"path/filepath"
	"testing"
)

// A file can have data behind it and no placement: it was written by hand, or `keyspace up` has dropped that.
func TestOnlyAFileWithNoIDGetsStripesUnasked(t *testing.T) {
	name := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(name, []byte("id: founded\nmachines: [a, b, c, d, e]\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for how, load := range map[string]func() (*Cluster, error){
		"on machines": func() (*Cluster, error) { return Load(name) },
		"on loopback": func() (*Cluster, error) { return LoadLocal(name, Local{Port: DefaultPort, ID: "founded"}) },
	} {
		c, err := load()
		if err != nil {
			t.Fatal(err)
		}
		if n := len(c.Shard("events").Stripes); n > 0 {
			t.Errorf("%s, its events get %d stripes, which do not fit its data", how, n)
		}
	}
}
