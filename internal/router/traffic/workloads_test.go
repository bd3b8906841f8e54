package traffic

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestAWorkloadsPodsAndTheirEventsShareAName(t *testing.T) {
	long := strings.Repeat("a", 50) + "-7d9f8b6"
	for name, want := range map[string]string{
		"cart-7d9f8b6c5-x2k4p":                  "cart-7d9f8b6c5-*",
		"cart-7d9f8b6c5-x2k4p.17c3e1a9b2d4f608": "cart-7d9f8b6c5-*",
		"agent-x2k4p.17c3e1a9b2d4f608":          "agent-*",
		"db-12":                                 "db-*",
		"train-4711-x2k4p.17c3e1a9b2d4f608":     "train-*",
		long + "x2k4p.17c3e1a9b2d4f608":         long + "*",
		"lone.17c3e1a9b2d4f608":                 "lone",
		"ca.crt":                                "ca.crt",
		"-":                                     "-*",
		"\xff-1":                                "?-*",
	} {
		if got := string(appendWorkload(nil, []byte(name))); got != want {
			t.Errorf("%q gives %q, not %q", name, got, want)
		}
	}
}

func TestTopNamesTheWorkloadThatFloodsANamespace(t *testing.T) {
	var routers []Snapshot
	for range 2 {
		m := newMeter()
		for i := range 500 {
			r := event("shop", OK)
			r.Key = fmt.Appendf(nil, "/registry/events/shop/cart\x1b-7d9f8b6c5-x%04d.17c3e1a9b2d4%04x", i, i)
			if i%5 == 0 {
				r.Key = fmt.Appendf(nil, "/registry/events/shop/app%d-x2k4p.17c3e1a9b2d4f608", i)
			}
			m.Record(r)
		}
		report := m.cutReport()
		if n := len(report.Heaviest[0].Workloads); n != maxWorkloads {
			t.Errorf("a report has %d workloads of one tenant", n)
		}
		routers = append(routers, Snapshot{Shards: []Report{report}})
	}
	var out strings.Builder
	if err := WriteTop(&out, routers, 1); err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`/registry/events/shop/ .* cart\\x1b-7d9f8b6c5-\* \(80%\)\n`).MatchString(out.String()) {
		t.Errorf("top shows:\n%s", &out)
	}
}
