package harness

import "time"

// Await reports whether something comes to hold within Patience. Most of a cluster's processes
// give way to the test, so it pauses for longer where a look is costly or cores are short.
func Await(leastPause time.Duration, holds func() bool) bool {
	const longestPause = 150 * time.Millisecond
	for deadline := time.Now().Add(Patience); ; {
		began := time.Now()
		if held := holds(); held || time.Now().After(deadline) {
			return held
		}
		time.Sleep(min(max(leastPause, 4*time.Since(began)), longestPause))
	}
}
