package etcdwire

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Swaps reports whether the request is an update as kube-apiserver writes one: it puts
// one key if that is still at some revision, and at most reads it if not. It cannot create a key.
func (r *Request) Swaps() bool { return r.SwapsOrCreates() && r.Compares[0].Number > 0 }

// SwapsOrCreates is Swaps, but the revision may be 0, which stands for a key that is absent.
func (r *Request) SwapsOrCreates() bool {
	if len(r.Compares) != 1 || r.Ops[0].Else != 2 || len(r.Ops) > 3 {
		return false
	}
	c, put, last := &r.Compares[0], &r.Ops[1], &r.Ops[len(r.Ops)-1]
	return c.Target == pb.Compare_MOD && c.Result == pb.Compare_EQUAL && len(c.End) == 0 &&
		put.Kind == Put && !put.IgnoreValue && bytes.Equal(put.Key, c.Key) &&
		(last == put || last.Kind == Range && len(last.End) == 0 && bytes.Equal(last.Key, c.Key))
}

// A Reading says when a request that can write also serves its client as a read.
type Reading uint8

// The kinds of Reading.
const (
	NeverReads   Reading = iota
	ReadsIfFails         // only when its compares fail, and it then writes nothing
	MayRead
)

// Reading classifies a request that is not read-only.
func (r *Request) Reading() Reading {
	txn := &r.Ops[0]
	if txn.Kind != Txn {
		return NeverReads
	}
	then, otherwise := r.Ops[1:txn.Else], r.Ops[txn.Else:]
	writes := func(o Op) bool { return o.Kind == Put || o.Kind == Delete }
	reads := func(o Op) bool { return !writes(o) }
	switch {
	case len(then) == 0 || slices.ContainsFunc(then, reads):
		return MayRead
	case !slices.ContainsFunc(otherwise, writes):
		return ReadsIfFails
	case slices.ContainsFunc(otherwise, reads):
		return MayRead
	}
	return NeverReads
}

// WithoutSuccess returns a copy of a well-formed TxnRequest whose success branch is empty.
func WithoutSuccess(txn []byte) (rest []byte) {
	for f := (fields{rest: txn}); f.next(); txn = f.rest {
		if f.tag != 2<<3|bytesField {
			rest = append(rest, txn[:len(txn)-len(f.rest)]...)
		}
	}
	return rest
}

// Succeeded reads that field of a TxnResponse.
func Succeeded(response []byte) bool {
	value, _ := Int(response, 2)
	return value != 0
}
