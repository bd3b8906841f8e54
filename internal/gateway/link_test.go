package gateway

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// inOwnNetwork reports whether the test has a loopback to itself. If not, it has been run again in a process that has.
func inOwnNetwork(t *testing.T) bool {
	const variable = "KEYSPACE_TEST_OWN_NETWORK"
	if os.Getenv(variable) != "" {
		return true
	}
	inside := func(script string, arguments ...string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), "unshare", append([]string{"--net", "sh", "-ec", script}, arguments...)...)
		command.Env = append(os.Environ(), variable+"=1")
		return command.CombinedOutput()
	}
	output, err := inside(fmt.Sprintf(narrowLink, "1", "sport"))
	if err != nil {
		t.Skipf("this machine cannot make a narrow link: %v: %s", err, output)
	}
	output, err = inside(`ip link set lo up; exec "$0" "$@"`, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
	return false
}

// narrowLink passes about 800 packets a second from or to a port, and queues the rest.
const narrowLink = `tc qdisc replace dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:2 htb rate 64mbit overhead 10000 quantum 60000
tc qdisc add dev lo parent 1:2 pfifo limit 10000
tc filter add dev lo parent 1: protocol ip u32 match ip %[2]s %[1]s 0xffff flowid 1:2`

// With nothing held back, each node has an Event in the link's queue, and a renewal waits a second behind them.
func TestLeasesPassEventsOnAFullLink(t *testing.T) {
	t.Parallel()
	for name, port := range map[string]string{"outwards": "sport", "inwards": "dport"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !inOwnNetwork(t) {
				return
			}
			r := before(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat("a", 900)) })
			nodes := make([]client, 401)
			for i := range nodes {
				nodes[i] = r.node()
				nodes[i].call("PUT", leasePath, "a").want(t, 200)
			}
			_, own, _ := net.SplitHostPort(r.address)
			must(exec.CommandContext(t.Context(), "sh", "-ec", fmt.Sprintf(narrowLink, own, port)).Output())

			var answers atomic.Int64
			var over atomic.Bool
			var flood sync.WaitGroup
			for _, node := range nodes[1:] {
				flood.Go(func() {
					for !over.Load() {
						node.call("POST", eventPath, "a")
						answers.Add(1)
					}
				})
			}
			eventually(t, "the flood to settle", func() bool { return answers.Load() > int64(len(nodes)) })
			var renewals []time.Duration
			for range 21 {
				began := time.Now()
				nodes[0].call("PUT", leasePath, "a").want(t, 200)
				renewals = append(renewals, time.Since(began))
			}
			over.Store(true)
			flood.Wait()
			slices.Sort(renewals)
			t.Log("renewals took", renewals)
			if median := renewals[len(renewals)/2]; median > 300*time.Millisecond {
				t.Errorf("a renewal takes %v", median)
			}
		})
	}
}
