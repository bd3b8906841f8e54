package upstream

import (
	"context"
	"net/url"
	"strconv"
	"testing"
	"time"
)

// The steps follow each other for one pair, whose refuser is at version 10.
func TestARefusalWaitsOnlyOnceForACacheThatIsBehind(t *testing.T) {
	refuser := func(string, time.Duration) (uint64, error) { return 10, nil }
	var behind bool
	for i, step := range []struct {
		has, soon      uint64
		informed, wait bool
	}{
		{has: 10, informed: true},
		{has: 9, soon: 10, informed: true, wait: true},
		{has: 9, soon: 10}, // a steady lag holds no turns either
		{has: 11, informed: true},
		{has: 5, wait: true},
		{has: 5},
		{has: 5},
		{has: 11, informed: true}, // as soon as it knows of a pod that the refuser does not
	} {
		var informed, waited bool
		informed, behind = compare(refuser, func(query string, _ time.Duration) (uint64, error) {
			values, _ := url.ParseQuery(query)
			wanted, _ := strconv.ParseUint(values.Get("resourceVersion"), 10, 64)
			if waited = waited || wanted > step.has; wanted > max(step.has, step.soon) {
				return 0, context.DeadlineExceeded
			}
			return max(step.has, wanted), nil
		}, behind)
		if informed != step.informed || waited != step.wait {
			t.Errorf("step %d, %+v: informed is %v, and wait is %v", i, step, informed, waited)
		}
	}
}
