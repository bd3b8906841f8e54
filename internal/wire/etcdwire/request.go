// Package etcdwire reads and writes the protobuf encoding of etcd's key-value
// messages without allocating, so that a request can be routed, checked and
// applied straight from the bytes that the client sent.
//
// Whatever it returns aliases its input. A Request belongs to one goroutine at
// a time; the functions are safe anywhere.
package etcdwire

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// DefaultRequestBytes is the size of the largest write unless a cluster sets another, as in etcd.
	DefaultRequestBytes = 1536 << 10
	// MaxRequestBytes is the most that a cluster can set, and the most that etcd's manual advises.
	MaxRequestBytes = 10 << 20
	// MaxTxnOps bounds each list of a Txn. As in etcd, a nested Txn may use only
	// what the longest list of its parent leaves.
	MaxTxnOps = 128
	// MaxTotalOps bounds the compares and operations of a Txn at all depths together.
	MaxTotalOps = 4096
)

// ErrMalformed is the gRPC status for bytes that are not the message they should be.
var ErrMalformed = status.Error(codes.Internal, "grpc: error unmarshalling request: proto: cannot parse invalid wire-format data")

// A Kind says what an Op does. Its values are the field numbers of etcd's
// RequestOp and ResponseOp.
type Kind uint8

// The kinds of operation.
const (
	Range Kind = iota + 1
	Put
	Delete
	Txn
)

// An Op is one of etcd's four key-value requests. Fields that its Kind lacks are zero.
type Op struct {
	Kind     Kind
	Key, End []byte // etcd's convention: no End is one key, and "\x00" has no bound

	PrevKV, IgnoreValue, IgnoreLease bool
	Value                            []byte
	Packed                           bool // Value is in the form of package packing: see ParseCommand
	Guarded                          bool // see WithGuards
	waited                           bool // see AfterWaiting
	Lease                            int64

	Serializable, KeysOnly, CountOnly    bool
	SortOrder                            pb.RangeRequest_SortOrder
	SortTarget                           pb.RangeRequest_SortTarget
	Limit, Revision                      int64
	MinMod, MaxMod, MinCreate, MaxCreate int64

	// A Txn at Ops[i] tests Compares[FirstCompare:EndCompare]. Its success branch
	// is Ops[i+1:Else] and its failure branch Ops[Else:Next].
	FirstCompare, EndCompare, Else int
	// Next is the index of the first Op that is not nested in this one.
	Next int

	loans []byte // see loansField
}

// A Compare is one condition of a Txn.
type Compare struct {
	Key, End []byte
	Result   pb.Compare_CompareResult
	Target   pb.Compare_CompareTarget
	Number   int64 // the operand, unless Target is the value
	Value    []byte
}

// A Span is a key or range that a request names.
type Span struct {
	Key, End    []byte // as in Op
	Put, Delete bool
	PrevKV      bool  // a Put or Delete returns what was there
	Lease       int64 // of a Put
	Revision    int64 // of a Range
}

// A Request is a parsed Range, Put, DeleteRange or Txn. Parse reuses its memory.
type Request struct {
	Ops       []Op // Ops[0] is the request itself; each Txn is followed by what it holds
	Compares  []Compare
	HasGuards bool          // which only a router may add
	movable   map[int]int64 // each Guard.From, by the place of its put in Ops

	spans         []Span
	puts, deletes int
}

// Parse reads body as the request of op and validates it as etcd does. The
// error is the gRPC status that the client should get.
func (r *Request) Parse(op shardapi.Op, body []byte) error {
	r.Ops, r.Compares, r.puts, r.deletes = r.Ops[:0], r.Compares[:0], 0, 0
	var guards []byte
	if op == shardapi.OpPut || op == shardapi.OpTxn {
		body, guards = cutGuards(body)
	}
	var kind Kind
	switch op {
	case shardapi.OpRange, shardapi.OpRangeMore:
		kind = Range
	case shardapi.OpPut:
		kind = Put
	case shardapi.OpDeleteRange:
		kind = Delete
	case shardapi.OpTxn, shardapi.OpReadTxn:
		kind = Txn
	default:
		return ErrMalformed
	}
	if err := r.parseOp(kind, body, MaxTxnOps); err != nil {
		return err
	}
	r.markGuarded(guards)
	switch {
	case r.ReadOnly():
		return nil
	case op == shardapi.OpReadTxn:
		return ErrMalformed
	case r.writesKeyTwice():
		return rpctypes.ErrGRPCDuplicateKey
	case len(body)-r.loanBytes()-r.waitedBytes() > MaxRequestBytes:
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// Spans returns every key or range that the request names, in any branch. The
// result is valid until the next call on r.
func (r *Request) Spans() []Span {
	r.spans = r.spans[:0]
	for i := range r.Compares {
		r.spans = append(r.spans, Span{Key: r.Compares[i].Key, End: r.Compares[i].End})
	}
	for i := range r.Ops {
		if o := &r.Ops[i]; o.Kind != Txn {
			r.spans = append(r.spans, Span{
				Key: o.Key, End: o.End, Put: o.Kind == Put, Delete: o.Kind == Delete, PrevKV: o.PrevKV, Lease: o.Lease, Revision: o.Revision,
			})
		}
	}
	return r.spans
}

// ReadOnly reports whether no branch puts or deletes.
func (r *Request) ReadOnly() bool { return r.puts+r.deletes == 0 }

// Serializable reports whether the request may be answered from stale state: it
// is a serializable Range, or a Txn of one or more and nothing else.
func (r *Request) Serializable() bool {
	ops := r.Ops
	if ops[0].Kind == Txn {
		ops = ops[1:]
	}
	for i := range ops {
		if !ops[i].Serializable {
			return false
		}
	}
	return len(ops) > 0 // unlike in etcd, where a Txn of compares alone may be stale
}

// Creates reports whether Ops[i] is a put that runs only if its key is absent, as kube-apiserver writes one.
func (r *Request) Creates(i int) bool {
	txn, put := &r.Ops[0], &r.Ops[i]
	return put.Kind == Put && i < txn.Else && slices.ContainsFunc(r.Compares[txn.FirstCompare:txn.EndCompare], func(c Compare) bool {
		counts := c.Target == pb.Compare_MOD || c.Target == pb.Compare_CREATE || c.Target == pb.Compare_VERSION
		return counts && c.Result == pb.Compare_EQUAL && c.Number == 0 && bytes.Equal(c.Key, put.Key)
	})
}

// InKeyOrder reports whether a Range wants its keys in ascending order.
func (o *Op) InKeyOrder() bool {
	return o.SortTarget == pb.RangeRequest_KEY && o.SortOrder != pb.RangeRequest_DESCEND
}

// Filtered reports whether a Range leaves keys out by their revisions.
func (o *Op) Filtered() bool { return o.MinMod|o.MaxMod|o.MinCreate|o.MaxCreate != 0 }
