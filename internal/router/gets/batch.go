package gets

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/warm"
)

// mostWait ends a batch whose leader neither answers nor steps down. Its callers' deadlines do not.
const mostWait = 2 * shardapi.ResendWithin

// A batch is gets that share a read, and the memory for that.
type batch struct {
	source         Source
	begun          <-chan struct{} // of its Round, or nil
	gets           []Get
	keys, response []byte
	dictionaries   packing.Set
	replies        presence.Replies
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) recycle() {
	clear(b.gets)
	b.gets, b.dictionaries, b.source, b.begun = b.gets[:0], nil, nil, nil
	batches.Put(b)
}

func (b *batch) warm() {
	for _, get := range b.gets {
		warm.Any(get)
	}
}

// takesMore reports whether its read will begin after the gets that have arrived so far.
func (b *batch) takesMore() bool {
	select {
	case <-b.begun:
		return false
	default:
		return true
	}
}

// serve returns once it has answered every get.
func (b *batch) serve() {
	now := time.Now()
	b.keys = b.keys[:0]
	b.warm()
	b.gets = slices.DeleteFunc(b.gets, func(get Get) bool {
		if get.Canceled() {
			get.Failed(shardapi.Unknown, 0)
			return true
		}
		get.Leaves(now)
		b.keys = codec.AppendBytes(b.keys, get.Key())
		return false
	})
	if len(b.gets) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), mostWait)
	defer cancel()
	reply, buffer := b.source.Borrow(ctx, shardclient.Read{Op: shardapi.OpGets, Body: b.keys, Linearizable: true, PackedWith: &b.dictionaries})
	defer buffer.Recycle()
	readAt := time.Now()
	answers, keys := codec.NewReader(reply.Body), codec.NewReader(b.keys) // which lie together, as the gets' own do not
	defer b.replies.Send()
	b.warm()
	for _, get := range b.gets {
		b.replies.Hold(get.Tie().Line)
		code := reply.Code
		if code == shardapi.OK {
			b.response, code = etcdwire.AppendGetResponse(b.response[:0], &answers, keys.Bytes(), b.dictionaries)
		}
		if code == shardapi.OK {
			get.Found(reply.Revision, b.response, readAt)
		} else {
			get.Failed(code, reply.RetryAfter)
		}
	}
}
