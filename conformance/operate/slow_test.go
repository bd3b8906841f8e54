package operate

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

func TestASlowWriteIsLoggedAndItsTenantHasMetrics(t *testing.T) {
	t.Parallel()
	const key, value = "/registry/secrets/shop/token", "nobody-may-see-this"
	c := harness.Start(t, harness.Options{Config: loneDefault, Args: []string{"--no-restart"}})
	client, status := c.Dial(nil, c.Endpoints("")[0]), c.Status()
	for admin, series := range map[string]string{status.Routers[0].Admin: "tenant_requests_per_second", status.Shards[0].Replicas[0].Admin: "replica_tenant_bytes"} {
		c.WaitFor(series, func(adminapi.Status) bool {
			put(t, client, key, value)
			response, err := http.Get("http://" + admin + "/metrics")
			check(t, err)
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			return err == nil && regexp.MustCompile(series+`\{.*tenant="/registry/secrets/shop/"`).Match(text)
		})
	}
	line := regexp.MustCompile(`slow request.* address=127.0.0.1:\d+ tenant=/registry/secrets/shop/ verb=put .* at_shard=(\d{3}(\.\d)?ms|[\d.]+s) `)
	c.WaitFor("a write that was held at the shard to be logged", func(adminapi.Status) bool {
		c.Pause("default-1")
		done := make(chan error)
		go func() { _, err := client.Put(patient(t), key, value); done <- err }()
		time.Sleep(150 * time.Millisecond)
		check(t, syscall.Kill(status.Shards[0].Replicas[0].PID, syscall.SIGCONT)) // Resume would take so long that the write is sent again
		check(t, <-done)
		return line.MatchString(c.Log(status.Routers[0].ID))
	})
	if strings.Contains(c.Log(status.Routers[0].ID), value) {
		t.Error("the log has a value")
	}
}
