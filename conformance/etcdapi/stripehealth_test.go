package etcdapi

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

func TestProbesFailWithAStripe(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]", Args: []string{"--no-restart"},
	})
	endpoint, admin := cluster.Endpoints("events")[0], harness.Find(cluster.Status(), "events-a").Admin
	client := cluster.Dial(nil, endpoint)
	expect := func(address string, want int, paths ...string) {
		t.Helper()
		for _, path := range paths {
			eventually(t, fmt.Sprint(address, path, " to say ", want), func() bool {
				code, _ := fetch(t, 1, "GET", address, path)
				return code == want
			})
		}
	}
	expectPort := func(want int) {
		t.Helper()
		expect(endpoint, want, "/health", "/health?serializable=true", "/readyz/linearizable_read", "/readyz/serializable_read")
		eventually(t, "Status to agree with the probes", func() bool {
			status, err := client.Status(within(t), endpoint)
			must(t, err)
			return (status.Leader != 0) == (want == 200) && (len(status.Errors) == 0) == (want == 200)
		})
		expect(endpoint, 200, "/livez")
		expect(admin, 200, "/livez")
		expect(cluster.Endpoints("")[0], 200, "/health", "/readyz")
		get(t, client, "/registry/health") // kube-apiserver's probe
	}
	expectPort(200)
	cluster.Kill("events-s1-1")
	expectPort(503)
	expect(admin, 200, "/readyz") // the router still serves the other stripe's keys
	cluster.Kill("events-s0-1")
	expectPort(503)
	expect(admin, 503, "/readyz")
}
