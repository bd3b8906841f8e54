package etcdwire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// waitedField is of a DeleteRange or a Txn as a whole. A client that sets it changes only its own answer.
const waitedField = loansField + 1

var waitedMark = protowire.AppendVarint(protowire.AppendTag(nil, waitedField, protowire.VarintType), 1)

// AfterWaiting returns a copy of a DeleteRange or Txn that HasWaited.
func AfterWaiting(request []byte) []byte { return slices.Concat(request, waitedMark) }

// HasWaited reports whether a write was sent after a linearizable read, which has waited for the Revokes that came before it.
func (r *Request) HasWaited() bool { return r.Ops[0].waited || r.Reading() == MayRead }

// HasRange reports whether any of the Spans has an end.
func (r *Request) HasRange() bool {
	return slices.ContainsFunc(r.Spans(), func(s Span) bool { return len(s.End) > 0 })
}

func (r *Request) waitedBytes() int {
	if r.Ops[0].waited {
		return len(waitedMark)
	}
	return 0
}
