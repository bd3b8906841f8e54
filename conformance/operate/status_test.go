package operate

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestAShardThatTakesNoWritesIsNotHealthy(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, budget: 64MiB}]"})
	client, err := host.OpenDir(c.Dir)
	check(t, err)
	shard := shardclient.ForCommand(client.Cluster, client.Cluster.Default(), nil)
	defer shard.Close()
	do := func(op shardapi.Op, body []byte) {
		c.WaitFor("a step", func(adminapi.Status) bool {
			return shard.Do(t.Context(), op, body, admission.Ticket{Level: admission.Normal, Cost: 1}).Code == shardapi.OK
		})
	}
	shows := func(word, advice string) {
		t.Helper()
		c.WaitFor(word, func(s adminapi.Status) bool {
			table := run(t, c, "status", "--dir", c.Dir)
			return s.Shards[0].Committing && s.Shards[0].Healthy == (word == "healthy") && strings.Contains(table, word) && strings.Contains(table, advice)
		})
	}
	do(shardapi.OpBeginLoad, []byte("import"))
	shows("LOADING", "keyspace import")
	do(shardapi.OpEndLoad, []byte{0})
	do(shardapi.OpFence, shardapi.Fence{Level: shardapi.NoWrites}.Append(nil))
	shows("FENCED", "keyspace reopen")
	do(shardapi.OpFence, shardapi.Fence{}.Append(nil))
	shows("healthy", "")

	for i := range 4 {
		put(t, c.Client(""), fmt.Sprint(i), noise(512<<10))
	}
	c.Stop()
	write(t, c.ConfigFile, "shards: [{name: default, budget: 1MiB}]")
	c.Up()
	shows("FULL", "raise its budget")
}

// noise is a value that cannot be packed.
func noise(size int) string {
	value := make([]byte, size)
	_, _ = rand.Read(value) // it never fails
	return string(value)
}
