package adminapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/build"
)

// A command that asked thousands of processes itself would spend seconds on TLS handshakes. So it has supervisors ask a batch each.
// They keep their connections, and share the work among as many machines as it takes.
const (
	mostAskedDirectly = 128
	relayBatch        = 48
	maxRelayBytes     = 64 << 10
	// A relay that has not accepted its batch within this part of the timeout is passed over.
	relayPatience = 3
)

// A Question is a path that a supervisor gets for others. It may ask only its cluster's own processes.
type Question string

// The questions.
const (
	AskStatus Question = "/status"
	AskReport Question = "/process"
	askView   Question = "/catalog?brief"
)

// A Target is an admin address, and the name of its machine.
type Target struct{ Machine, Address string }

// An Answer is what one Target has said.
type Answer struct {
	Body    json.RawMessage `json:"body,omitempty"`
	Build   build.Info      `json:"build,omitzero"`
	Problem string          `json:"problem,omitempty"`
	Status  int             `json:"status,omitempty"` // of a refusal
}

// Decode returns the Problem, if there is one.
func (a Answer) Decode(into any) error {
	if a.Problem != "" {
		return errors.New(a.Problem)
	}
	return json.Unmarshal(a.Body, into)
}

type relayRequest struct {
	Question  Question      `json:"question"`
	Addresses []string      `json:"addresses"`
	Timeout   time.Duration `json:"timeout"`
}

// TargetsOf returns where some processes are asked.
func TargetsOf(processes []topology.Process) []Target {
	targets := make([]Target, len(processes))
	for i, p := range processes {
		targets[i] = Target{p.Machine.Name, p.AdminAddress}
	}
	return targets
}

// answers collects them by address.
type answers struct {
	sync.WaitGroup
	mu  sync.Mutex
	all map[string]Answer
}

func (a *answers) put(address string, answer Answer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.all[address] = answer
}

// AskAll returns each target's answer by its address. It takes one that is slow for down.
func (c *Client) AskAll(ctx context.Context, q Question, targets []Target) map[string]Answer {
	got := answers{all: map[string]Answer{}}
	ask := func(by *Client, t Target) { got.Go(func() { got.put(t.Address, by.askOne(ctx, q, t)) }) }
	var relayed []Target
	for _, t := range targets {
		if len(targets) <= mostAskedDirectly || c.silent[t.Machine] {
			ask(c, t)
		} else {
			relayed = append(relayed, t)
		}
	}
	relays := c.relays(len(relayed))
	for batch := range slices.Chunk(relayed, relayBatch) {
		via := relays[0]
		relays = append(relays[1:], via)
		got.Go(func() {
			heard := c.relay(ctx, via, q, batch)
			for _, t := range batch {
				if answer, asked := heard[t.Address]; asked {
					got.put(t.Address, answer)
				} else {
					ask(c.Within(c.downAfter-c.downAfter/relayPatience), t)
				}
			}
		})
	}
	got.Wait()
	return got.all
}

// relays returns the machines for so many targets, with those last that are silent or have critical work.
func (c *Client) relays(targets int) []*topology.Machine {
	if targets == 0 {
		return nil
	}
	burden := map[string]int{}
	for _, p := range c.Cluster.Processes() {
		if burden[p.Machine.Name] = max(burden[p.Machine.Name], 1); p.Class != topology.Bulk {
			burden[p.Machine.Name] = 2
		}
	}
	for name := range c.silent {
		burden[name] = 3
	}
	return slices.SortedStableFunc(slices.Values(c.Cluster.Machines), func(a, b *topology.Machine) int { return burden[a.Name] - burden[b.Name] })
}

// relay returns no answers if the supervisor gives none.
func (c *Client) relay(ctx context.Context, via *topology.Machine, q Question, batch []Target) (heard map[string]Answer) {
	request := relayRequest{Question: q, Timeout: c.downAfter}
	for _, t := range batch {
		request.Addresses = append(request.Addresses, t.Address)
	}
	text, _ := json.Marshal(request) // it has only strings and a number
	ctx, cancel := context.WithTimeout(ctx, c.downAfter+2*c.downAfter/relayPatience)
	defer cancel()
	unaccepted := time.AfterFunc(c.downAfter/relayPatience, cancel)
	body, err := c.Do(ctx, http.MethodPost, via.AdminAddress, "/relay", bytes.NewReader(text))
	if unaccepted.Stop(); err != nil {
		return nil
	}
	defer body.Close()
	if json.NewDecoder(body).Decode(&heard) != nil {
		return nil
	}
	return heard
}

// ServeRelay is a supervisor's side of AskAll. It leaves out any address that is not in its file.
func (c *Client) ServeRelay(w http.ResponseWriter, r *http.Request, file *topology.Cluster) {
	var request relayRequest
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRelayBytes)).Decode(&request); err != nil || len(request.Addresses) > relayBatch || !slices.Contains([]Question{AskStatus, AskReport, askView}, request.Question) {
		http.Error(w, "a supervisor passes on only a command's own questions", http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = http.NewResponseController(w).Flush() // fails only if the asker has gone
	asker, got := c.Within(min(request.Timeout, reportTimeout)), answers{all: map[string]Answer{}}
	for _, t := range append(TargetsOf(file.Processes()), supervisorsOf(file.Machines)...) {
		if slices.Contains(request.Addresses, t.Address) {
			got.Go(func() { got.put(t.Address, asker.askOne(r.Context(), request.Question, t)) })
		}
	}
	got.Wait()
	_ = json.NewEncoder(w).Encode(got.all)
}

func (c *Client) askOne(ctx context.Context, q Question, t Target) (a Answer) {
	timeout := c.downAfter / 2 // for one that must not come last, and is likely to cost no handshake
	if !c.silent[t.Machine] {
		timeout = c.downAfter
		c.asking <- struct{}{}
		defer func() { <-c.asking }()
	}
	ctx, cancel := c.patienceFor(ctx, t.Address, timeout)
	defer cancel()
	var err error
	switch a.Build, err = c.call(ctx, http.MethodGet, t.Address, string(q), nil, &a.Body); {
	case errors.Is(err, context.DeadlineExceeded):
		a.Problem = "does not answer"
	case errors.Is(err, syscall.ECONNREFUSED):
		a.Problem = "not listening"
	case err != nil:
		a.Problem, a.Status = err.Error(), StatusOf(err)
	}
	return a
}
