package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// report prints a row for each call, and then one for each peak.
func report(out io.Writer, columns []column) error {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	if len(columns[0].calls) > 0 {
		var names strings.Builder
		for _, c := range columns {
			names.WriteString(c.name + "\t")
		}
		fmt.Fprintf(w, "Median us of one caller | calls/s of %d callers (* some were refused and retried)\n", crowd)
		fmt.Fprintf(w, "\t%s|\t%[1]s\n", &names)
	}
	for row, call := range columns[0].calls {
		fmt.Fprint(w, call.name, "\t")
		for _, c := range columns {
			fmt.Fprint(w, c.calls[row].median.Microseconds(), "\t")
		}
		fmt.Fprint(w, "|\t")
		for _, c := range columns {
			fmt.Fprintf(w, "%.0f%s\t", c.calls[row].perSecond, strings.Repeat("*", min(1, c.calls[row].refused)))
		}
		fmt.Fprintln(w)
	}

	if len(columns[0].peaks) > 0 {
		fmt.Fprintf(w, "Writes of %d bytes to one shard\n", peakValueBytes)
		fmt.Fprintln(w, "\tin flight\tstored/s\tp99 ms\tCPU us/write\trefused\t")
	}
	for _, c := range columns {
		for _, p := range c.peaks {
			fmt.Fprintf(w, "%s\t%v\t%.0f\t%.1f\t%.1f\t%d\t\n",
				c.name, p.loop, p.perSecond, p.p99.Seconds()*1e3, p.cpu.Seconds()*1e6, p.refused)
		}
	}
	return w.Flush()
}
