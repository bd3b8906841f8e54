package actor

import (
	"context"
	"fmt"
	"maps"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// playStock has a flood with one seat, so that it has keys to patch however busy the machine is.
func playStock(t *testing.T, flow string, q quirk) record.Sample {
	s, env := testEnv(t, plan.Kubernetes134)
	env.Plan.ClientV3, env.Plan.Seats, env.Plan.WaitForGrants = true, 1, true
	a := testActors()[flow]
	flood, isFlood := a.(*Flood)
	if isFlood {
		flood.Patches, flood.UpdateShare = true, plan.PatchShare
	}
	return playIn(t, s, env, a, q)
}

func TestAnHonestStoreIsNeverBlamedOverClientV3(t *testing.T) {
	for _, q := range []quirk{none, refuses, timesOut, timesOutApplied, breaksStream, refusesGet, failsGet} {
		for flow := range testActors() {
			t.Run(fmt.Sprint(flow, "/", q), func(t *testing.T) {
				t.Parallel()
				sample := playStock(t, flow, q)
				if c := sample.Counts; c[record.WrongAnswers]+c[record.Undelivered]+c[record.Unchecked]+c[record.PodsVanished] != 0 {
					t.Errorf("%v %q", c, sample.Wrong)
				}
				f := sample.Flows[flow]
				if f.Stored+f.Refused+f.Unknown != testWrites || f.Stored == 0 || (f.Refused > 0) != (q == refuses || q == refusesGet) {
					t.Errorf("the outcomes do not add up: %+v", f)
				}
			})
		}
	}
}

func TestAWrongStoreIsCaughtOverClientV3(t *testing.T) {
	for _, q := range []quirk{appliesRefused, losesWrite, wrongRevision, dropsEvent, repeatsEvent, corruptsEvent, staleGet, missesKey, staleValue, staleHeader} {
		for flow := range testActors() {
			if flow == record.Pods && (q == staleGet || q == staleValue) {
				continue // only a flood with one seat is sure to get a key that it has updated
			}
			t.Run(fmt.Sprint(flow, "/", q), func(t *testing.T) {
				t.Parallel()
				counts := playStock(t, flow, q).Counts
				if counts[record.WrongAnswers]+counts[record.PodsVanished] == 0 {
					t.Error("not noticed")
				}
			})
		}
	}
}

func TestSeatsMakeLatencyIntoThroughput(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Go 1.26's race detector can crash when two threads run a bubble's timers
	synctest.Test(t, func(t *testing.T) {
		const count, latency, offered, seconds = 100, 100 * time.Millisecond, 5000, 10
		env := &Env{Plan: plan.New(1), Recorder: new(record.Recorder), Start: time.Now()}
		var taken atomic.Int64
		seats, flow := newSeats(count, &taken), env.Recorder.Flow("f")
		seats.pace(t.Context(), env, Steady(0, seconds*time.Second, offered), flow, func(due time.Time) {
			if taken.Add(1) > count {
				t.Error("a write was sent without a seat")
			}
			time.AfterFunc(latency, func() {
				flow.Finish(due, record.Stored, "")
				taken.Add(-1)
				seats.vacated()
			})
		})
		time.Sleep(2 * latency)
		f, want := env.Recorder.Take().Flows["f"], int64(count*seconds*time.Second/latency+queueLength)
		if f.Stored < want || f.Stored > want+count || f.Stored+f.Unsent != offered*seconds {
			t.Errorf("%d were stored, not %d, and %d were unsent", f.Stored, want, f.Unsent)
		}
	})
}

// A slowGranter grants each lease when it is given an ID for it.
type slowGranter struct {
	pb.UnimplementedLeaseServer
	ids chan int64
}

func (g slowGranter) LeaseGrant(context.Context, *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{ID: <-g.ids}, nil
}

func TestWritesWaitForTheGrantOfEachThousand(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	granter, server := slowGranter{ids: make(chan int64, 1)}, grpc.NewServer()
	pb.RegisterLeaseServer(server, granter)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	pool, err := client.DialStock([]string{listener.Addr().String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	granter.ids <- 1
	leases, err := newTTLLeases(t.Context(), pool, time.Hour)
	if err != nil {
		t.Fatal(err)
	}

	const writes = 2*writesPerLease + 10
	used, uses := make(chan int64, writes), map[int64]int{}
	for range writes {
		leases.await(t.Context(), func(lease int64) { used <- lease })
	}
	if len(used) != writesPerLease {
		t.Errorf("%d writes went ahead before the second lease was granted", len(used))
	}
	granter.ids <- 2
	granter.ids <- 3
	for range writes {
		uses[<-used]++
	}
	if !maps.Equal(uses, map[int64]int{1: writesPerLease, 2: writesPerLease, 3: 10}) {
		t.Errorf("the leases' uses are %v", uses)
	}
}
