package shardapi

import (
	"bytes"
	"reflect"
	"testing"
)

type appender interface{ Append([]byte) []byte }

// stable checks that what parse accepts encodes to something that parses to the same.
func stable[T appender](t *testing.T, parse func([]byte) (T, error), input []byte) {
	t.Helper()
	first, err := parse(input)
	if err != nil {
		return
	}
	second, err := parse(first.Append(nil))
	if err != nil || !bytes.Equal(first.Append(nil), second.Append(nil)) {
		t.Fatalf("%+v became %+v, error %v", first, second, err)
	}
}

func roundTrip[T appender](t *testing.T, parse func([]byte) (T, error), want T) {
	t.Helper()
	if got, err := parse(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, error %v; want %+v", got, err, want)
	}
}

func TestRoundTrips(t *testing.T) {
	body := []byte("body")
	reply := Reply{Code: Refused, Revision: 9, RetryAfter: 8, Body: body}
	roundTrip(t, ParseWriteRequest, WriteRequest{Term: 1, AppendBy: -2, Cost: 3, InDoubt: true, Command: Command{Session: 4, Seq: 6, Floor: 5, Op: OpTxn, Body: body}})
	roundTrip(t, ParseWriteAnswer, WriteAnswer{Seq: 1, Term: 2, Reply: reply})
	roundTrip(t, ParseWriteAnswer, WriteAnswer{Seq: 1, Term: 2, Settled: 3, Reply: Reply{Revision: 9, Body: body}})
	roundTrip(t, ParseReadRequest, ReadRequest{ID: 1, Op: OpRange, Linearizable: true, MinRevision: 2, Reign: Reign{4, 3, 4, 5, 6}, Body: body})
	roundTrip(t, ParseReadAnswer, ReadAnswer{ID: 1, Reply: reply})
	roundTrip(t, ParseBeacon, Beacon{History: 1, Term: 2, Index: 3, Serving: true, Healthy: true, Clock: 4, Revision: 6, Bytes: 7, BudgetBytes: 8, SilentFor: 9, Roster: 10, Voters: 3, Voteless: true})
	roundTrip(t, ParseBeacon, Beacon{History: 1, Epoch: 2, HasEpoch: true})
	roundTrip(t, ParsePartChange, PartChange{AtOnce: true, Except: "\x00\x05"})
	roundTrip(t, ParsePage, Page{Count: 1, More: true, Items: 2, Next: body, Ahead: []Cut{{3, body}}, KVs: body})
	roundTrip(t, ParseDemand, Demand{Flows: 1, RoundTrip: 2000})
	roundTrip(t, ParseGrant, Grant{Credit: 1, Rate: 2, Slowest: Disk})
	roundTrip(t, ParseChangesRequest, ChangesRequest{From: 1, Ranges: []KeyRange{{body, body}}, PrevKV: true, MaxBytes: 2, Wait: 3, Follow: true})
	roundTrip(t, ParseChanges, Changes{Through: 1, Compacted: 2, Events: body})
}

func FuzzDecoders(f *testing.F) {
	f.Add(WriteRequest{Term: 1, Command: Command{Session: 4, Seq: 6, Op: OpTxn, Body: []byte("body")}}.Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		stable(t, ParseWriteRequest, input)
		stable(t, ParseWriteAnswer, input)
		stable(t, ParseReadRequest, input)
		stable(t, ParseReadAnswer, input)
		stable(t, ParseBeacon, input)
		stable(t, ParsePage, input)
		stable(t, ParseChangesRequest, input)
		stable(t, ParseChanges, input)
	})
}
