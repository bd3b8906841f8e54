package plane

import (
	"bytes"
	"context"
	"maps"
	"regexp"
	"strconv"
	"sync"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/wire/pause"
)

// An apiserver's page is megabytes long, so it is read less often than a gateway's.
const readGatewayEvery, readAPIServerEvery = 500 * time.Millisecond, 3 * time.Second

// Lists is the key, in an apiserver's Requests, of the lists and of the watches that began with every object. It covers the resources that nodes watch.
const Lists = "lists"

// A Reading is what a server has last said of itself.
type Reading struct {
	Ready       bool  `json:"ready"`
	Declines    bool  `json:"declines,omitempty"`    // a gateway that is ready asks for no more connections
	Connections int64 `json:"connections,omitempty"` // of a gateway
	Watches     int64 `json:"watches"`
	// Requests go on counting across restarts. A gateway's are by kind and outcome, as in "lease forwarded".
	Requests map[string]int64 `json:"requests"`
}

// Readings are by server, as in gateway-1.
type Readings map[string]Reading

// Since returns the readings with only the requests that came after the earlier ones.
func (r Readings) Since(earlier Readings) Readings {
	since := Readings{}
	for server, reading := range r {
		requests := map[string]int64{}
		for key, n := range reading.Requests {
			if more := n - earlier[server].Requests[key]; more > 0 {
				requests[key] = more
			}
		}
		reading.Requests = requests
		since[server] = reading
	}
	return since
}

// Gauges follow the servers' metrics. They are safe for concurrent use.
type Gauges struct {
	mu       sync.Mutex
	readings Readings
}

// Follow reads the gateways' metrics until ctx ends, and the apiservers' too if asked.
func (k *Kit) Follow(ctx context.Context, apiservers bool) (*Gauges, error) {
	g := &Gauges{readings: Readings{}}
	for i, address := range k.Gateways {
		client, err := pagesOf(address)
		if err != nil {
			return nil, err
		}
		g.follow(ctx, Gateway.numbered(i), client, readGatewayEvery)
	}
	for i := 0; apiservers && i < len(k.APIServers); i++ {
		client, err := k.Admin(k.APIServers[i])
		if err != nil {
			return nil, err
		}
		g.follow(ctx, APIServer.numbered(i), client.RESTClient(), readAPIServerEvery)
	}
	return g, nil
}

// pagesOf returns a client of a gateway's metrics and checks.
func pagesOf(gateway Address) (rest.Interface, error) {
	client, err := kubernetes.NewForConfig(&rest.Config{Host: "http://" + gateway.Next().String(), QPS: -1})
	if err != nil {
		return nil, err
	}
	return client.RESTClient(), nil
}

func getPage(ctx context.Context, client rest.Interface, path string) ([]byte, error) {
	return client.Get().AbsPath(path).MaxRetries(0).Timeout(5 * time.Second).DoRaw(ctx)
}

// follow takes the first reading before it returns.
func (g *Gauges) follow(ctx context.Context, server string, client rest.Interface, every time.Duration) {
	var last Reading // as the server's present process has counted
	read := func() {
		_, unready := getPage(ctx, client, "/readyz")
		page, err := getPage(ctx, client, "/metrics")
		g.mu.Lock()
		defer g.mu.Unlock()
		total := g.readings[server]
		total.Declines = apierrors.IsNotFound(unready)
		total.Ready = unready == nil || total.Declines
		if err == nil {
			now := parseReading(page)
			total.Connections, total.Watches, total.Requests = now.Connections, now.Watches, addGrowth(total.Requests, last.Requests, now.Requests)
			last = now
		}
		g.readings[server] = total
	}
	read()
	go func() {
		for pause.For(ctx, every) {
			read()
		}
	}()
}

// addGrowth returns the totals with what some counters have gained. If any has fallen, the server has restarted, and all began at 0.
func addGrowth(totals, before, now map[string]int64) map[string]int64 {
	for key, n := range before {
		if now[key] < n {
			before = nil
		}
	}
	sums := map[string]int64{}
	maps.Copy(sums, totals)
	for key, n := range now {
		sums[key] += n - before[key]
	}
	return sums
}

var (
	kindAndOutcome = regexp.MustCompile(`kind="(\w+)",outcome="(\w+)"`)
	nodesResource  = regexp.MustCompile(`resource="(pods|nodes|services|configmaps|secrets|csidrivers|runtimeclasses|endpointslices|servicecidrs)"`)
)

func parseReading(page []byte) Reading {
	r := Reading{Requests: map[string]int64{}}
	for line := range bytes.Lines(page) {
		end := bytes.LastIndexByte(line, ' ')
		if end < 0 {
			continue
		}
		name, labels, _ := bytes.Cut(line[:end], []byte("{"))
		value := func() int64 {
			number, _ := strconv.ParseFloat(string(bytes.TrimSpace(line[end:])), 64) // as Prometheus wrote it
			return int64(number)
		}
		switch string(name) {
		case "keyspace_gateway_connections":
			r.Connections += value()
		case "keyspace_gateway_watches":
			r.Watches += value()
		case "keyspace_gateway_requests_total":
			if found := kindAndOutcome.FindSubmatch(labels); found != nil {
				r.Requests[string(found[1])+" "+string(found[2])] += value()
			}
		case "apiserver_longrunning_requests":
			if bytes.Contains(labels, []byte(`verb="WATCH"`)) {
				r.Watches += value()
			}
		case "apiserver_request_total":
			if bytes.Contains(labels, []byte(`verb="LIST"`)) && nodesResource.Match(labels) {
				r.Requests[Lists] += value()
			}
		case "apiserver_watch_list_duration_seconds_count":
			if nodesResource.Match(labels) {
				r.Requests[Lists] += value()
			}
		}
	}
	return r
}

// Read returns the latest readings.
func (g *Gauges) Read() Readings {
	g.mu.Lock()
	defer g.mu.Unlock()
	return maps.Clone(g.readings)
}

// AllReady reports whether each server has passed its last check.
func (r Readings) AllReady() bool {
	for _, reading := range r {
		if !reading.Ready {
			return false
		}
	}
	return true
}
