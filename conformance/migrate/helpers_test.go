// Package migrate moves clusters between etcd and Keyspace with the real
// programs, while clients write, and compares the stores through their own APIs.
package migrate

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

const (
	events = "/registry/events/"
	bump   = 2_000_000_000

	// elsewhere has keys that are no objects of Kubernetes. An import takes them, and a live export does not.
	elsewhere = "/elsewhere/"

	// object begins a value that a move takes for one of Kubernetes', if its key is under /registry/.
	object = "k8s\x00"
)

// Every shard of the tests' layout gets some of these.
var prefixes = []string{events, "/registry/leases/", "/registry/secrets/", "/registry/configmaps/"}

const layout = "shards: [default, leases, events, {name: tenants, prefixes: [/registry/events/ns-1/, /registry/events/ns-7/]}, {name: secrets, prefixes: [/registry/secrets/], stripes: 2}]\n"

// turns keeps these tests from taking all of a machine's ranges of ports, however many cores it has.
var turns = make(chan struct{}, 6)

func takeTurn(t *testing.T) {
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

// start returns a test's first cluster.
func start(t *testing.T, config string) *harness.Cluster {
	takeTurn(t)
	return harness.Start(t, harness.Options{Config: config})
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// A store is a client for events and one for the rest, which may be the same.
type store struct{ main, events *clientv3.Client }

func single(client *clientv3.Client) store { return store{client, client} }

func (s store) of(key string) *clientv3.Client {
	if strings.HasPrefix(key, events) {
		return s.events
	}
	return s.main
}

func (s store) contents(t *testing.T) map[string]*mvccpb.KeyValue {
	all := map[string]*mvccpb.KeyValue{}
	for _, prefix := range append([]string{elsewhere}, prefixes...) {
		for _, kv := range must(s.of(prefix).Get(t.Context(), prefix, clientv3.WithPrefix()))(t).Kvs {
			all[string(kv.Key)] = kv
		}
	}
	return all
}

// fill writes objects of about size bytes. Events share leases, a thousand to each.
func (s store) fill(t *testing.T, objects, size int) {
	var writers errgroup.Group
	writers.SetLimit(8)
	random := rand.NewChaCha8([32]byte{1})
	var lease clientv3.LeaseID
	for first, batch := 0, 0; first < objects; first, batch = first+100, batch+1 {
		prefix, options := prefixes[batch%len(prefixes)], []clientv3.OpOption(nil)
		if batch%(10*len(prefixes)) == 0 {
			lease = must(s.events.Grant(t.Context(), 3660))(t).ID
		}
		if prefix == events {
			options = append(options, clientv3.WithLease(lease))
		}
		var ops []clientv3.Op
		for i := first; i < min(first+100, objects); i++ {
			value := make([]byte, size)
			_, _ = random.Read(value) // never fails
			copy(value, object)
			ops = append(ops, clientv3.OpPut(fmt.Sprintf("%sns-%d/object-%d", prefix, i%50, i), string(value), options...))
		}
		writers.Go(func() error {
			_, err := s.of(prefix).Txn(t.Context()).Then(ops...).Commit()
			return err
		})
	}
	must(0, writers.Wait())(t)
}

// A churn puts and deletes keys, and remembers what was acknowledged.
type churn struct {
	stop    func()
	mu      sync.Mutex
	acked   map[string]string // "" for a deleted key
	writes  int
	refused int
	// stops is for an etcd that is stopped behind its fence. check would find a write that it took and did not answer.
	stops bool
}

func (s store) startChurn(t *testing.T, writers int) *churn { return s.churn(t, writers, false) }

func (s store) startChurnOnEtcd(t *testing.T, writers int) *churn { return s.churn(t, writers, true) }

func (s store) churn(t *testing.T, writers int, stops bool) *churn {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	c := &churn{stops: stops, acked: map[string]string{}, stop: func() { cancel(); running.Wait() }}
	t.Cleanup(c.stop)
	written := prefixes
	if stops {
		written = append([]string{elsewhere}, prefixes...)
	}
	for writer := range writers {
		random := rand.New(rand.NewPCG(uint64(writer), 1))
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				key := fmt.Sprintf("%sns-%d/writer-%d", written[random.IntN(len(written))], random.IntN(200), writer)
				op := clientv3.OpPut(key, fmt.Sprint(object, time.Now(), n))
				if random.IntN(4) == 0 {
					op = clientv3.OpDelete(key)
				}
				// The call is never cancelled, so that its outcome is known.
				_, err := s.of(key).Do(context.WithoutCancel(ctx), op)
				c.record(t, key, string(op.ValueBytes()), err)
				time.Sleep(time.Millisecond)
			}
		})
	}
	return c
}

