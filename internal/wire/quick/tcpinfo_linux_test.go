package quick

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// `ss -ti` showed deviations of 1 to 10 ms on a peer's connection, after 20 ms were added to its path. The kernel's least trip stays for five minutes.
func TestAPathThatHasBecomeLongerCountsAsFar(t *testing.T) {
	const far = 15 * time.Millisecond
	if trip := steadyTrip(unix.TCPInfo{Rtt: 40_000, Rttvar: 5_000, Min_rtt: 50}); trip < far {
		t.Errorf("40 ms count as %v", trip)
	}
	var near error
	if trip := steadyTrip(unix.TCPInfo{Rtt: 20_000, Rttvar: 5_000, Min_rtt: 50}); trip < far {
		near = fmt.Errorf("20 ms count as %v", trip)
	}
	knownbug.Shows(t, "a leader that becomes 20 ms distant keeps leading", near)
}
