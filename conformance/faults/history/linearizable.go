package history

import (
	"time"

	"github.com/anishathalye/porcupine"
)

// searchLimit bounds the search of one key's history. Reaching it is reported, never taken for a pass.
const searchLimit = 2 * time.Minute

// register is one key. An operation's input is its Op, reply included.
var register = porcupine.Model{
	Init: func() any { return Version{} },
	Step: func(state, input, _ any) (bool, any) {
		now, op := state.(Version), input.(*Op)
		var saw Version
		if len(op.Saw) > 0 {
			saw = op.Saw[0]
		}
		switch {
		case op.Outcome == Answered && saw != now,
			op.Kind == Swap && op.Wrote != (op.Expect == now.Revision),
			op.Wrote && op.Revision <= now.Revision:
			return false, now
		case !op.Wrote:
			return true, now
		case op.Kind == Delete:
			return true, Version{}
		}
		return true, Version{op.Key, op.ID, op.Revision}
	},
}

// checkLinearizable leaves out the keys that expire or are cleared. A write in doubt counts
// if the log has it, at any time from its sending until the watch showed it.
func (c *checker) checkLinearizable() {
	byKey := map[string][]porcupine.Operation{}
	cleared := map[string]bool{}
	for _, op := range c.Ops {
		if op.Kind == Clear {
			for _, key := range append([]string{op.Key}, c.under(op.Key)...) {
				cleared[key] = true
			}
		}
	}
	for _, op := range c.Ops {
		if e, logged := c.byID[op.ID]; logged && op.InDoubt() {
			op.Wrote, op.Revision, op.Returned = true, e.Revision, e.Received
		} else if op.Outcome != Answered {
			continue
		}
		if op.Kind != List && !op.Stale && !c.leased[op.Key] && !cleared[op.Key] {
			byKey[op.Key] = append(byKey[op.Key], porcupine.Operation{Input: &op, Call: int64(op.Sent), Return: int64(op.Returned)})
		}
	}
	for key, ops := range byKey {
		if result := porcupine.CheckOperationsTimeout(register, ops, searchLimit); result != porcupine.Ok {
			c.broken(Linearizable, "the %d requests on %s: %s", len(ops), key, result)
		}
	}
}
