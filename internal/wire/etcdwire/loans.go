package etcdwire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// loansField, of a Put or a Txn as a whole, has a run of shardapi.Loans. Its number is far from any of etcd's.
	// The last one counts, so a client's own cannot replace its router's. On its shard's own port it gets no more than the ID would on the home's.
	loansField = 0x1b5e7b5e
	// loansHeadBytes bounds that field's tag and length.
	loansHeadBytes = 10
)

// WithLoans returns a copy of a Put or a Txn that has a run of loans.
func WithLoans(request, loans []byte) []byte {
	b := append(make([]byte, 0, len(request)+loansHeadBytes+len(loans)), request...)
	return protowire.AppendBytes(protowire.AppendTag(b, loansField, protowire.BytesType), loans)
}

// Loans returns the request's loans by ID, or nil.
func (r *Request) Loans() map[int64]shardapi.Loan {
	if len(r.Ops[0].loans) == 0 {
		return nil
	}
	loans, run := map[int64]shardapi.Loan{}, codec.NewReader(r.Ops[0].loans)
	for i := 0; i < MaxTotalOps && run.Len() > 0 && run.Err() == nil; i++ {
		loan := shardapi.ReadLoan(&run)
		loans[loan.ID] = loan
	}
	return loans
}

// loanBytes returns how much of the request, at most, its router has added.
func (r *Request) loanBytes() int {
	if n := len(r.Ops[0].loans); n > 0 {
		return loansHeadBytes + n
	}
	return 0
}
