package consensus

import (
	"bytes"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/wal"
)

var plainMessages = []Message{
	{From: 1, History: wal.History{Epoch: 2, ID: 7}, Applied: 3, DiskTicks: 8, ApplyTicks: 9, Lateness: 300, Slowness: 40, Unreached: 6, Proven: true, Resigned: 4},
	{From: 1, Proven: true, Idle: true, Roll: 5, Present: 6},
	{From: 1, Leap: &Leap{Term: 1, Roster: 2, To: Position{3, 4}}},
	{From: 1, Leap: &Leap{Term: 1, Roster: 2, To: Position{3, 4}, Members: roster.Of([]uint64{1, 3}, []uint64{10})}},
	{From: 1, Seal: &SealRequest{Nonce: 1, LedTerm: 2, Roster: 3, Token: 4}},
	{From: 1, Mileages: Mileages{{1, 2, 3, 4}, {9, 8, 7, 600}}, Welcome: &Welcome{Nonce: 5, Term: 6}},
	{From: 1, Report: &Report{Nonce: 1, Answers: 2, Term: 3, Last: Position{4, 5}, Roster: roster.Of([]uint64{1, 3}, []uint64{10}), NextVoters: []uint64{1, 2, 3}, Silent: true, Lost: true, Leads: true}},
	{From: 1, Report: &Report{AskedAt: 1, Origin: 2, Token: 3, Proven: true, Forced: true, Led: true}},
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, want := range plainMessages {
		if got, err := ParseMessage(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, error %v; want %+v", got, err, want)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	for _, m := range plainMessages {
		f.Add(m.Append(nil))
	}
	f.Add(Message{Raft: &raftpb.Message{Entries: []*raftpb.Entry{{Data: []byte("data")}}}}.Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		first, err := ParseMessage(input)
		if err != nil {
			return
		}
		if second, err := ParseMessage(first.Append(nil)); err != nil || !bytes.Equal(first.Append(nil), second.Append(nil)) {
			t.Fatalf("%+v became %+v, error %v", first, second, err)
		}
	})
}
