package traffic

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/keyspace.git/internal/cluster/quota"
)

// A Snapshot is what a router tells `keyspace top`.
type Snapshot struct {
	Shards []Report    `json:"shards"`
	Caps   []quota.Cap `json:"caps"`
}

// WriteTop writes the busiest shards and the heaviest tenants of all the routers,
// up to rows of each, and the caps in force.
func WriteTop(w io.Writer, routers []Snapshot, rows int) error {
	var reports []Report
	for _, router := range routers {
		reports = append(reports, router.Shards...)
	}
	shards := Merge(reports)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	writeShards(table, shards, rows)
	writeTenants(table, shards, rows)
	writeCaps(table, routers)
	return table.Flush()
}

func writeShards(w io.Writer, shards []Report, rows int) {
	var more string
	if len(shards) > rows {
		more = fmt.Sprintf("and %d quieter shards\n", len(shards)-rows)
		shards = slices.SortedStableFunc(slices.Values(shards), func(a, b Report) int {
			return cmp.Compare(b.Rates[OK]+b.Shed()+b.failed(), a.Rates[OK]+a.Shed()+a.failed())
		})[:rows]
	}
	fmt.Fprint(w, "SHARD\tOK/s\tREFUSED/s\tNO SPACE/s\tCAPPED/s\tFAILED/s\tWRITE P99\tREAD P99\tQUEUED\tQUEUE DELAY\tLIMITED BY\n")
	for _, r := range shards {
		delay := r.Waited / time.Duration(max(r.Served, 1))
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%s\t%d\t%v\t%s\n", r.Shard,
			r.Rates[OK], r.Rates[Refused], r.Rates[NoSpace], r.Rates[Capped], r.failed(),
			p99Cell(r.Writes), p99Cell(r.Reads), r.Waiting, delay.Round(100*time.Microsecond), printable(cmp.Or(r.LimitedBy, "-")))
	}
	fmt.Fprintln(w, more)
}

func (r Report) failed() float64 { return r.Rates[Unavailable] + r.Rates[Unknown] }

func p99Cell(h Histogram) string {
	if h == (Histogram{}) {
		return "-"
	}
	return h.P99().String()
}

func writeTenants(w io.Writer, shards []Report, rows int) {
	byRow := map[string]*Tenant{}
	for _, r := range shards {
		for _, t := range r.Heaviest {
			row := *t
			row.Name = printable(cmp.Or(t.Name, "(other keys, or none)")) + "\t" + r.Shard
			byRow[row.Name] = &row
		}
	}
	fmt.Fprint(w, "HEAVIEST TENANTS\tSHARD\tOFFERED/s\tSHED/s\tOFFERED MB/s\tBUSIEST WORKLOAD\n")
	for _, t := range heaviest(byRow, rows) {
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.1f\t%s\n", t.Name, t.Requests, t.Shed, t.Cost/1e6, t.busiestWorkload())
	}
}

func writeCaps(w io.Writer, routers []Snapshot) {
	var caps []quota.Cap // with no time
	left, holders := map[quota.Cap]time.Duration{}, map[quota.Cap]int{}
	for _, router := range routers {
		for _, c := range router.Caps {
			remaining := c.For
			c.For = 0
			if holders[c]++; holders[c] == 1 {
				caps = append(caps, c)
			}
			left[c] = max(left[c], remaining)
		}
	}
	if len(caps) == 0 {
		return
	}
	fmt.Fprint(w, "\nCAPPED NAMESPACE\tSHARD\tPUTS/s\tENDS IN\tROUTERS\n")
	for _, c := range caps {
		fmt.Fprintf(w, "%s\t%s\t%d\t%v\t%d of %d\n", printable(c.Namespace), printable(cmp.Or(c.Shard, "all")),
			c.PerSecond, left[c].Round(time.Second), holders[c], len(routers))
	}
}

// printable escapes whatever in a client's text could act on a terminal or a table.
func printable(s string) string { return strings.Trim(strconv.QuoteToASCII(s), `"`) }
