package fanout

import (
	"context"
	"fmt"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// pageBytes returns the size at which a replica is asked to cut a reply. Small pages make short bursts
// on the links that leases share, but a request that names many ranges is too dear to repeat often.
func (h *Hub) pageBytes(ranges int) int {
	return min(1<<20+ranges*(3<<20/maxRound), int(h.options.HistoryBytes/4+1))
}

// changes is a replica's answer to a request for history.
type changes struct {
	page    *page
	keys    [][]byte // of the page's events
	through int64
	// lost, if not zero, is the only answer: history before this revision, which
	// includes the start of the request, is gone or is too large to send.
	lost     int64
	tooLarge bool
}

// readChanges reports false, after a pause unless ctx has ended, if it got no answer.
func (h *Hub) readChanges(ctx context.Context, read shardclient.Read, request shardapi.ChangesRequest) (changes, bool) {
	read.Op, read.Body, read.InPieces = shardapi.OpChanges, request.Append(nil), true
	reply, buffer := h.options.Source.Borrow(ctx, read)
	if reply.Code == shardapi.Resend {
		return changes{}, false // the source has paused already
	}
	if reply.Code != shardapi.NoLeader && reply.Code != shardapi.Refused {
		c, err := parseChanges(reply, request.From, buffer.Recycle)
		if err == nil {
			return c, true
		}
		if ctx.Err() == nil {
			h.options.Log.Error("cannot read changes for watches", "from", request.From, "error", err)
			pause.For(ctx, tickInterval)
		}
	}
	pause.For(ctx, max(retryPause, reply.RetryAfter))
	return changes{}, false
}

func parseChanges(reply shardapi.Reply, from int64, recycle func()) (changes, error) {
	switch reply.Code {
	case shardapi.OK:
		body, err := shardapi.ParseChanges(reply.Body)
		if err != nil {
			return changes{}, err
		}
		pieces := reply.Pieces
		if pieces == nil {
			pieces = &shardapi.Pieces{Events: [][]byte{body.Events}, Blocks: []*shardapi.Block{shardapi.NewBlock(reply.Body, recycle)}}
		}
		p, keys, err := newPage(*pieces)
		return changes{page: p, keys: keys, through: body.Through}, err
	case shardapi.Compacted:
		r := codec.NewReader(reply.Body)
		return changes{lost: r.Int()}, r.Err()
	case shardapi.ResponseTooLarge:
		return changes{lost: from + 1, tooLarge: true}, nil
	default:
		return changes{}, fmt.Errorf("the replica answered with code %d", reply.Code)
	}
}
