package adminapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A network serves every address by one handler, but for those of a dead machine.
type network struct {
	http.Handler
	dead  string
	calls atomic.Int64
}

func (n *network) RoundTrip(r *http.Request) (*http.Response, error) {
	if n.calls.Add(1); r.URL.Hostname() == n.dead {
		return nil, syscall.ECONNREFUSED
	}
	w := httptest.NewRecorder()
	n.ServeHTTP(w, r)
	return w.Result(), nil
}

func TestSupervisorsAskForACommand(t *testing.T) {
	text := "shards: [{name: events, stripes: 100}]\nmachines:\n"
	for i := range 60 {
		text += fmt.Sprintln("  -", fmt.Sprint("m", i))
	}
	file, err := topology.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	command, supervisor := NewClient(file, nil, nil).Within(time.Minute), NewClient(file, nil, nil)
	routes, dead := http.NewServeMux(), command.relays(1)[0].Name
	routes.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, "%q", r.URL.Host) })
	routes.HandleFunc("POST /relay", func(w http.ResponseWriter, r *http.Request) { supervisor.ServeRelay(w, r, file) })
	own := &network{Handler: routes, dead: dead}
	command.http.Transport, supervisor.http.Transport = own, &network{Handler: routes, dead: dead}

	targets := TargetsOf(file.Processes())
	answers := command.AskAll(t.Context(), AskStatus, targets)
	for _, target := range targets {
		var from string
		if err := answers[target.Address].Decode(&from); (err != nil) != (target.Machine == dead) || err == nil && from != target.Address {
			t.Errorf("%s is answered by %q: %v", target.Address, from, err)
		}
	}
	if calls := own.calls.Load(); calls > int64(len(targets)/relayBatch+1+relayBatch) {
		t.Errorf("with one relay dead, %d processes took %d calls", len(targets), calls)
	}

	via := command.relays(1)[1]
	if heard := command.relay(t.Context(), via, AskStatus, []Target{{"", "elsewhere:80"}}); len(heard) > 0 {
		t.Error("a supervisor has called an address outside its cluster")
	}
	if _, err := command.Do(t.Context(), http.MethodPost, via.AdminAddress, "/relay", strings.NewReader(`{"question": "/debug/pprof/heap"}`)); StatusOf(err) != http.StatusBadRequest {
		t.Error("another path gave", err)
	}
}
