package rig

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// summary is what was played, what came of it, and what each machine used during the flood.
func (r *rig) summary(result *report.Report, began time.Time) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s on %s, calls %s, TLS %t, layout %s, %.0f Mbit/s, seed %d, %s of flood (ready in %.0fs, %.0fs in all)\n%s",
		r.Plan.Scenario, cmp.Or(r.Etcd, r.Keyspace), r.Plan.Calls, !r.Plaintext, r.Layout, r.linkMbit(), r.Plan.Seed, r.Plan.Flood,
		result.Start.Sub(began).Seconds(), time.Since(began).Seconds(), result.Brief())
	if r.LossPercent > 0 {
		fmt.Fprintf(&b, "lost %g%% of the packets to %s: %d\n", r.LossPercent, cmp.Or(strings.Join(r.LossAt, " and "), "every machine"), result.Counts[record.PacketsLost])
	}
	fmt.Fprintln(&b, "machine: MB/s out/in, GB, cores busy (* leads at the end)")
	for _, m := range r.machines() {
		fmt.Fprintln(&b, r.usage(m, result.Flood()))
	}
	return b.String()
}

func (r *rig) usage(m *machine, seconds record.Record) string {
	var sent, received, resident, busy float64
	kinds, n := map[string]float64{}, float64(len(seconds))
	for _, second := range seconds {
		used := second.Machines[m.name]
		sent, received = sent+float64(used.SentBytes)/n, received+float64(used.ReceivedBytes)/n
		resident = max(resident, float64(used.ResidentBytes))
		for kind, cpu := range used.CPU {
			kinds[kind] += cpu.Seconds() / n
			busy += cpu.Seconds() / n
		}
	}
	var line strings.Builder
	fmt.Fprintf(&line, "%s: %.0f/%.0f, %.1f, %.1f of %d:", m.name, sent/1e6, received/1e6, resident/1e9, busy, len(m.cores))
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		if kinds[kind] >= 0.05 {
			fmt.Fprintf(&line, " %s%s %.1f", kind, strings.Repeat("*", leaders(r.status, m, kind)), kinds[kind])
		}
	}
	return line.String()
}

// leaders counts a shard's leaders on a machine.
func leaders(status adminapi.Status, m *machine, name string) (n int) {
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			if shard.Name == name && replica.Machine == m.name && replica.Role == "leader" {
				n++
			}
		}
	}
	return n
}
