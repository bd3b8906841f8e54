package topology

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// WritePlan prints what each shard owns and what each machine runs.
func (c *Cluster) WritePlan(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	processes := map[*Machine][]string{}
	fmt.Fprintln(w, "SHARD\tCLASS\tREPLICAS\tSTRIPES\tKEYS")
	for _, shard := range c.Shards {
		if shard.Whole == nil {
			keys := cmp.Or(strings.Join(shard.Prefixes, " "), "all others")
			fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", shard.Name, shard.Class, len(shard.Replicas), max(len(shard.Stripes), 1), keys)
		}
		for _, r := range shard.Replicas {
			processes[r.Machine] = append(processes[r.Machine], r.ID)
		}
	}
	for _, r := range c.Routers {
		processes[r.Machine] = append(processes[r.Machine], r.ID)
	}
	fmt.Fprintln(w, "\nMACHINE\tADDRESS\tZONE\tPROCESSES")
	for _, m := range c.Machines {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", m.Name, m.Host, cmp.Or(m.Zone, "-"), strings.Join(processes[m], " "))
	}
	if idle := len(c.Machines) - len(processes); idle > 0 {
		fmt.Fprintf(w, "Machines that run nothing, and can take the place of one that dies: %d.\n", idle)
	}
	return w.Flush()
}