func (c *churn) awaitFirst(cluster *harness.Cluster) {
	cluster.WaitFor("a first write", func(adminapi.Status) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.writes > 0
	})
}

func isFenced(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "corrupt cluster") || strings.Contains(err.Error(), "moved out"))
}

func (c *churn) record(t *testing.T, key, value string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
		c.acked[key] = value
		c.writes++
	case isFenced(err), errors.Is(err, rpctypes.ErrTooManyRequests), c.stops && status.Code(err) == codes.Unavailable:
		c.refused++
	default:
		t.Errorf("writing %s: %v", key, err)
	}
}

// check stops the writers, and finds each key's last acknowledged write in the target.
func (c *churn) check(t *testing.T, target map[string]*mvccpb.KeyValue) {
	t.Helper()
	c.stop()
	for key, want := range c.acked {
		if got := string(target[key].GetValue()); got != want {
			t.Fatalf("%s is %q, but %q was acknowledged", key, got, want)
		}
	}
	if t.Logf("%d writes were acknowledged and %d refused", c.writes, c.refused); c.writes == 0 {
		t.Error("nothing was written during the move")
	}
}

// command runs a command to its end, or until it prints a line that starts with
// cue and, a while later, gets a signal.
type command struct {
	args   []string
	cue    string
	delay  time.Duration
	signal syscall.Signal
	// atStop is called when an import asks for etcd to be stopped. Without it, the etcds
	// in args are killed then, and started again at the end so that the test can read them.
	atStop func()
}

var endpointInArgs = regexp.MustCompile(`127\.0\.0\.1:\d+`)

func (c command) run(t *testing.T, cluster *harness.Cluster) (output string, err error) {
	return c.follow(t, exec.Command(cluster.Executable, slices.Concat(c.args, []string{"--dir", cluster.Dir})...))
}

func (c command) follow(t *testing.T, cmd *exec.Cmd) (output string, err error) {
	lines := bufio.NewScanner(must(cmd.StderrPipe())(t))
	must(0, cmd.Start())(t)
	var signaling *time.Timer
	var restarts []func()
	for lines.Scan() {
		switch output += lines.Text() + "\n"; {
		case c.cue != "" && signaling == nil && strings.HasPrefix(lines.Text(), c.cue):
			signaling = time.AfterFunc(c.delay, func() { _ = cmd.Process.Signal(c.signal) }) // it may have ended
		case !strings.HasPrefix(lines.Text(), "Stop every member"):
		case c.atStop != nil:
			c.atStop()
		case signaling == nil || c.signal == syscall.SIGKILL || signaling.Stop(): // who calls a cutover off leaves etcd running
			for _, endpoint := range slices.Compact(slices.Sorted(slices.Values(endpointInArgs.FindAllString(cmd.String(), -1)))) {
				restarts = append(restarts, stopEtcd(endpoint))
			}
		}
	}
	err = cmd.Wait()
	for _, restart := range restarts {
		restart()
	}
	return output, err
}

func succeed(t *testing.T, cluster *harness.Cluster, args ...string) string {
	t.Helper()
	output, err := command{args: args}.run(t, cluster)
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, output)
	}
	return output
}

func refuse(t *testing.T, cluster *harness.Cluster, reason string, args ...string) {
	t.Helper()
	if output, err := (command{args: args}).run(t, cluster); err == nil || !strings.Contains(output, reason) {
		t.Fatalf("%v: want a failure that says %q, got %v\n%s", args, reason, err, output)
	}
}

// writable reports whether any of a store's parts takes a write. It changes nothing.
func (s store) writable(t *testing.T) bool {
	t.Helper()
	keys := []string{"/absent", "/registry/leases/absent", "/registry/secrets/absent"}
	for i := range 8 { // enough to reach both shards of events
		keys = append(keys, fmt.Sprintf("%sns-%d/absent", events, i))
	}
	return slices.ContainsFunc(keys, func(key string) bool {
		_, err := s.of(key).Delete(t.Context(), key)
		if err != nil && !isFenced(err) {
			t.Fatal(err)
		}
		return err == nil
	})
}
