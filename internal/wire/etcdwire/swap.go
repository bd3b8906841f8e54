package etcdwire

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Swaps reports whether the request is an update as kube-apiserver writes one: it puts
// one key if that is still at some revision, and at most reads it if not. It cannot create a key.
func (r *Request) Swaps() bool {
	if len(r.Compares) != 1 || r.Ops[0].Else != 2 || len(r.Ops) > 3 {
		return false
	}
	c, put, last := &r.Compares[0], &r.Ops[1], &r.Ops[len(r.Ops)-1]
	return c.Target == pb.Compare_MOD && c.Result == pb.Compare_EQUAL && c.Number > 0 && len(c.End) == 0 &&
		put.Kind == Put && !put.IgnoreValue && bytes.Equal(put.Key, c.Key) &&
		(last == put || last.Kind == Range && len(last.End) == 0 && bytes.Equal(last.Key, c.Key))
}
