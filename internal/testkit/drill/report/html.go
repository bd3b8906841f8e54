package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

//go:embed page.html
var page string

// WriteHTML writes the report as one page that needs no other file and runs no script.
func (r *Report) WriteHTML(w io.Writer) error {
	t, err := template.New("page").Parse(page)
	if err != nil {
		return err
	}
	return t.Execute(w, struct {
		*Report
		Size   string
		Charts []chart
	}{r, Size(&r.Plan), r.charts()})
}

func (r *Report) charts() []chart {
	seconds := r.Seconds.Between(0, r.Plan.Length())
	over := func(name, class string, value func(record.Sample) float64) series {
		s := series{name: name, class: class}
		for _, sample := range seconds {
			s.values = append(s.values, value(sample))
		}
		return s
	}
	p99 := func(name, class, flow string, of func(record.Tally) record.Histogram) series {
		return over(name, class, func(s record.Sample) float64 { return milliseconds(of(s.Flows[flow]).Percentile(99)) })
	}
	rate := func(name, class, flow string, of func(record.Tally) int64) series {
		return over(name, class, func(s record.Sample) float64 { return float64(of(s.Flows[flow])) })
	}
	stored := func(t record.Tally) int64 { return t.Stored }

	leases := logarithmic(100,
		p99("write p99", "blue", record.Leases, writes), p99("delivery p99", "green", record.Leases, deliveries))
	leases.limits = map[string]float64{"promise": 100, "gate": milliseconds(r.Plan.GateP99)}
	charts := []chart{
		r.draw("Lease latency, ms", leases),
		r.draw("Events per second", linear(
			rate("offered", "grey", record.Events, func(t record.Tally) int64 { return t.Offered }),
			rate("stored", "blue", record.Events, stored),
			rate("delivered", "green", record.Events, func(t record.Tally) int64 { return t.Delivered }),
			rate("refused", "red", record.Events, func(t record.Tally) int64 { return t.Refused }))),
		r.draw("Event latency, ms", logarithmic(100,
			p99("write p99", "blue", record.Events, writes), p99("delivery p99", "green", record.Events, deliveries),
			p99("quiet tenant's write p99", "orange", record.Quiet, writes))),
		r.draw("Lease renewals per second", linear(
			rate("stored", "blue", record.Leases, stored),
			rate("failed", "red", record.Leases, func(t record.Tally) int64 { return t.Refused + t.Unknown + t.Unsent }))),
	}
	if dead := r.Counts[record.DeadNodes]; dead > 0 {
		charts = append(charts, r.draw(fmt.Sprintf("Nodes declared dead (%s in all) and pods evicted, per second", number(dead)), linear(
			over("nodes", "red", func(s record.Sample) float64 { return float64(s.Counts[record.DeadNodes]) }),
			over("pods", "orange", func(s record.Sample) float64 { return float64(s.Counts[record.Evictions]) }))))
	}
	return charts
}
