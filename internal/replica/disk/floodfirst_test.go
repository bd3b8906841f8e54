package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACriticalLogThatStartsInAFloodIsProtected(t *testing.T) {
	for _, c := range paceCases() {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				critical, bulk := c.files()
				latencies, mibs := contendFor(t, "", critical, bulk, -time.Millisecond, 130*time.Second)
				c.expect(t, p99Of(latencies[3_000:]), mibs) // the first three seconds are for finding the pace
			})
		})
	}
}
