package gateway

import (
	"strconv"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/room"
)

// introduce has an apiserver judge a stranger's token, so that a good one's request needs no connection to itself.
// All nodes with tokens are strangers when they come from a gateway that has died.
func (r *handled) introduce(fields []h2.Field) {
	if r.caller.Known || r.caller.ID == 0 {
		return
	}
	claim := room.Claim{Bytes: r.waitingBytes(fields)}
	if !r.room.Take(claim) {
		return
	}
	defer r.room.Give(claim)
	_, _, _ = r.introductions.Do(strconv.FormatUint(r.caller.ID, 16), func() (any, error) { // the callers have the result
		r.callers.Answered(r.caller, r.apiservers.Try(r.caller), false)
		return nil, nil
	})
	r.caller = r.callers.Of(nil, r.caller.Authorization)
}
