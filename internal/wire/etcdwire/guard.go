package etcdwire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// guardsPrefix begins a write with guarded puts. No message begins with a zero, so a build that knows no guards refuses the write.
const guardsPrefix = "\x00guards"

// A Guard lets a put run only if its key is new, has that put's lease already, or has the lease From.
type Guard struct {
	Put  int // how many of the request's puts come before it
	From int64
}

// The marks, of which a write has one for each put up to the last guarded one.
const (
	unguarded  = iota
	fromAny    // only in earlier builds' entries
	fromListed // the ID follows
)

// WithGuards returns a copy of a Put or Txn that has guards, which must be in order.
func WithGuards(request []byte, guards []Guard) []byte {
	var marks []byte
	next := 0
	for _, g := range guards {
		marks = append(marks, bytes.Repeat([]byte{unguarded}, g.Put-next)...)
		marks, next = protowire.AppendVarint(append(marks, fromListed), uint64(g.From)), g.Put+1
	}
	return append(protowire.AppendBytes([]byte(guardsPrefix), marks), request...)
}

// MayMove reports whether the guard of the put Ops[i] lets it take a key that exists, and has that lease.
func (r *Request) MayMove(i int, from int64) bool {
	listed, lists := r.movable[i]
	return from != 0 && (!lists || from == listed || from == r.Ops[i].Lease)
}

func cutGuards(body []byte) (request, guards []byte) {
	if rest, ok := bytes.CutPrefix(body, []byte(guardsPrefix)); ok {
		if guards, n := protowire.ConsumeBytes(rest); len(guards) > 0 {
			return rest[n:], guards
		}
	}
	return body, nil
}

func (r *Request) markGuarded(marks []byte) {
	if r.HasGuards, r.movable = len(marks) > 0, nil; r.HasGuards {
		r.movable = map[int]int64{}
	}
	for i := 0; len(marks) > 0 && i < len(r.Ops); i++ {
		if r.Ops[i].Kind != Put {
			continue
		}
		mark := marks[0]
		if r.Ops[i].Guarded, marks = mark != unguarded, marks[1:]; mark == fromListed {
			from, n := protowire.ConsumeVarint(marks)
			r.movable[i], marks = int64(from), marks[max(n, 0):]
		}
	}
}
