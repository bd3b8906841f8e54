package gateway

import (
	"context"
	"fmt"
	"io"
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
	output, err = inside(`ip link set lo up; exec "$0" "$@"`, os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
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

// With nothing held back, each caller has an Event or a socket's worth of objects in the link's queue, and a renewal waits about a second behind them.
func TestLeasesPassAFloodOnAFullLink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		port, method, path string
		callers, settled   int // the second in bytes of answers
	}{
		"EventsOutwards": {"sport", "POST", eventPath, 400, 400 * answerBytes},
		"EventsInwards":  {"dport", "POST", eventPath, 400, 400 * answerBytes},
		"Lists":          {"sport", "GET", "/api/v1/namespaces/%d/pods", 32, 8 << 20},
		"SharedWatches":  {"sport", "GET", "/api/v1/services?watch=true&resourceVersion=1", 32, 8 << 20},
		"Watches":        {"sport", "GET", "/api/v1/namespaces/%d/pods?watch=true", 32, 8 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !inOwnNetwork(t) {
				return
			}
			r := before(t, answerEndlesslyToGets)
			nodes := make([]client, 1+c.callers)
			for i := range nodes {
				nodes[i] = r.client(issue(r.ca, time.Hour, fmt.Sprint("caller-", i)))
				nodes[i].call("PUT", leasePath, "a").want(t, 200)
			}
			_, own, _ := net.SplitHostPort(r.address)
			must(exec.CommandContext(t.Context(), "sh", "-ec", fmt.Sprintf(narrowLink, own, c.port)).Output())

			var received byteCounter
			var flood sync.WaitGroup
			flooding, stop := context.WithCancel(t.Context())
			defer flood.Wait()
			defer stop()
			for i, node := range nodes[1:] {
				flood.Go(func() { node.repeat(flooding, c.method, strings.Replace(c.path, "%d", fmt.Sprint(i), 1), &received) })
			}
			eventually(t, "the flood to settle", func() bool { return received.Load() > int64(c.settled) })
			var renewals []time.Duration
			for range 21 {
				began := time.Now()
				nodes[0].call("PUT", leasePath, "a").want(t, 200)
				renewals = append(renewals, time.Since(began))
			}
			slices.Sort(renewals)
			t.Log("renewals took", renewals)
			if median := renewals[len(renewals)/2]; median > 300*time.Millisecond {
				t.Errorf("a renewal takes %v", median)
			}
		})
	}
}

const answerBytes = 900

func answerEndlesslyToGets(w http.ResponseWriter, r *http.Request) {
	_, err := w.Write(make([]byte, answerBytes))
	for err == nil && r.Method == http.MethodGet {
		_, err = w.Write(make([]byte, 16<<10))
	}
}

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

// repeat makes a request again as soon as it has read the answer, until ctx ends.
func (c client) repeat(ctx context.Context, method, path string, answers io.Writer) {
	for ctx.Err() == nil {
		var body io.Reader
		if method != http.MethodGet {
			body = strings.NewReader("a")
		}
		response, err := c.RoundTrip(c.request(method, path, body).WithContext(ctx))
		if err == nil {
			_, _ = io.Copy(answers, response.Body)
			response.Body.Close()
		}
	}
}
