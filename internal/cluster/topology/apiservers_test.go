package topology

import (
	"maps"
	"strings"
	"testing"
)

func TestRoutersFollowTheApiservers(t *testing.T) {
	text := "machines:\n  - s1\n  - s2\n  - s3\n"
	step := func(add string, want map[string]int, edits ...Edit) *Cluster {
		t.Helper()
		planned, err := Plan([]byte(strings.Replace(text, "machines:\n", "machines:\n"+add, 1)), edits...)
		if err != nil {
			t.Fatal(err)
		}
		text = string(planned)
		c, err := Parse(planned)
		if err != nil {
			t.Fatal(err)
		}
		got := map[string]int{}
		for _, r := range c.Routers {
			got[r.Machine.Name[:1]]++
		}
		if advised := c.LayoutAdvice() != ""; !maps.Equal(got, want) || advised != (len(c.Apiservers()) == 0) {
			t.Fatalf("the routers are on %v, want %v; advised: %v", got, want, advised)
		}
		return c
	}
	step("", map[string]int{"s": 6})
	before := step("  - {name: a, runs: routers, apiserver: true}\n  - {name: b, apiserver: true}\n", map[string]int{"s": 6, "a": 6, "b": 6})
	if _, err := Plan([]byte(text), ReplaceMachine("a", "s1")); err == nil || !strings.Contains(err.Error(), "apiserver: true") {
		t.Errorf("replacing an apiserver's machine with another kind gave %v", err)
	}
	after := step("  - {name: c, apiserver: true}\n", map[string]int{"s": 6, "b": 6, "c": 6}, ReplaceMachine("a", "c"))
	if between, err := (Change{From: before, To: after}).FirstStep(); err != nil || len(between.Routers) != len(after.Routers) {
		t.Errorf("a step of the change has other routers than its end, or fails: %v", err)
	}
	if was, now := before.Router("leases-b-a").Ports[0].Address, after.Router("leases-b-a").Ports[0].Address; was != now {
		t.Errorf("another machine's change moved a router from %s to %s", was, now)
	}
	step("", map[string]int{"s": 6, "c": 6}, Drain("b"))

	text = "machines:\n  - s1\n  - s2\n"
	step("  - {name: a, apiserver: true}\n", map[string]int{"a": 6})
}
