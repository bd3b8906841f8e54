package differential

import (
	"slices"
	"sort"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
)

// A striped shard skips revisions. So the requests that it is sent, and its answers, are renumbered: its
// revision of a change stands for etcd's of the same change, and so do those that it skips before the next.
type renumbering struct {
	ours []int64 // ours[i] stands for etcd's i+1; nil for a shard that skips none
}

const farFuture = 1 << 40

func (n *renumbering) toOurs(revision int64) int64 {
	switch {
	case revision <= 0:
		return revision
	case revision > int64(len(n.ours)):
		return farFuture + revision
	}
	return n.ours[revision-1]
}

func (n *renumbering) toEtcds(revision int64) int64 {
	if revision <= 0 {
		return revision
	}
	return int64(sort.Search(len(n.ours), func(i int) bool { return n.ours[i] > revision }))
}

// note takes the two answers to one request, before either is renumbered.
func (n *renumbering) note(etcds, ours response) {
	if n.ours != nil && etcds != nil && ours != nil && etcds.GetHeader().GetRevision() > int64(len(n.ours)) {
		n.ours = append(n.ours, ours.GetHeader().GetRevision())
	}
}

func (n *renumbering) request(m proto.Message) proto.Message {
	if n.ours == nil {
		return m
	}
	m = proto.Clone(m)
	eachMessage(m, func(m proto.Message) {
		switch r := m.(type) {
		case *pb.RangeRequest:
			renumber(n.toOurs, &r.Revision, &r.MinModRevision, &r.MaxModRevision, &r.MinCreateRevision, &r.MaxCreateRevision)
		case *pb.Compare:
			switch operand := r.TargetUnion.(type) {
			case *pb.Compare_ModRevision:
				renumber(n.toOurs, &operand.ModRevision)
			case *pb.Compare_CreateRevision:
				renumber(n.toOurs, &operand.CreateRevision)
			}
		case *pb.CompactionRequest:
			renumber(n.toOurs, &r.Revision)
		case *pb.HashKVRequest:
			renumber(n.toOurs, &r.Revision)
		case *pb.WatchCreateRequest:
			if r.StartRevision == int64(len(n.ours))+1 {
				r.StartRevision = n.ours[len(n.ours)-1] + 1
			} else {
				renumber(n.toOurs, &r.StartRevision)
			}
		}
	})
	return m
}

func (n *renumbering) response(m proto.Message) {
	if n.ours == nil || m == nil {
		return
	}
	eachMessage(m, func(m proto.Message) {
		switch r := m.(type) {
		case *pb.ResponseHeader:
			renumber(n.toEtcds, &r.Revision)
		case *mvccpb.KeyValue:
			// Unlike a header, a change must have the very revision that its write was answered with.
			renumber(func(revision int64) int64 {
				if i, found := slices.BinarySearch(n.ours, revision); found {
					return int64(i + 1)
				}
				return -revision
			}, &r.CreateRevision, &r.ModRevision)
		case *pb.HashKVResponse:
			renumber(n.toEtcds, &r.CompactRevision, &r.HashRevision)
		case *pb.WatchResponse:
			renumber(n.toEtcds, &r.CompactRevision)
		}
	})
}

func renumber(to func(int64) int64, fields ...*int64) {
	for _, field := range fields {
		*field = to(*field)
	}
}

func eachMessage(m proto.Message, visit func(proto.Message)) {
	_ = protorange.Range(m.ProtoReflect(), func(path protopath.Values) error { // never fails
		if inner, ok := path.Index(-1).Value.Interface().(interface{ Interface() proto.Message }); ok {
			visit(inner.Interface())
		}
		return nil
	})
}

// confine makes a Txn name one key alone, so that a striped shard takes it.
func confine(request *pb.TxnRequest, key []byte) {
	eachMessage(request, func(m proto.Message) {
		switch r := m.(type) {
		case *pb.RangeRequest:
			r.Key, r.RangeEnd = key, nil
		case *pb.DeleteRangeRequest:
			r.Key, r.RangeEnd = key, nil
		case *pb.Compare:
			r.Key, r.RangeEnd = key, nil
		case *pb.PutRequest:
			r.Key = key
		}
	})
}

func refusedForStripes(o outcome) bool {
	return strings.Contains(o.status.Message(), "a transaction must stay within one stripe")
}
