package kubernetes

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"k8s.io/client-go/rest"
)

// TestAGatewayThatIsCutOffStopsGoingByOldSettings gives a gateway one apiserver, which dies. Another then runs where the gateway cannot reach it.
func TestAGatewayThatIsCutOffStopsGoingByOldSettings(t *testing.T) {
	const settingTime = 30 * time.Second // the manual's
	d := startDirectTest(t)
	must(t, d.gateway.Kill())
	d.gateway = d.plane.startGateway(d.plane.apiservers[1])
	n := d.loneNode(t, "lone", rest.Config{TLSClientConfig: d.plane.issue("system:node:lone", "system:nodes")})
	d.node, d.lease = n.Clientset, n.lease
	d.awaitWays(t, "direct", "direct")
	usual := append([]string{"--authorization-mode=Node,RBAC"}, d.flags...)
	startEncrypting := func(resource string) {
		config := d.file(resource+".yaml", strings.Replace(encryptsSecrets, "[secrets]", "["+resource+"]", 1))
		d.plane.startAPIServer(0, append(slices.Clip(usual), "--encryption-provider-config="+config))
	}
	fails := func(write func(context.Context) error) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return write(ctx) != nil
	}
	createEvent := func(ctx context.Context) error { return d.createEvent(ctx, shop) }

	d.killAPIServer(t, 0)
	d.killAPIServer(t, 1)
	time.Sleep(settingTime)
	must(t, createEvent(t.Context())) // since no apiserver runs

	startEncrypting("events")
	d.gateway.awaitLog(t, `write="create events" because=.*one may run with other settings`)
	if !fails(createEvent) {
		t.Error("an Event was stored in plain text")
	}
	must(t, d.renew(t.Context()))

	d.killAPIServer(t, 2)
	startEncrypting("leases.coordination.k8s.io")
	d.gateway.awaitLog(t, `write="update leases" because=.*encrypts its own Lease otherwise`)
	if !fails(d.renew) {
		t.Error("a Lease was stored in plain text")
	}
}
