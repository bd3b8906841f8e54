package traffic

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// A Holder is a tenant, or something else, that holds a part of a shard's budget.
type Holder struct {
	Name, Shard        string
	Bytes, BudgetBytes int64
}

func (h Holder) part() float64 { return float64(h.Bytes) / float64(max(h.BudgetBytes, 1)) }

// WriteHolders writes up to rows of those that hold the most of their shards' budgets.
func WriteHolders(w io.Writer, holders []Holder, rows int) error {
	slices.SortStableFunc(holders, func(a, b Holder) int { return cmp.Compare(b.part(), a.part()) })
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "\nLARGEST HOLDERS\tSHARD\tHOLDS\tOF BUDGET\n")
	for _, h := range holders[:min(rows, len(holders))] {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f%%\n", printable(h.Name), h.Shard, humanize.IBytes(uint64(h.Bytes)), 100*h.part())
	}
	return table.Flush()
}
