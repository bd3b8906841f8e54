package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// acknowledgements returns when each answer to a write came, in order.
func (h *History) acknowledgements() []time.Duration {
	var acks []time.Duration
	for _, op := range h.Ops {
		if op.IsWrite() && op.Outcome == Answered {
			acks = append(acks, op.Returned)
		}
	}
	slices.Sort(acks)
	return acks
}

// Service says how writes fared. It leaves out the hasty ones, except from the gap.
type Service struct {
	Writes     int
	Failed     map[string]int // by error
	LongestGap time.Duration  // between two answers
	Slowest    time.Duration  // of those answered
}

// Service measures the writes that were sent in an interval, and the gaps that overlap it.
func (h *History) Service(from, to time.Duration) Service {
	s := Service{Failed: map[string]int{}}
	for _, op := range h.Ops {
		if !op.IsWrite() || op.Hasty || op.Sent < from || op.Sent > to {
			continue
		}
		if s.Writes++; op.Outcome == Answered {
			s.Slowest = max(s.Slowest, op.Returned-op.Sent)
		} else {
			s.Failed[op.Error]++
		}
	}
	acks := h.acknowledgements()
	for i := 1; i < len(acks); i++ {
		if acks[i] > from && acks[i-1] < to {
			s.LongestGap = max(s.LongestGap, acks[i]-acks[i-1])
		}
	}
	return s
}

// String says how much evidence the history holds for each promise.
func (h *History) String() string {
	var reads, events, compacted int
	writes := map[Outcome]int{}
	for _, op := range h.Ops {
		if op.IsWrite() {
			writes[op.Outcome]++
		} else if op.Outcome == Answered {
			reads++
		}
	}
	for _, w := range h.Watches {
		if events += len(w.Events); w.Compacted != 0 {
			compacted++
		}
	}
	return fmt.Sprintf("writes: %d answered, %d refused, %d timed out, %d lost; %d reads; %d watches (%d compacted) with %d events; %d TTL leases",
		writes[Answered], writes[Refused], writes[TimedOut], writes[Lost], reads, len(h.Watches), compacted, events, len(h.Leases))
}

// Lists counts the answered lists of over 1,000 keys, and by their errors, the failed lists of any size.
func (h *History) Lists() map[string]int {
	counts := map[string]int{}
	for _, op := range h.Ops {
		if op.Kind == List && (op.Outcome != Answered || len(op.Saw) > 1000) {
			counts[cmp.Or(op.Error, string(Answered))]++
		}
	}
	return counts
}
