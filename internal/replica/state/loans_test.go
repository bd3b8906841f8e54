package state

import (
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAWriteTakesOnlyTheLeaseOfItsLoan(t *testing.T) {
	const id = 7
	s := newShard(t)
	put := &pb.PutRequest{Key: []byte("key"), Lease: id}
	puts := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}
	try := func(loan shardapi.Loan, want shardapi.Code) {
		t.Helper()
		forged := etcdwire.WithLoans(encode(put), shardapi.Loan{ID: id + 1}.Append(nil))
		s.do(shardapi.OpPut, etcdwire.WithLoans(forged, loan.Append(nil)), want)
		s.do(shardapi.OpTxn, etcdwire.WithLoans(encode(&pb.TxnRequest{Success: puts}), loan.Append(nil)), want)
		s.do(shardapi.OpTxn, etcdwire.WithLoans(encode(&pb.TxnRequest{Failure: puts}), loan.Append(nil)), shardapi.OK)
	}
	first, second := shardapi.LeasePart{ID: id, Number: 1}.Append(nil), shardapi.LeasePart{ID: id, Number: 2}.Append(nil)
	anyCopy, ofFirst, none := shardapi.Loan{ID: id, AnyPart: true}, shardapi.Loan{ID: id, Number: 1, Before: 2}, shardapi.Loan{ID: id}
	try(anyCopy, shardapi.LeaseNotFound)

	s.do(shardapi.OpLeaseAdopt, first, shardapi.OK)
	try(anyCopy, shardapi.OK)
	try(ofFirst, shardapi.OK)
	try(none, shardapi.LeaseChanged)

	s.do(shardapi.OpLeaseEndCopy, first, shardapi.OK)
	s.do(shardapi.OpLeaseAdopt, second, shardapi.OK)
	try(ofFirst, shardapi.LeaseChanged)

	s.do(shardapi.OpLeaseEndCopy, second, shardapi.OK)
	s.grant(id, 600, shardapi.OK)
	s.put("own", nil, id)
	try(anyCopy, shardapi.LeaseExists)
	try(ofFirst, shardapi.LeaseExists)
}

func TestAPutWithNoLoanTakesNoCopyButInOlderLogs(t *testing.T) {
	const own, lent, defaults = 6, 7, shardapi.FirstDefaultShardsID
	for session, onCopy := range map[uint64]shardapi.Code{
		0: shardapi.OK, 1: shardapi.OK, 2: shardapi.OK, 7: shardapi.OK,
		shardapi.SessionID(0): shardapi.LeaseNotFound, shardapi.SessionID(math.MaxUint64): shardapi.LeaseNotFound,
	} {
		s := newShard(t)
		s.grant(own, 600, shardapi.OK)
		s.do(shardapi.OpLeaseAdopt, shardapi.LeasePart{ID: lent, Number: 1}.Append(nil), shardapi.OK)
		s.do(shardapi.OpLeaseAdopt, shardapi.LeasePart{ID: defaults, Number: 2}.Append(nil), shardapi.OK)
		s.apply(shardapi.Command{Session: session, Op: shardapi.OpOpenSession})
		var seq uint64
		try := func(lease int64, loans []byte, want shardapi.Code) {
			t.Helper()
			c := putCommand("key", nil, lease)
			if seq++; loans != nil {
				c.Body = etcdwire.WithLoans(c.Body, loans)
			}
			c.Session, c.Seq = session, seq
			s.expect(s.apply(c)[0], want)
		}
		try(0, nil, shardapi.OK)
		try(own, nil, shardapi.OK)
		try(defaults, nil, shardapi.OK)
		try(lent, nil, onCopy)
		try(lent, shardapi.Loan{ID: lent + 1, AnyPart: true}.Append(nil), onCopy)
		try(lent, shardapi.Loan{ID: lent, AnyPart: true}.Append(nil), shardapi.OK)
	}
}
