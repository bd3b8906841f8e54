package share

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

// Every supervisor and process reads each file, and the command reviews it.
func BenchmarkAChangeOn300Machines(b *testing.B) {
	text := []byte("machines:\n")
	for i := range 300 {
		text = fmt.Appendf(text, "  - {name: m%d, zone: z%d}\n", i, i%3)
	}
	text, err := topology.Plan(text)
	if err != nil {
		b.Fatal(err)
	}
	var c *topology.Cluster
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			if c, err = topology.ParseSaved(text); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("review", func(b *testing.B) {
		sizes := Sizes{"": {64 << 30, 1 << 40}}
		for b.Loop() {
			for _, m := range c.Machines {
				_ = sizes.CheckFit(c, m)
			}
			for _, shard := range c.Shards {
				sizes.Budget(c, shard)
			}
		}
	})
}
