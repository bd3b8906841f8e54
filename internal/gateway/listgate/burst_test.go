package listgate

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestAnIdleGatePassesABurstOfOneCallersSmallLists(t *testing.T) {
	const burst = 300
	passedOf := func(credentials uint64) int64 {
		var passed atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			g := New()
			for i := range uint64(burst) {
				request := Request{Resource: "configmaps", Shape: Shape{confined: true}, Flow: controller, Account: 1 + i%credentials, Form: List}
				g.Enter(t.Context(), request, func(read *Read) {
					if read != nil {
						passed.Add(1)
						read.Began(http.StatusOK, "")
						time.AfterFunc(time.Millisecond, func() { read.End(true) })
					}
				})
			}
			time.Sleep(time.Second)
			expectIdle(t, g)
		})
		return passed.Load()
	}
	if passed := passedOf(3); passed != burst {
		t.Errorf("with three tokens, %d of a user's %d lists passed", passed, burst)
	}
	var refused error
	if passed := passedOf(1); passed < 128 {
		t.Errorf("only %d lists passed", passed)
	} else if passed < burst {
		refused = fmt.Errorf("%d of %d were refused", burst-passed, burst)
	}
	knownbug.Shows(t, "an idle gateway refuses a burst of one caller's small reads", refused)
}
