package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// report prints a row for each call, each full list and each peak.
func report(out io.Writer, columns []column) error {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	printHalves(w, fmt.Sprintf("Median us of one caller | calls/s of %d callers (* some were refused and retried)", crowd), columns,
		func(c column) (rows []halves) {
			for _, t := range c.calls {
				rows = append(rows, halves{t.name, t.median.Microseconds(), fmt.Sprintf("%.0f%s", t.perSecond, strings.Repeat("*", min(1, t.refused)))})
			}
			return rows
		})
	printHalves(w, "Median ms of a full list through clientv3 | without decoding", columns, func(c column) (rows []halves) {
		for _, t := range c.lists {
			rows = append(rows, halves{t.name, t.decoded.Milliseconds(), t.undecoded.Milliseconds()})
		}
		return rows
	})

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

// halves are one target's two figures in a row.
type halves struct{ name, left, right any }

// printHalves prints a table that has each target once in each half. It leaves out targets with no figures.
func printHalves(w io.Writer, title string, columns []column, rowsOf func(column) []halves) {
	var names strings.Builder
	var table []halves
	for _, c := range columns {
		rows := rowsOf(c)
		if len(rows) > 0 {
			names.WriteString(c.name + "\t")
		}
		for i, row := range rows {
			if i == len(table) {
				table = append(table, halves{row.name, "", ""})
			}
			table[i].left, table[i].right = fmt.Sprint(table[i].left, row.left, "\t"), fmt.Sprint(table[i].right, row.right, "\t")
		}
	}
	if len(table) > 0 {
		fmt.Fprintf(w, "%s\n\t%s|\t%[2]s\n", title, &names)
	}
	for _, row := range table {
		fmt.Fprintf(w, "%s\t%s|\t%s\n", row.name, row.left, row.right)
	}
}
