package etcdwire

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Compare orders two key-values as a Range asks.
func (o *Op) Compare(a, b *KeyValue) (order int) {
	switch o.SortTarget {
	case pb.RangeRequest_KEY:
		order = bytes.Compare(a.Key, b.Key)
	case pb.RangeRequest_VERSION:
		order = cmp.Compare(a.Version, b.Version)
	case pb.RangeRequest_CREATE:
		order = cmp.Compare(a.Create, b.Create)
	case pb.RangeRequest_MOD:
		order = cmp.Compare(a.Mod, b.Mod)
	case pb.RangeRequest_VALUE:
		order = bytes.Compare(a.Value, b.Value)
	}
	if o.SortOrder == pb.RangeRequest_DESCEND {
		return -order
	}
	return order
}
