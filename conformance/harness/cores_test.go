package harness

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestTestsTogetherHoldNoMoreCoresThanThereAre(t *testing.T) {
	var held atomic.Int64
	all := runtime.NumCPU()
	for i := range 12 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			wanted := []int{1, all/2 + 1, all + 1}[i%3]
			Cores(t, wanted)
			got := int64(min(wanted, all))
			defer held.Add(-got)
			if now := held.Add(got); now > int64(all) {
				t.Errorf("tests hold %d of %d cores", now, all)
			}
			t.Run("a subtest", func(t *testing.T) {
				if !holdsCores(t) {
					t.Error("it would wait for its own parent's cores")
				}
			})
			time.Sleep(20 * time.Millisecond)
		})
	}
}

func TestAHolderThatWaitsForItsSubtestsBlocksNobody(t *testing.T) {
	var ran atomic.Int64
	tests := 2 * runtime.GOMAXPROCS(0)
	t.Cleanup(func() {
		if ran.Load() != int64(tests) {
			t.Errorf("%d of %d subtests ran", ran.Load(), tests)
		}
	})
	for i := range tests {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			Cores(t, runtime.NumCPU())
			t.Run("later", func(t *testing.T) {
				t.Parallel()
				ran.Add(1)
			})
		})
	}
}
