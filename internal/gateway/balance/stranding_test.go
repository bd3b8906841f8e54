package balance

import (
	"slices"
	"testing"
	"time"
)

func TestCallersAreSentAwayOnlyAfterALongFailureAndThenSeldom(t *testing.T) {
	var s Stranding
	var sentAt []int
	for second := 0; second <= 120; second += 2 {
		served := second < 50 && second%10 == 0
		if s.Round(time.Unix(int64(second), 0), served) {
			sentAt = append(sentAt, second)
		}
	}
	if want := []int{52, 82, 112}; !slices.Equal(sentAt, want) {
		t.Errorf("they were sent away at %v s, want %v", sentAt, want)
	}
}
