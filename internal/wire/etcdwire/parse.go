package etcdwire

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// parseOp appends the operation, and all that it holds, to r.Ops. A Txn's lists
// may be up to room long.
func (r *Request) parseOp(kind Kind, body []byte, room int) error {
	at := len(r.Ops)
	r.Ops = append(r.Ops, Op{})
	o := &r.Ops[at]
	o.Kind, o.Next = kind, at+1
	switch kind {
	case Range:
		return o.parseRange(body)
	case Put:
		r.puts++
		return o.parsePut(body)
	case Delete:
		r.deletes++
		return o.parseDelete(body)
	default:
		return r.parseTxn(at, body, room)
	}
}

func (o *Op) parseRange(body []byte) error {
	f := fields{rest: body}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesField:
			o.Key = f.data
		case 2<<3 | bytesField:
			o.End = f.data
		case 3<<3 | varintField:
			o.Limit = f.number
		case 4<<3 | varintField:
			o.Revision = f.number
		case 5<<3 | varintField:
			o.SortOrder = pb.RangeRequest_SortOrder(f.number)
		case 6<<3 | varintField:
			o.SortTarget = pb.RangeRequest_SortTarget(f.number)
		case 7<<3 | varintField:
			o.Serializable = f.number != 0
		case 8<<3 | varintField:
			o.KeysOnly = f.number != 0
		case 9<<3 | varintField:
			o.CountOnly = f.number != 0
		case 10<<3 | varintField:
			o.MinMod = f.number
		case 11<<3 | varintField:
			o.MaxMod = f.number
		case 12<<3 | varintField:
			o.MinCreate = f.number
		case 13<<3 | varintField:
			o.MaxCreate = f.number
		}
	}
	if err := checkKeyed(&f, o.Key); err != nil {
		return err
	}
	if uint32(o.SortOrder) > uint32(pb.RangeRequest_DESCEND) || uint32(o.SortTarget) > uint32(pb.RangeRequest_VALUE) {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func (o *Op) parsePut(body []byte) error {
	f := fields{rest: body}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesField:
			o.Key = f.data
		case 2<<3 | bytesField:
			o.Value = f.data
		case 3<<3 | varintField:
			o.Lease = f.number
		case 4<<3 | varintField:
			o.PrevKV = f.number != 0
		case 5<<3 | varintField:
			o.IgnoreValue = f.number != 0
		case 6<<3 | varintField:
			o.IgnoreLease = f.number != 0
		case loansField<<3 | bytesField:
			o.loans = f.data
		}
	}
	switch err := checkKeyed(&f, o.Key); {
	case err != nil:
		return err
	case o.IgnoreValue && len(o.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case o.IgnoreLease && o.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

func (o *Op) parseDelete(body []byte) error {
	f := fields{rest: body}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesField:
			o.Key = f.data
		case 2<<3 | bytesField:
			o.End = f.data
		case 3<<3 | varintField:
			o.PrevKV = f.number != 0
		case waitedField<<3 | varintField:
			o.waited = true
		}
	}
	return checkKeyed(&f, o.Key)
}

func (c *Compare) parse(body []byte) error {
	// The operand is a oneof whose fields follow the order of the targets.
	const firstOperand = 4
	var operand uint64 // the tag of its last field
	f := fields{rest: body}
	for f.next() {
		switch f.tag {
		case 1<<3 | varintField:
			c.Result = pb.Compare_CompareResult(f.number)
		case 2<<3 | varintField:
			c.Target = pb.Compare_CompareTarget(f.number)
		case 3<<3 | bytesField:
			c.Key = f.data
		case 64<<3 | bytesField:
			c.End = f.data
		case 4<<3 | varintField, 5<<3 | varintField, 6<<3 | varintField, 8<<3 | varintField:
			operand, c.Number, c.Value = f.tag, f.number, nil
		case 7<<3 | bytesField:
			operand, c.Number, c.Value = f.tag, 0, f.data
		}
	}
	if int64(operand>>3) != int64(c.Target)+firstOperand {
		c.Number, c.Value = 0, nil
	}
	return checkKeyed(&f, c.Key)
}

