package kubernetes

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/gateway/store"
)

// A gateway takes its copy of the rules for current if the store reports no changes. So no change may be left out.
func TestTheStoreShowsEveryChangeOfTheRules(t *testing.T) {
	t.Parallel()
	const prefix = "/registry/validatingwebhookconfigurations/"
	cluster, backup := harness.Start(t, harness.Options{}), filepath.Join(t.TempDir(), "backup")
	keys := cluster.Client("")
	put := func(name, value string) {
		_, err := keys.Put(t.Context(), prefix+name, value)
		must(t, err)
	}
	var since int64
	expect := func(want string) {
		t.Helper()
		shard := store.Open(t.Context(), cluster.Endpoints(""), nil, slog.New(slog.DiscardHandler))
		var changes store.Changes
		eventually(t, patience, "a connection", func() bool {
			var err error
			changes, err = shard.Changes(t.Context(), prefix, since)
			return err == nil
		})
		values := map[string]string{}
		for name, written := range changes.Written {
			values[name] = string(written.Value)
		}
		got := fmt.Sprint(values, " of ", changes.Count)
		if got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
		since = changes.Revision
	}
	put("a", "strict")
	put("b", "any")
	expect("map[a:strict b:any] of 2")
	expect("map[] of 2")
	out, err := cluster.Run("backup", backup, "--dir", cluster.Dir)
	if err != nil {
		t.Fatalf("backup: %v\n%s", err, out)
	}
	put("a", "lax")
	put("c", "any")
	expect("map[a:lax c:any] of 3")
	_, err = keys.Delete(t.Context(), prefix+"c")
	must(t, err)
	expect("map[] of 2")

	cluster.Stop()
	cluster = harness.Start(t, harness.Options{Args: []string{"--restore", backup}})
	expect("map[a:strict b:any] of 2")
	expect("map[] of 2")
}
