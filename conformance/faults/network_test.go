package faults

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"example.com/keyspace.git/internal/host"
)

// A network puts a proxy between each of a shard's processes and each of its
// replicas. It needs no privileges: every process runs from a view of the
// cluster's directory, whose cluster file has proxies for the other replicas.
//
// A cut holds bytes and hang-ups back, in one direction, and delivers them late
// when it is healed. The other direction flows on, as it would not for long
// under a packet filter, where TCP's acknowledgements are lost too.
type network struct {
	s *stage
	weather
	orders   *json.Encoder // to the proxy
	receipts io.Reader
}

func newNetwork(s *stage) *network {
	n := &network{s: s}
	file, err := os.ReadFile(filepath.Join(s.Dir, "cluster.yaml"))
	s.must(err)
	placement := func(id string) *regexp.Regexp { return regexp.MustCompile(`(?m)^(  ` + id + `: local:)(\d+)$`) }
	direct := map[string]string{}
	for _, id := range s.members {
		direct[id] = "127.0.0.1:" + string(placement(id).FindSubmatch(file)[2])
	}
	ports := map[direction]int{}
	next, reservation, err := host.ReservePorts()
	s.must(err)
	s.t.Cleanup(func() { _ = reservation.Close() })
	if directions := (len(s.everyone()) - 1) * len(s.members); directions >= 100 {
		s.t.Fatalf("%d proxies do not fit a range of ports", directions)
	}
	unused := next + 199
	for _, from := range s.everyone() {
		view := file
		for _, to := range without(s.members, from) {
			ports[direction{from, to}] = next
			view = placement(to).ReplaceAll(view, fmt.Appendf(nil, "${1}%d", next))
			next += 2 // a replica's admin port follows its own
		}
		if s.aloof && slices.Contains(s.routers, from) {
			view = placement(without(s.routers, from)[0]).ReplaceAll(view, fmt.Appendf(nil, "${1}%d", unused))
		}
		s.must(os.MkdirAll(n.view(from), 0o700))
		s.must(os.WriteFile(filepath.Join(n.view(from), "cluster.yaml"), view, 0o600))
		for _, shared := range []string{"host.json", "data", "logs", "run"} {
			s.must(os.Symlink(filepath.Join(s.Dir, shared), filepath.Join(n.view(from), shared)))
		}
	}
	var routes []route
	for d, port := range ports {
		routes = append(routes, route{
			Direction: d, Listen: fmt.Sprint("127.0.0.1:", port), Target: direct[d.To],
			Own: direct[d.From], Alias: fmt.Sprint("127.0.0.1:", ports[direction{d.To, d.From}]),
		})
	}
	n.startProxy(routes)
	s.t.Cleanup(func() {
		for _, id := range s.members {
			_ = host.Release(n.view(id)) // at worst a few bytes stay in shared memory
		}
	})
	return n
}

func (n *network) startProxy(routes []route) {
	program, err := os.Executable()
	n.s.must(err)
	cmd := exec.CommandContext(n.s.t.Context(), program)
	cmd.Env, cmd.Stderr = append(os.Environ(), proxyVariable+"=1"), os.Stderr
	orders, err := cmd.StdinPipe()
	n.s.must(err)
	n.receipts, err = cmd.StdoutPipe()
	n.s.must(err)
	n.s.must(cmd.Start())
	n.s.t.Cleanup(func() { _ = cmd.Wait() }) // the test's end kills it
	n.orders = json.NewEncoder(orders)
	n.s.must(n.orders.Encode(routes))
	n.enforce()
}

// enforce returns once the proxy has the present weather.
func (n *network) enforce() {
	n.s.must(n.orders.Encode(n.weather))
	_, err := n.receipts.Read(make([]byte, 1))
	n.s.must(err)
}

func (n *network) view(id string) string { return filepath.Join(n.s.Dir, "views", id) }

// drop stops what some processes send to others.
func (s *stage) drop(from, to []string) {
	s.t.Logf("%v: cut from %v to %v", s.now(), from, to)
	for _, a := range from {
		for _, b := range to {
			s.network.Cuts = append(s.network.Cuts, direction{a, b})
		}
	}
	s.network.enforce()
}

// connect undoes drop.
func (s *stage) connect(from, to []string) {
	s.network.Cuts = slices.DeleteFunc(s.network.Cuts, func(d direction) bool {
		return slices.Contains(from, d.From) && slices.Contains(to, d.To)
	})
	s.network.enforce()
}

func (s *stage) separate(a, b []string) {
	s.drop(a, b)
	s.drop(b, a)
}

func (s *stage) heal() {
	s.t.Logf("%v: heal", s.now())
	s.connect(s.everyone(), s.everyone())
}

// delay makes all bytes late.
func (s *stage) delay(d time.Duration) {
	s.network.Delay = d
	s.network.enforce()
}