func checkKeyed(f *fields, key []byte) error {
	switch {
	case f.bad:
		return ErrMalformed
	case len(key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

// A list is one of a Txn's three. It remembers its first element, which is usually the only one.
type list struct {
	tag   uint64
	count int
	first []byte
	rest  []byte // of the Txn, after the first
}

// take returns the next element.
func (l *list) take() []byte {
	element := l.first
	if l.count--; l.count > 0 {
		f := fields{rest: l.rest}
		for f.tag != l.tag {
			f.next() // the count says that there is one
		}
		l.first, l.rest = f.data, f.rest
	}
	return element
}

// parseTxn takes the three lists one after another, however they are
// interleaved, so that the first fault that it finds is the one that etcd finds.
func (r *Request) parseTxn(at int, body []byte, room int) error {
	var lists [3]list // by field number
	f := fields{rest: body}
	for f.next() {
		if i := f.tag>>3 - 1; i < uint64(len(lists)) && f.tag&7 == bytesField {
			l := &lists[i]
			if l.count++; l.count == 1 {
				l.tag, l.first, l.rest = f.tag, f.data, f.rest
			}
		} else if f.tag == loansField<<3|bytesField {
			r.Ops[at].loans = f.data
		} else if f.tag == waitedField<<3|varintField {
			r.Ops[at].waited = true
		}
	}
	if f.bad {
		return ErrMalformed
	}
	compares, success, failure := &lists[0], &lists[1], &lists[2]
	room -= max(compares.count, success.count, failure.count)
	if room < 0 || len(r.Ops)+len(r.Compares)+compares.count+success.count+failure.count > MaxTotalOps {
		return rpctypes.ErrGRPCTooManyOps
	}

	first := len(r.Compares)
	for compares.count > 0 {
		r.Compares = append(r.Compares, Compare{})
		if err := r.Compares[len(r.Compares)-1].parse(compares.take()); err != nil {
			return err
		}
	}
	r.Ops[at].FirstCompare, r.Ops[at].EndCompare = first, len(r.Compares)
	if err := r.parseBranch(success, room); err != nil {
		return err
	}
	r.Ops[at].Else = len(r.Ops)
	if err := r.parseBranch(failure, room); err != nil {
		return err
	}
	r.Ops[at].Next = len(r.Ops)
	return nil
}

func (r *Request) parseBranch(branch *list, room int) error {
	for branch.count > 0 {
		kind, body, err := unwrapOp(branch.take())
		if err != nil {
			return err
		}
		if err := r.parseOp(kind, body, room); err != nil {
			return err
		}
	}
	return nil
}

// unwrapOp returns the request inside a RequestOp.
func unwrapOp(b []byte) (Kind, []byte, error) {
	if len(b) == 0 {
		return 0, nil, rpctypes.ErrGRPCKeyNotFound // etcd's answer to an empty operation
	}
	f := fields{rest: b}
	if f.next() && len(f.rest) == 0 && f.tag&7 == bytesField && f.tag>>3 <= uint64(Txn) {
		return Kind(f.tag >> 3), f.data, nil
	}
	// No encoder writes a oneof twice, but it has a meaning: the library merges the parts.
	var op pb.RequestOp
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(b, &op) != nil {
		return 0, nil, ErrMalformed
	}
	plain, err := proto.Marshal(&op)
	if err != nil {
		return 0, nil, ErrMalformed
	}
	return unwrapOp(plain)
}

// writesKeyTwice applies etcd's rule against changing a key twice in one Txn.
// The rule misses a delete with no upper bound, and one in a later nested Txn
// than the put, so those may change a key twice in one revision.
func (r *Request) writesKeyTwice() bool {
	if r.puts == 0 || r.puts+r.deletes == 1 {
		return false
	}
	for i := range r.Ops {
		if o := &r.Ops[i]; o.Kind == Txn && (r.branchClashes(i+1, o.Else) || r.branchClashes(o.Else, o.Next)) {
			return true
		}
	}
	return false
}

// branchClashes checks each put under one member of a branch against the other members.
func (r *Request) branchClashes(from, to int) bool {
	for a := from; a < to; a = r.Ops[a].Next {
		for p := a; p < r.Ops[a].Next; p++ {
			if r.Ops[p].Kind != Put {
				continue
			}
			for b := from; b < to; b = r.Ops[b].Next {
				deletesCount := b < a || r.Ops[a].Kind != Txn || r.Ops[b].Kind != Txn
				if b != a && clashes(r.Ops[p].Key, r.Ops[b:r.Ops[b].Next], deletesCount) {
					return true
				}
			}
		}
	}
	return false
}

func clashes(key []byte, ops []Op, deletesCount bool) bool {
	for i := range ops {
		o := &ops[i]
		switch {
		case o.Kind != Put && (o.Kind != Delete || !deletesCount):
		case len(o.End) == 0:
			if bytes.Equal(key, o.Key) {
				return true
			}
		case bytes.Compare(key, o.Key) >= 0 && bytes.Compare(key, o.End) < 0:
			return true
		}
	}
	return false
}
