package disk

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A cap of 20 MiB/s, which commits wait for, lasts 30 s. Writers would use 40 MiB/s.
func TestADiskIsUsedInFullSoonAfterItsCapIsLifted(t *testing.T) {
	const capped, wanted = 20 << 20, 40 << 20
	var e estimator
	for range 30 * time.Second / windowLength {
		w := window{bytes: min(e.rate(), capped) / 10, length: windowLength}
		if e.rate() > capped {
			w.late = w.length
		}
		e.step(w)
	}
	var held time.Duration
	for ; e.rate() < wanted; held += windowLength {
		if held > time.Minute {
			t.Fatal("the rate does not recover")
		}
		e.step(window{bytes: e.rate() / 10, length: windowLength})
	}
	var slow error
	if held > 10*time.Second {
		slow = fmt.Errorf("writers are held back for %v more", held)
	}
	knownbug.Shows(t, "pacing outlasts a disk's cap", slow)
}
