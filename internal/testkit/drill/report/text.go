package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// Size says how large a plan's load is.
func Size(p *plan.Plan) string {
	return fmt.Sprintf("%s nodes with %s pods, and %s events/s for %s: %.3g%% of the nodes and %.3g%% of the flood of a full-size cluster",
		number(int64(p.Nodes)), number(int64(p.Nodes*p.PodsPerNode)), number(int64(p.EventRate)), p.Flood,
		100*float64(p.Nodes)/plan.FullNodes, 100*p.EventRate/plan.FullEventRate)
}

const progressColumns = "%5s  %9s %7s %9s  %15s %9s %9s %10s %9s  %5s %6s"

// ProgressHeading goes above the lines from Progress.
func ProgressHeading() string {
	return fmt.Sprintf(progressColumns, "time", "leases/s", "failed", "p99", "events offered", "stored", "refused", "delivered", "p99", "dead", "wrong")
}

// Progress is one line about a second of the run, with the dead nodes and wrong answers so far.
func Progress(r record.Record, second int) string {
	leases, events, counts := r[second].Flows[record.Leases], r[second].Flows[record.Events], r[:second+1].Counts()
	return fmt.Sprintf(progressColumns, fmt.Sprint(second+1, "s"),
		number(leases.Stored), number(leases.Refused+leases.Unknown+leases.Unsent), Time(leases.Write.Percentile(99)),
		number(events.Offered), number(events.Stored), number(events.Refused), number(events.Delivered), Time(events.Write.Percentile(99)),
		number(counts[record.DeadNodes]), number(counts[record.WrongAnswers]))
}

// FlowTable returns a heading and a row for each flow.
func (r *Report) FlowTable() [][]string {
	rows := [][]string{{"flow", "offered", "stored", "refused", "unknown", "unsent", "delivered", "write p50", "write p99", "delivery p99", "generator late p99"}}
	ms := func(v float64) string { return Time(time.Duration(v * float64(time.Millisecond))) }
	for _, name := range slices.Sorted(maps.Keys(r.Flows)) {
		f := r.Flows[name]
		rows = append(rows, []string{
			printable(name), number(f.Offered), number(f.Stored), number(f.Refused), number(f.Unknown), number(f.Unsent), number(f.Delivered),
			ms(f.WriteP50), ms(f.WriteP99), ms(f.DeliveryP99), ms(f.LatenessP99),
		})
	}
	return rows
}

// Notes returns a line for each fault, count, error and wrong answer. The store's words in them are escaped.
func (r *Report) Notes() []string {
	var notes []string
	for _, f := range r.Faults {
		notes = append(notes, fmt.Sprintf("at %.1f s: %s", f.At.Seconds(), f.What))
	}
	for _, counts := range []map[string]int64{r.Counts, r.Errors} {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			if counts[name] != 0 {
				notes = append(notes, fmt.Sprintf("%s: %s", name, number(counts[name])))
			}
		}
	}
	for _, wrong := range r.Wrong {
		notes = append(notes, "WRONG: "+wrong)
	}
	cores := fmt.Sprintf("cores busy during the flood: %.1f in the generator", r.GeneratorCores)
	if r.StoreCores > 0 {
		cores += fmt.Sprintf(", %.1f in the store (%s)", r.StoreCores, r.coresByName())
	}
	if r.EventCPU > 0 {
		notes = append(notes, r.eventCost())
	}
	notes = append(notes, cores, "the floor under the leases: "+r.Floor())
	for i, note := range notes {
		notes[i] = printable(note)
	}
	return notes
}

// coresByName divides the store's cores during the flood among the shards and lanes that its processes are named for.
func (r *Report) coresByName() string {
	cores := map[string]float64{}
	for id, usage := range r.Flood().Store() {
		name, _, _ := strings.Cut(id, "-")
		cores[name] += usage.CPU.Seconds() / r.Plan.Flood.Seconds()
	}
	var shares []string
	for _, name := range slices.Sorted(maps.Keys(cores)) {
		shares = append(shares, fmt.Sprintf("%s %.1f", name, cores[name]))
	}
	return strings.Join(shares, ", ")
}

func (r *Report) eventCost() string {
	return fmt.Sprintf("CPU for each stored event: %.0f µs in the event shard's processes", r.EventCPU)
}

func printable(s string) string {
	var b strings.Builder
	for _, c := range s {
		if strconv.IsPrint(c) {
			b.WriteRune(c)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(c), "'"))
		}
	}
	return b.String()
}

// Summary is the headline figure in a sentence.
func (r *Report) Summary() string {
	gate := "with the lease gate holding"
	if !r.GateHeld {
		gate = "but the stricter lease gate did not hold"
	}
	return fmt.Sprintf("%s events stored and delivered per second, %s", number(int64(r.Headline)), gate)
}

// Verdict says whether the promises were kept.
func (r *Report) Verdict() string {
	if r.Passed {
		return "PASS: every promise was kept"
	}
	return "FAIL: a promise was broken"
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(w io.Writer) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, row := range r.FlowTable() {
		fmt.Fprintln(table, strings.Join(row, "\t")+"\t")
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(&text, "\n%s\n", strings.Join(r.Notes(), "\n"))
	for _, section := range r.Sections() {
		fmt.Fprintf(&text, "\n%s\n", section.Title)
		for _, c := range section.Checks {
			fmt.Fprintf(&text, "  %-7s %-58s %s\n", c.Result(), c.Name, c.Measured)
		}
	}
	_, err := fmt.Fprintf(w, "\n%s\n%s\n%s\n", text.String(), r.Summary(), r.Verdict())
	return err
}

// A Section is the checks of one kind.
type Section struct {
	Title  string
	Checks []Check
}

// Sections groups the checks by kind.
func (r *Report) Sections() []Section {
	return slices.DeleteFunc([]Section{
		{"Promises", r.checksOf(Promise)},
		{"Lease gate (stricter than the promises; no part of the verdict)", r.checksOf(Gate)},
		{"Targets of this scenario (no part of the verdict)", r.checksOf(Target)},
	}, func(s Section) bool { return len(s.Checks) == 0 })
}

// Result is the check's outcome in a word.
func (c Check) Result() string {
	switch {
	case c.Passed:
		return "ok"
	case c.Kind == Promise:
		return "BROKEN"
	default:
		return "missed"
	}
}
