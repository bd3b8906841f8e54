package usage

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Print writes so many of the rows that cost most, as many of those that are refused most, and the caps.
func (r Report) Print(to io.Writer, rows int) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	top := func(title string, measure func(Row) float64) {
		sorted := slices.DeleteFunc(slices.Clone(r.Rows), func(row Row) bool { return measure(row) == 0 })
		slices.SortFunc(sorted, func(a, b Row) int {
			return cmp.Or(cmp.Compare(measure(b), measure(a)), cmp.Compare(a.cells(), b.cells()))
		})
		fmt.Fprintf(table, "%s\tRESOURCE\tVERB\tBUSY\tPASSED/S\tREFUSED/S\tREAD/S\n", title)
		for _, row := range sorted[:min(rows, len(sorted))] {
			fmt.Fprintf(table, "%s\t%.2f\t%.1f\t%.1f\t%s\n", row.cells(), row.Busy, row.Passed, row.Refused, humanize.IBytes(uint64(row.Bytes)))
		}
		fmt.Fprintln(table)
	}
	top("COSTLIEST", func(row Row) float64 { return row.Busy })
	top("MOST REFUSED", func(row Row) float64 { return row.Refused })
	if len(r.Caps) > 0 {
		fmt.Fprintln(table, "CAPPED\tRESOURCE\tVERB\tRATE/S\tLEFT")
		for _, c := range slices.SortedFunc(slices.Values(r.Caps), func(a, b Cap) int { return cmp.Compare(a.cells(), b.cells()) }) {
			fmt.Fprintf(table, "%s\t%.1f\t%v\n", c.cells(), c.PerSecond, c.For.Round(time.Second))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table, "BUSY is how many such requests the apiservers were working on. READ/S counts lists and gets. Rates are of the last 10 to 20 s.")
	return table.Flush()
}

// cells quotes any text that a terminal might act on.
func (k Key) cells() string {
	cells := []string{k.User, k.Resource, k.Verb}
	for i, text := range cells {
		quoted := strconv.QuoteToGraphic(text)
		if quoted != `"`+text+`"` {
			cells[i] = quoted
		}
		cells[i] = cmp.Or(cells[i], "*")
	}
	return strings.Join(cells, "\t")
}
