package upstream

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestABusyAPIServerIsNoFaultOfTheStore(t *testing.T) {
	for name, c := range map[string]struct {
		status      int
		ownTook     time.Duration
		blamesStore bool
	}{
		"it is busy":                      {0, probeTimeout / 2, false},
		"it sheds":                        {http.StatusTooManyRequests, time.Millisecond, false},
		"the store hangs":                 {0, time.Millisecond, true},
		"it is busy, and a shard is down": {http.StatusInternalServerError, probeTimeout / 2, true},
	} {
		err := whyInDoubt(c.status, context.DeadlineExceeded, c.ownTook)
		if strings.Contains(err.Error(), "store") != c.blamesStore {
			t.Errorf("%s: %v", name, err)
		}
	}
}
