package operate

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// `etcdctl endpoint health` gets the key "health".
func TestEndpointHealthFailsWhileAnyStripeIsDown(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, stripes: 2, replicas: 1}]"})
	client, own := c.Client(""), shardapi.StripeOf([]byte("health"), 2)
	gets := func(key string) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := client.Get(ctx, key)
		return err == nil
	}
	neighbour := "a"
	for shardapi.StripeOf([]byte(neighbour), 2) != own {
		neighbour += "a"
	}
	var other string
	for _, r := range harness.Shard(c.Status(), "default").Replicas {
		if *r.Stripe != own {
			other = r.ID
		}
	}
	c.Pause(other)
	if !harness.Await(50*time.Millisecond, func() bool { return gets(neighbour) && !gets("health") && gets(neighbour) }) {
		t.Error("the probe passes without a stripe, or other gets do not")
	}
	c.Resume(other)
	if !harness.Await(50*time.Millisecond, func() bool { return gets("health") }) {
		t.Error("the probe fails though the stripe is back")
	}
}

func TestAnEndpointThatNoCertificateListsIsReported(t *testing.T) {
	t.Parallel()
	g := foundGate(t, "tls: {dir: certs}\nlanes: [{name: main, unified: true, routers: 1}]\n")
	g.edit("routers: 1", fmt.Sprintf("routers: 1, port: %d, names: [store.test]", g.file().Routers[0].Ports[0].Number()))
	const problem = "the certificate of a does not list that host"
	refused(t, g.Cluster, problem, g.asOperator("apply", "--force")...)
	reported := func() bool { return strings.Contains(run(t, g.Cluster, g.asOperator("status")...), problem) }
	if !reported() {
		t.Error("status does not mention the certificate")
	}
	run(t, g.Cluster, "certs", "--config", g.ConfigFile, "--out", g.certs)
	g.waitUntil("the new certificate to count", func() bool { return !reported() })
}
