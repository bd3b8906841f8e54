package kubernetes

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	events "k8s.io/api/events/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
)

// TestDirectChecksTheOperatorsWord has a gateway whose audit policy and order of authorizers are not always the apiservers'.
func TestDirectChecksTheOperatorsWord(t *testing.T) {
	d := startDirectTest(t)
	must(t, d.gateway.Kill())
	plainFlags := slices.Concat(d.plane.gatewayFlags, []string{"--authorization-mode=Node,Webhook,RBAC"})
	d.plane.gatewayFlags = append(slices.Clip(plainFlags), "--direct-unaudited")
	d.startGateway()
	webhook := d.webhookThatRefusesTheNode(t)
	restart := func(mode, policy string) {
		d.plane.restart(slices.Concat(d.flags, webhook, []string{"--authorization-mode=" + mode, "--audit-log-path=/dev/null", "--audit-policy-file=" + d.file("true.yaml", policy)})...)
	}
	gauge := func(g gateway, write string, value int) func() bool {
		return func() bool {
			return strings.Contains(page(g.metricsURL), fmt.Sprintf("keyspace_gateway_direct{write=%q} %d", write, value))
		}
	}
	d.run(t, "create clusterrole series --verb create,patch --resource events.events.k8s.io")
	d.run(t, "create clusterrolebinding series --clusterrole series --group system:nodes")
	createNamespace(t, d.plane.client(0, adminToken), "singled-out")
	restart("Node,Webhook,RBAC", logs("namespaces: [singled-out]}, {level: Metadata, userGroups: [watched]}, {level: Metadata, users: ['system:node:named']"))
	d.awaitWays(t, "direct", "direct")

	t.Run("TheNodeAuthorizerLeavesSeriesToAWebhook", func(t *testing.T) {
		d.gateway.awaitLog(t, `write="create events.events.k8s.io" because=.*may refuse single nodes`)
		_, err := d.node.EventsV1().Events(shop).Create(t.Context(), &events.Event{
			ObjectMeta: named("refused"), Regarding: core.ObjectReference{Namespace: shop, Name: "web"}, ReportingController: "kubelet", ReportingInstance: directNode,
			Type: core.EventTypeNormal, Reason: "Pulled", Action: "Pull", EventTime: metav1.NowMicro(),
		}, metav1.CreateOptions{})
		if !apierrors.IsForbidden(err) {
			t.Errorf("the node's write got %v", err)
		}
	})
	// storedDirectly has a node write Events until one is stored directly, or the gateway logs an objection.
	storedDirectly := func(t *testing.T, objection, namespace, name string, groups ...string) bool {
		defer func(usual *kubernetes.Clientset) { d.node = usual }(d.node)
		d.node = kubernetes.NewForConfigOrDie(&rest.Config{Host: d.gateway.url, QPS: -1, TLSClientConfig: d.plane.issue("system:node:"+name, append(groups, "system:nodes")...)})
		var way string
		eventually(t, patience, "a direct write or an objection", func() bool {
			objected := strings.Contains(d.gateway.log(t), objection)
			way = d.way(t, "event", func() error { return d.createEvent(t.Context(), namespace) })
			return objected && way == "forwarded" || way == "direct"
		})
		return way == "direct"
	}
	unlogged := errors.New("an Event that the apiservers would log was written directly")
	t.Run("ACopyLacksARuleForOneNamespace", func(t *testing.T) {
		if storedDirectly(t, "namespace=singled-out", "singled-out", "plain") {
			t.Error(unlogged)
		}
	})
	t.Run("ACopyLacksARuleForOneGroup", func(t *testing.T) {
		if storedDirectly(t, `groups="watched`, shop, "member", "watched") {
			t.Error(unlogged)
		}
	})
	t.Run("ACopyLacksARuleThatNamesANode", func(t *testing.T) {
		defer func(g gateway, flags []string) { d.gateway, d.plane.gatewayFlags = g, flags }(d.gateway, d.plane.gatewayFlags)
		d.plane.gatewayFlags = plainFlags
		d.gateway = d.plane.startGateway(d.plane.apiservers...)
		defer func() { must(t, d.gateway.Kill()) }()
		if storedDirectly(t, "give the gateway --direct-unaudited", shop, "named") || strings.Contains(d.gateway.log(t), "writing directly") {
			t.Error(unlogged)
		}
	})
	t.Run("NoCopy", func(t *testing.T) {
		d.plane.gatewayFlags = append(d.plane.gatewayFlags, "--audit-policy-file=none")
		unaware := d.plane.startGateway(d.plane.apiservers...)
		defer func() { must(t, unaware.Kill()) }()
		if unaware.awaitLog(t, "it has an audit policy: give the gateway a copy"); strings.Contains(unaware.log(t), "writing directly") {
			t.Error("it has written directly")
		}
	})
	t.Run("TheLogAndTheGaugeFollowThePolicy", func(t *testing.T) {
		d.file("audit.yaml", logs("verbs: [create]"))
		defer d.file("audit.yaml", logsNothing)
		d.gateway.awaitLog(t, `write="create events" because="the audit policy logs them`)
		eventually(t, patience, "the gauge of Events to fall", gauge(d.gateway, "create events", 0))
		eventually(t, patience, "that of Leases to stay", gauge(d.gateway, "update leases", 1))
	})
	t.Run("AStaleCopy", func(t *testing.T) {
		restart("Node,Webhook,RBAC", logs("resources: [{resources: [events]}]"))
		d.gateway.awaitLog(t, "it seems to log these writes")
		d.awaitWays(t, "forwarded", "direct")
	})
	t.Run("AWrongOrder", func(t *testing.T) {
		restart("Webhook,Node,RBAC", logsNothing)
		d.gateway.awaitLog(t, "a webhook before its Node authorizer")
		if event, renewal := d.createEvent(t.Context(), shop), d.renew(t.Context()); !apierrors.IsForbidden(event) || !apierrors.IsForbidden(renewal) {
			t.Errorf("an Event got %v, and a renewal %v", event, renewal)
		}
	})
}
