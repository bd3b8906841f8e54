package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// ErrWrongList is wrapped by List's error when the pages contradict each other or the request.
var ErrWrongList = errors.New("wrong list")

// A Listing asks for every key with a prefix.
type Listing struct {
	Prefix   string
	PageKeys int64 // 0 for one page
	KeysOnly bool
	Revision int64 // 0 for the present
}

// PrefixEnd returns the end of the range of keys with a prefix of printable characters.
func PrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	end[len(end)-1]++
	return end
}

// Range is one linearizable read.
func (p *Pool) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	var response pb.RangeResponse
	if err := p.Call(ctx, pb.KV_Range_FullMethodName, request, &response); err != nil {
		return nil, fmt.Errorf("read %s: %w", request.Key, err)
	}
	return &response, nil
}

// Count returns the number of keys with a prefix.
func (p *Pool) Count(ctx context.Context, prefix string) (int64, error) {
	response, err := p.Range(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: PrefixEnd(prefix), CountOnly: true})
	return response.GetCount(), err
}

// List reads page by page at one revision, as kube-apiserver does, and returns that revision.
// Pages are read in place, so each key-value is valid only during the call that is given it.
func (p *Pool) List(ctx context.Context, l Listing, each func(*mvccpb.KeyValue)) (revision int64, err error) {
	const moreField, countField = 3, 4
	request := &pb.RangeRequest{Key: []byte(l.Prefix), RangeEnd: PrefixEnd(l.Prefix), Limit: l.PageKeys, KeysOnly: l.KeysOnly, Revision: l.Revision}
	var left int64
	var lent mvccpb.KeyValue
	readPage := func(page []byte) error {
		kvs, err := etcdwire.ParseKeyValues(page)
		if err != nil {
			return fmt.Errorf("%w: a page is malformed", ErrWrongList)
		}
		count, _ := etcdwire.Int(page, countField)
		more, _ := etcdwire.Int(page, moreField)
		if left == 0 { // the first page
			request.Revision, left = cmp.Or(l.Revision, headerRevision(page)), count
		}
		if n := int64(len(kvs)); count != left || n > left || (more != 0) != (n < left) || more != 0 && n == 0 {
			return fmt.Errorf("%w: with %d keys left, a page has %d, a count of %d and more = %t", ErrWrongList, left, n, count, more != 0)
		}
		for _, kv := range kvs {
			if bytes.Compare(kv.Key, request.Key) < 0 || bytes.Compare(kv.Key, request.RangeEnd) >= 0 || kv.Mod > request.Revision {
				return fmt.Errorf("%w: %q of revision %d is out of place in a list of %s at %d",
					ErrWrongList, kv.Key, kv.Mod, l.Prefix, request.Revision)
			}
			request.Key = append(append(request.Key[:0], kv.Key...), 0)
			lent = mvccpb.KeyValue{Key: kv.Key, Value: kv.Value, CreateRevision: kv.Create, ModRevision: kv.Mod, Version: kv.Version, Lease: kv.Lease}
			each(&lent)
		}
		left -= int64(len(kvs))
		return nil
	}
	for {
		if err := p.call(ctx, pb.KV_Range_FullMethodName, request, readPage); err != nil {
			return 0, fmt.Errorf("read %s: %w", request.Key, err)
		}
		if left == 0 {
			return request.Revision, nil
		}
	}
}
