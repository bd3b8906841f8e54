package balance

import (
	"strings"
	"testing"
	"time"
)

func TestAGatewayIsIsolatedOnlyWhileOthersKeepWriting(t *testing.T) {
	// Each letter is a round: w if others wrote, and i if the gateway is isolated.
	for _, c := range []struct{ writes, want string }{
		{"............", "............"},
		{"wwwwwwwwwwww", "........iiii"},
		{"ww.ww.ww.www", ".........iii"},
		{"ww....www...w....ww", "..................."},
		{"wwwwwwwwww.....w", "........iiiii..."},
	} {
		var isolation Isolation
		var got strings.Builder
		now := time.Unix(1e9, 0)
		for _, round := range c.writes {
			now = now.Add(RoundTime)
			got.WriteString(map[bool]string{true: "i", false: "."}[isolation.Round(now, round == 'w')])
		}
		if got.String() != c.want {
			t.Errorf("%s gave %s, want %s", c.writes, &got, c.want)
		}
	}
}
