package gateway

import (
	"strconv"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/room"
)

// introduce has an apiserver judge a stranger's token, so that a good one's request needs no connection to itself.
// All nodes with tokens are strangers when they come from a gateway that has died.
//
// Anybody can fill the strangers' room. So a connection may have one Lease and one other request waiting here in the memory that it has itself.
func (r *handled) introduce(fields []h2.Field) {
	if r.caller.Known || r.caller.ID == 0 {
		return
	}
	own := &r.peer.Introducing.Other
	if r.Kind == apicall.Lease {
		own = &r.peer.Introducing.Lease
	}
	switch claim := (room.Claim{Bytes: r.waitingBytes(fields)}); {
	case claim.Bytes <= front.ConnectionBytes/2 && !own.Swap(true):
		defer own.Store(false)
	case r.room.Take(claim):
		defer r.room.Give(claim)
	default:
		return
	}
	_, _, _ = r.introductions.Do(strconv.FormatUint(r.caller.ID, 16), func() (any, error) { // the callers have the result
		r.callers.Answered(r.caller, r.apiservers.Try(r.caller), false)
		return nil, nil
	})
	r.identify(r.caller.Authorization)
}
