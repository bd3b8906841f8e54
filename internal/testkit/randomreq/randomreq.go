// Package randomreq makes seeded random etcd requests for tests. They name few
// keys, so that they collide, use every option, and are now and then invalid.
package randomreq

import (
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Leases is the number of lease IDs in use, which are 1 and up.
const Leases = 4

// A Source makes requests. It belongs to one goroutine.
type Source struct {
	*rand.Rand
	// Revision is the store's, which the caller keeps up to date. Requests name revisions near it.
	Revision int64
}

// New returns the Source of a seed.
func New(seed uint64) *Source { return &Source{Rand: rand.New(rand.NewPCG(seed, 0)), Revision: 1} }

// OneIn is true once in n calls.
func (s *Source) OneIn(n int) bool { return s.IntN(n) == 0 }

// Key returns one of 84 keys, many of which are prefixes of each other.
func (s *Source) Key() []byte {
	const alphabet = "\x00ab\xff"
	key := []byte{'k'}
	for range 1 + s.IntN(3) {
		key = append(key, alphabet[s.IntN(len(alphabet))])
	}
	return key
}

// Span returns a key and a range end: none, unbounded, a prefix's, or any key.
func (s *Source) Span() (key, end []byte) {
	switch key = s.Key(); s.IntN(10) {
	case 0:
		return key, []byte{0}
	case 1:
		return []byte{0}, []byte{0}
	case 2:
		return []byte("ka"), []byte("kb")
	case 3, 4:
		return key, s.Key()
	}
	if s.OneIn(200) {
		return nil, nil
	}
	return key, nil
}

// NearRevision returns a revision that is mostly recent, and may be compacted, future or negative.
func (s *Source) NearRevision() int64 {
	if s.OneIn(20) {
		return s.Int64N(s.Revision+3) - 2
	}
	return max(s.Revision+2-s.Int64N(30), 0)
}

// Lease returns a lease ID.
func (s *Source) Lease() int64 { return 1 + s.Int64N(Leases) }

func (s *Source) sometimes(n int, value func() int64) int64 {
	if s.OneIn(n) {
		return value()
	}
	return 0
}

func (s *Source) value() []byte {
	value := make([]byte, s.IntN(3))
	if s.OneIn(10) {
		value = make([]byte, s.IntN(400))
	}
	for i := range value {
		value[i] = byte('x' + s.IntN(2))
	}
	return value
}

// Range returns a Range request.
func (s *Source) Range() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Limit:    s.sometimes(2, func() int64 { return s.Int64N(8) - 1 }),
		Revision: s.sometimes(3, s.NearRevision),
		KeysOnly: s.OneIn(5), CountOnly: s.OneIn(10), Serializable: s.OneIn(5),
		MinModRevision: s.sometimes(12, s.NearRevision), MaxModRevision: s.sometimes(12, s.NearRevision),
		MinCreateRevision: s.sometimes(12, s.NearRevision), MaxCreateRevision: s.sometimes(12, s.NearRevision),
	}
	r.Key, r.RangeEnd = s.Span()
	if s.OneIn(3) {
		r.SortOrder, r.SortTarget = pb.RangeRequest_SortOrder(s.IntN(3)), pb.RangeRequest_SortTarget(s.IntN(5))
	}
	if s.OneIn(200) {
		r.SortOrder = 3
	}
	return r
}

// Put returns a Put request.
func (s *Source) Put() *pb.PutRequest {
	r := &pb.PutRequest{Key: s.Key(), PrevKv: s.OneIn(3), IgnoreValue: s.OneIn(15), IgnoreLease: s.OneIn(15)}
	if !r.IgnoreValue || s.OneIn(10) {
		r.Value = s.value()
	}
	if !r.IgnoreLease || s.OneIn(10) {
		r.Lease = s.sometimes(4, s.Lease)
	}
	return r
}

// DeleteRange returns a DeleteRange request, mostly of one key so that the store fills.
func (s *Source) DeleteRange() *pb.DeleteRangeRequest {
	r := &pb.DeleteRangeRequest{Key: s.Key(), PrevKv: s.OneIn(2)}
	if s.OneIn(4) {
		r.Key, r.RangeEnd = s.Span()
	}
	return r
}

func (s *Source) compare() *pb.Compare {
	c := &pb.Compare{Result: pb.Compare_CompareResult(s.IntN(4)), Target: pb.Compare_CompareTarget(s.IntN(5))}
	c.Key, c.RangeEnd = s.Span()
	operand := c.Target
	if s.OneIn(10) { // an operand that does not fit the target, or none
		operand = pb.Compare_CompareTarget(s.IntN(6))
	}
	switch operand {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: s.Int64N(4)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: s.sometimes(2, s.NearRevision)}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: s.sometimes(2, s.NearRevision)}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: s.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: s.sometimes(2, s.Lease)}
	}
	return c
}

// Txn returns a Txn request, nested up to three deep.
func (s *Source) Txn() *pb.TxnRequest {
	// etcd stops with a panic if a Txn deletes a key and then puts it with
	// ignore_value or ignore_lease, so a Txn has one or the other.
	deletes := s.OneIn(2)
	return s.txn(3, deletes)
}

func (s *Source) txn(depth int, deletes bool) *pb.TxnRequest {
	r := &pb.TxnRequest{Success: s.branch(depth, deletes), Failure: s.branch(depth, deletes)}
	for range s.IntN(3) {
		r.Compare = append(r.Compare, s.compare())
	}
	return r
}

func (s *Source) branch(depth int, deletes bool) (ops []*pb.RequestOp) {
	count := s.IntN(4)
	if s.OneIn(500) {
		count, depth = 126+s.IntN(4), 1
	}
	for range count {
		op := &pb.RequestOp{}
		switch choice := s.IntN(8); {
		case s.OneIn(500):
		case choice == 0 && depth > 1:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: s.txn(depth-1, deletes)}
		case choice <= 2 && deletes && count < 100:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: s.DeleteRange()}
		case choice >= 5 && count < 100:
			put := s.Put()
			put.IgnoreValue, put.IgnoreLease = put.IgnoreValue && !deletes, put.IgnoreLease && !deletes
			op.Request = &pb.RequestOp_RequestPut{RequestPut: put}
		default:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: s.Range()}
		}
		ops = append(ops, op)
	}
	return ops
}
