package quota

import (
	"errors"
	"slices"
	"time"
)

// LedgerFile is the name under which a supervisor keeps the Ledger, as JSON, among the files that a machine's processes share.
const LedgerFile = "caps.json"

// A Ledger is a cluster's caps. It is never changed in place.
type Ledger []TimedCap

// A TimedCap is a cap and its end. Each router goes by its own clock.
type TimedCap struct {
	Cap
	Until time.Time `json:"until"`
}

// With adds a cap, or replaces or lifts the one on the same namespace and shard. It drops those that have ended.
func (l Ledger) With(now time.Time, limit Cap) (Ledger, error) {
	if err := limit.Validate(); err != nil {
		return l, err
	}
	next := slices.DeleteFunc(slices.Clone(l), func(c TimedCap) bool {
		return c.Namespace == limit.Namespace && c.Shard == limit.Shard || !now.Before(c.Until)
	})
	if limit.For > 0 {
		next = append(next, TimedCap{limit, now.Add(limit.For).UTC()})
	}
	if len(next) > maxCaps {
		return l, errors.New("a thousand caps are in force already: lift one first")
	}
	return next, nil
}
