package topology

import (
	"strings"
	"testing"
)

func TestLikelySlipsAreWarnedOf(t *testing.T) {
	const api = "{name: c, apiserver: true"
	for text, want := range map[string]string{
		"name: a":                              "",
		"shards: [{name: events, stripes: 3}]": "leaves out leases, pods, nodes.",
		"shards: [leases, pods, nodes, {name: events, stripes: 3}]":                 "",
		"machines: [a, {name: b, address: a}, " + api + "}]":                        "a and b both have the address a",
		"machines: [a, {name: b, address: a, port: 4000}, " + api + "}]":            "",
		"machines: [{name: a, zone: x}, {name: b, zone: x}, " + api + ", zone: z}]": `Zone "x" has most replicas of leases`,
		"machines: [{name: a, zone: x}, {name: b, zone: w}, " + api + ", zone: z}]": "",
	} {
		if got := strings.Join(mustParse(t, text).Warnings(), "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%s\n got: %s\nwant: %s", text, got, want)
		}
	}
}
