package etcdapi

import (
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

func TestAPortIsLiveWithoutItsReplicas(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	endpoint := cluster.Endpoints("")[0]
	cluster.Kill("default-1")
	eventually(t, "a router that is not ready", func() bool {
		code, _ := fetch(t, 1, "GET", endpoint, "/readyz/serializable_read")
		return code == 503
	})
	if code, text := fetch(t, 1, "GET", endpoint, "/livez"); code != 200 {
		t.Errorf("/livez says %d %s", code, text)
	}
}
