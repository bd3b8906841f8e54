package history

import (
	"fmt"
	"time"
)

// CheckCopy requires that a copy of the run's keys, such as a restored backup, is the shard as of one revision, and
// that no client had seen a later one when the copy began. It leaves out the keys that expire.
func (h *History) CheckCopy(copied []Version, began time.Duration) error {
	var log []Event
	for _, w := range h.Watches {
		if w.Whole {
			log = w.Events
		}
	}
	want, differing := map[string]Version{}, map[string]bool{}
	for _, v := range copied {
		want[v.Key], differing[v.Key] = v, true
	}
	leased := map[string]bool{}
	for _, l := range h.Leases {
		leased[l.Key] = true
		delete(differing, l.Key)
	}
	var known int64
	for _, op := range h.Ops {
		if op.Wrote && op.Returned < began {
			known = max(known, op.Revision)
		}
	}
	closest := fmt.Sprint(len(differing), " keys")
	for i, fewest := 0, len(copied)+len(log); i < len(log); i++ {
		e := log[i]
		if e.Key != "" && !leased[e.Key] {
			if differing[e.Key] = true; e.Version == want[e.Key] || e.ID == 0 && want[e.Key].ID == 0 {
				delete(differing, e.Key)
			}
		}
		if e.Revision < known || i+1 < len(log) && log[i+1].Revision == e.Revision || len(differing) >= fewest {
			continue
		}
		if fewest = len(differing); fewest == 0 {
			return nil
		}
		for key := range differing {
			closest = fmt.Sprintf("%d keys at revision %d, such as %s", fewest, e.Revision, key)
			break
		}
	}
	return fmt.Errorf("the copy is not the shard at any revision from %d on: the closest differs in %s", known, closest)
}
