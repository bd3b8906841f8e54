package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// ErrWrongList is wrapped by List's error when the pages contradict each other or the request.
var ErrWrongList = errors.New("wrong list")

// A Listing asks for every key with a prefix.
type Listing struct {
	Prefix   string
	PageKeys int64 // 0 for one page
	KeysOnly bool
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
func (p *Pool) List(ctx context.Context, l Listing, each func(*mvccpb.KeyValue)) (revision int64, err error) {
	request := &pb.RangeRequest{Key: []byte(l.Prefix), RangeEnd: PrefixEnd(l.Prefix), Limit: l.PageKeys, KeysOnly: l.KeysOnly}
	var left int64
	for {
		page, err := p.Range(ctx, request)
		if err != nil {
			return 0, err
		}
		if request.Revision == 0 {
			request.Revision, left = page.GetHeader().GetRevision(), page.Count
		}
		if page.Count != left || page.More != (int64(len(page.Kvs)) < left) || page.More && len(page.Kvs) == 0 {
			return 0, fmt.Errorf("%w: with %d keys left, a page from %s has %d, a count of %d and more = %t",
				ErrWrongList, left, request.Key, len(page.Kvs), page.Count, page.More)
		}
		for _, kv := range page.Kvs {
			if bytes.Compare(kv.Key, request.Key) < 0 || bytes.Compare(kv.Key, request.RangeEnd) >= 0 || kv.ModRevision > request.Revision {
				return 0, fmt.Errorf("%w: %q of revision %d is out of place in a list of %s at %d",
					ErrWrongList, kv.Key, kv.ModRevision, l.Prefix, request.Revision)
			}
			request.Key = append(append(request.Key[:0], kv.Key...), 0)
			each(kv)
		}
		if left -= int64(len(page.Kvs)); !page.More {
			return request.Revision, nil
		}
	}
}
