package etcdwire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// guardsPrefix begins a write with guarded puts. No message begins with a zero, so a build that knows no guards refuses the write.
const guardsPrefix = "\x00guards"

// WithGuards returns a copy of a Put or Txn that fails if it would move the existing key of a guarded put to another lease.
// guards has a byte for each put up to the last guarded one, which is 1 if it is guarded.
func WithGuards(request, guards []byte) []byte {
	return append(protowire.AppendBytes([]byte(guardsPrefix), guards), request...)
}

func cutGuards(body []byte) (request, guards []byte) {
	if rest, ok := bytes.CutPrefix(body, []byte(guardsPrefix)); ok {
		if guards, n := protowire.ConsumeBytes(rest); len(guards) > 0 {
			return rest[n:], guards
		}
	}
	return body, nil
}

func (r *Request) markGuarded(guards []byte) {
	r.HasGuards = len(guards) > 0
	for i := 0; len(guards) > 0 && i < len(r.Ops); i++ {
		if r.Ops[i].Kind == Put {
			r.Ops[i].Guarded, guards = guards[0] == 1, guards[1:]
		}
	}
}
