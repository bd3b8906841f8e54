package kubernetes

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	floodConnections = 6
	floodKeys        = 100_000
	eventBytes       = 700
	// maxUnanswered, for each connection, keeps a store that never refuses from running out of memory.
	maxUnanswered = 10_000
)

const floodVariable = "KEYSPACE_FLOOD_PLAN"

type floodPlan struct {
	Apiservers, EventEndpoints []string
	EventWriters, DirectRate   int
	For                        time.Duration
}

// startFlood runs the flood in another process, so that the clock of the lease
// updates does not wait behind it for Go's scheduler. It returns once that has begun.
func startFlood(t *testing.T, plan floodPlan) (report func() []string) {
	text, err := json.Marshal(plan)
	must(t, err)
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestFloodProcess$")
	cmd.Env = append(os.Environ(), floodVariable+"="+string(text))
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	lines := bufio.NewScanner(out)
	lines.Scan()
	return func() (report []string) {
		for lines.Scan() {
			report = append(report, lines.Text())
		}
		if err := cmd.Wait(); err != nil {
			t.Errorf("the flood: %v", err)
		}
		return slices.DeleteFunc(report, func(line string) bool { return line == "PASS" })
	}
}

// TestFloodProcess is the other end of startFlood.
func TestFloodProcess(t *testing.T) {
	var plan floodPlan
	if json.Unmarshal([]byte(os.Getenv(floodVariable)), &plan) != nil {
		t.Skip("TestPromise runs this")
	}
	fmt.Println("begun")
	ctx, cancel := context.WithTimeout(t.Context(), plan.For)
	defer cancel()
	var events tally
	var direct floodCounts
	var running sync.WaitGroup
	running.Go(func() { direct.flood(ctx, t, plan.EventEndpoints, plan.DirectRate) })
	plane := &controlPlane{t: t, apiservers: plan.Apiservers}
	for server := range plane.apiservers {
		client := plane.client(server, kubeletToken).CoreV1().Events(shop)
		for range plan.EventWriters / len(plane.apiservers) {
			running.Go(func() {
				for ctx.Err() == nil {
					began := time.Now()
					_, err := client.Create(ctx, newEvent(shop), metav1.CreateOptions{})
					if events.add(began, err); err != nil {
						time.Sleep(time.Second) // until the pod's next crash
					}
				}
			})
		}
	}
	running.Wait()
	fmt.Printf("events through apiservers: %v\nevents written directly: %v\n", &events, &direct)
}

type floodCounts struct{ stored, refused, failed, unsent atomic.Int64 }

func (f *floodCounts) String() string {
	return fmt.Sprintf("%d stored, %d refused, %d failed or unanswered, %d could not be sent",
		f.stored.Load(), f.refused.Load(), f.failed.Load(), f.unsent.Load())
}

// flood offers so many writes a second until ctx ends, in a namespace that no apiserver reads.
func (f *floodCounts) flood(ctx context.Context, t *testing.T, endpoints []string, rate int) {
	var senders sync.WaitGroup
	for i := range floodConnections {
		senders.Go(func() {
			conn, err := rpc.Dial(ctx, endpoints[i%len(endpoints)], nil)
			if err != nil {
				t.Errorf("flood: %v", err)
				return
			}
			defer conn.Close()
			f.send(ctx, conn, rand.NewChaCha8([32]byte{byte(i)}), float64(rate)/floodConnections)
		})
	}
	senders.Wait()
}

func (f *floodCounts) send(ctx context.Context, conn *rpc.Conn, random *rand.ChaCha8, rate float64) {
	var unanswered atomic.Int64
	done := func(_ []byte, st *status.Status) {
		unanswered.Add(-1)
		switch st.Code() {
		case codes.OK:
			f.stored.Add(1)
		case codes.ResourceExhausted:
			f.refused.Add(1)
		default:
			f.failed.Add(1)
		}
	}
	var key, body []byte
	value := make([]byte, eventBytes)
	for began, offered := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for due := int(time.Since(began).Seconds() * rate); offered < due; offered++ {
			_, _ = random.Read(value[:eventBytes/2])
			key = fmt.Appendf(key[:0], "/registry/events/flood/%d", random.Uint64()%floodKeys)
			body = etcdwire.AppendBytes(etcdwire.AppendBytes(body[:0], 1, key), 2, value)
			if unanswered.Add(1) > maxUnanswered || !conn.Go(pb.KV_Put_FullMethodName, body, 5*time.Second, done) {
				unanswered.Add(-1)
				f.unsent.Add(1)
			}
		}
	}
}
