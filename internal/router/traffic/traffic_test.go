package traffic

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/quota"
)

func newMeter() *Meter { return NewMeter("events", func() QueueStats { return QueueStats{} }) }

func event(namespace string, outcome Outcome) Request {
	return Request{
		Verb: access.Put, Ticket: admission.Ticket{Level: admission.Bulk, Cost: 1000},
		Key: []byte("/registry/events/" + namespace + "/e"), Outcome: outcome, Took: 4 * ms,
	}
}

func TestTopNamesTheFloodAmongManyTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var routers []Snapshot
		for range 2 {
			m := newMeter()
			for i := range 100_000 {
				m.Record(event(fmt.Sprint("tenant-", i), OK))
				m.Record(event("shop\x1b[2J", Refused))
			}
			if n := len(m.tenants.counts); n > 10_000 {
				t.Errorf("%d tenants are tracked", n)
			}
			time.Sleep(time.Second)
			routers = append(routers, Snapshot{Shards: []Report{m.cutReport()}, Caps: []quota.Cap{{Namespace: "shop", For: time.Minute}}})
		}
		r := Merge(append(routers[0].Shards, routers[1].Shards...))[0]
		if r.Rates[OK] != 200_000 || r.Shed() != 200_000 || r.Writes.P99() != 5*ms || math.Abs(r.Heaviest[0].Shed-200_000) > 30_000 {
			t.Errorf("rates %v, p99 %v, heaviest %+v", r.Rates, r.Writes.P99(), r.Heaviest[0])
		}
		var out strings.Builder
		if err := WriteTop(&out, routers, 1); err != nil {
			t.Fatal(err)
		}
		if text := out.String(); !strings.Contains(text, `/registry/events/shop\x1b[2J/`) || !strings.Contains(text, "2 of 2") || strings.Contains(text, "\x1b") {
			t.Errorf("top shows:\n%s", text)
		}
	})
}

func TestSheddingIsLoggedSparingly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		m := newMeter()
		ctx, stop := context.WithCancel(t.Context())
		go m.Run(ctx, slog.New(slog.NewTextHandler(&out, nil)))
		for range 2500 {
			m.Record(event("shop", Refused))
			time.Sleep(10 * ms)
		}
		time.Sleep(time.Minute)
		stop()
		synctest.Wait()
		lines := strings.Split(strings.TrimSpace(out.String()), "\n")
		if len(lines) != 4 || !strings.Contains(lines[0], "most_shed=/registry/events/shop/") || !strings.Contains(lines[3], "no longer") {
			t.Errorf("the log is:\n%s", &out)
		}
	})
}

func TestSeriesDoNotGrowWithTenants(t *testing.T) {
	m := newMeter()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(m)
	for i := range 1000 {
		m.Record(event(fmt.Sprint(i), OK))
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	var series int
	var requests float64
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			series++
			requests += metric.GetCounter().GetValue()
		}
	}
	if series != outcomes+kinds+3 || requests != 1000 {
		t.Errorf("%d series count %v requests", series, requests)
	}
}

func TestOnlyTheHeaviestTenantsHaveSeriesWhateverTheirNames(t *testing.T) {
	m := newMeter()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(m)
	for i := range 300 {
		m.Record(event(fmt.Sprint(i), OK))
		m.Record(event("\xff", Refused))
		m.Record(event("\xfe", OK))
	}
	m.cutReport()
	families, err := registry.Gather()
	var series int
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if strings.HasPrefix(family.GetName(), "keyspace_tenant_") {
				series++
			}
			if took := metric.GetGauge().GetValue(); family.GetName() == "keyspace_tenant_request_seconds" && math.Abs(took-0.004) > 1e-9 {
				t.Errorf("%v took %v s", metric.GetLabel(), took)
			}
		}
	}
	if err != nil || series != 4*labelledTenants {
		t.Errorf("tenants have %d series: %v", series, err)
	}
}

type namedClient string

func (c namedClient) Name() string  { return string(c) }
func (namedClient) Address() string { return "10.0.0.1:5" }

func TestTheSlowLogIsShortAndShowsAQuietTenantInAFlood(t *testing.T) {
	const seconds = 40
	var out bytes.Buffer
	m, log := newMeter(), slog.New(slog.NewTextHandler(&out, nil))
	flood, quiet := event("shop", OK), event("quiet\n", OK)
	flood.Client, flood.Took = namedClient("busy"), time.Second
	quiet.Client, quiet.Took, quiet.AtShard, quiet.Ticket.Flow = namedClient("apiserver"), 150*ms, 20*ms, 1
	for range seconds {
		for range 1000 {
			m.Record(flood)
			m.Record(event("quick", OK))
		}
		m.Record(quiet)
		m.levels[admission.Bulk].slow.log(log, admission.Bulk, m.cutReport())
	}
	const want = `client=apiserver address=10.0.0.1:5 tenant="/registry/events/quiet\n/" verb=put key="/registry/events/quiet\n/e" outcome=ok took=150ms in_router=130ms at_shard=20ms`
	if text := out.String(); strings.Count(text, "\n") > 2*seconds || strings.Count(text, "client=busy") != seconds || !strings.Contains(text, want) || strings.Contains(text, "quick") {
		t.Errorf("the log is:\n%s", text)
	}
}
