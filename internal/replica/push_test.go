package replica_test

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// The test speaks for the first stripe.
func TestAnOrderingGroupPushesItsFrontierUntilItIsUrgedTooFar(t *testing.T) {
	s := startOrderingGroup(t, 2)
	frontiers, urges, ended := make(chan shardapi.Frontier, 1000), make(chan int64), make(chan shardapi.Code)
	read := shardclient.Read{Op: shardapi.OpFrontier, Body: codec.AppendInt(nil, int64(time.Hour)), Urges: urges}
	read.Partial = func(reply shardapi.Reply, _ func()) {
		f, _ := shardapi.ParseFrontier(reply.Body) // a bad one names no revision
		frontiers <- f
	}
	follow := func() { ended <- s.client.Read(t.Context(), read).Code }
	go follow()

	var revision int64
	for entry := range uint64(3) {
		report := shardapi.Report{Held: shardapi.Mark{Index: entry + 1, Term: 1, Slots: int64(entry + 1)}}
		s.await("a report", func() bool {
			reply := s.client.Do(t.Context(), shardapi.OpReport, report.Append(nil), admission.Ticket{Level: admission.System, Cost: admission.Cost(0)})
			return reply.Code == shardapi.OK
		})
		for revision < int64(entry)+2 {
			select {
			case f := <-frontiers:
				revision = f.Revision
			case code := <-ended:
				if code != shardapi.Resend { // which follows an election
					t.Fatalf("the read ended with code %d", code)
				}
				go follow()
			case <-time.After(time.Minute):
				t.Fatalf("no frontier came after revision %d", revision)
			}
		}
	}

	var code shardapi.Code
	select {
	case urges <- revision + 1:
		code = <-ended
	case code = <-ended:
	}
	if code != shardapi.Resend {
		t.Errorf("the read ended with code %d", code)
	}
}
