package kubernetes

import (
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/rand"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/events"
	"k8s.io/client-go/tools/record"
)

// grantSeries lets nodes write to events.k8s.io, which older releases do not.
func (d *directTest) grantSeries(t *testing.T) {
	name := "series-" + rand.String(8)
	d.run(t, "create clusterrole "+name+" --verb create,patch --resource events.events.k8s.io")
	d.run(t, "create clusterrolebinding "+name+" --clusterrole "+name+" --group system:nodes")
	eventually(t, patience, "direct writes in events.k8s.io", func() bool {
		return strings.Count(page(d.gateway.metricsURL), ` events.events.k8s.io"} 1`) == 2
	})
}

// clientGosRecorders wants every write to be direct that the libraries make with which kubelets and others record Events.
func (d *directTest) clientGosRecorders(t *testing.T) {
	d.grantSeries(t)
	for _, c := range []struct{ name, format, protocol string }{
		{"kubelet", runtime.ContentTypeProtobuf, "h2"}, {"json", runtime.ContentTypeJSON, "h2"}, {"http1", runtime.ContentTypeProtobuf, "http/1.1"},
	} {
		config := &rest.Config{Host: d.gateway.url, QPS: -1, TLSClientConfig: d.plane.issue("system:node:"+c.name, "system:nodes")}
		config.ContentType, config.NextProtos = c.format, []string{c.protocol}
		client, before := kubernetes.NewForConfigOrDie(config), d.gateway.answered(t, "event")
		older, newer := record.NewBroadcaster(record.WithContext(t.Context())), events.NewBroadcaster(&events.EventSinkImpl{Interface: client.EventsV1()})
		older.StartRecordingToSink(&coreclient.EventSinkImpl{Interface: client.CoreV1().Events("")})
		must(t, newer.StartRecordingToSinkWithContext(t.Context()))
		kubelet, agent := older.NewRecorder(scheme.Scheme, core.EventSource{Component: "kubelet", Host: c.name}), newer.NewRecorder(scheme.Scheme, "example.com/agent")
		pod := &core.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: shop, Name: c.name, UID: "5c0e", ResourceVersion: "7"}}
		for i, send := range []func(){
			func() {
				kubelet.Event(pod, core.EventTypeWarning, "BackOff", "Back-off restarting failed container web")
			},
			func() {
				kubelet.Event(pod, core.EventTypeWarning, "Unhealthy", strings.Repeat("<probe's output>\n", 600))
			},
			func() {
				kubelet.Event(&core.ObjectReference{Kind: "Node", Name: c.name}, core.EventTypeNormal, "NodeReady", "The node is ready")
			},
			func() {
				kubelet.AnnotatedEventf(pod, map[string]string{"starved_resource": "memory"}, core.EventTypeWarning, "Evicted", "Low on memory")
			},
			func() { agent.Eventf(pod, nil, core.EventTypeWarning, "Failed", "Attaching", "No address is free") },
		} {
			for repeat := range 2 {
				send()
				eventually(t, patience, "a direct write of "+c.name, func() bool { return d.gateway.answered(t, "event") == before+2*i+repeat+1 })
			}
		}
	}
}

// tokens has callers without certificates make Events whose names are generated.
func (d *directTest) tokens(t *testing.T) {
	var stored *core.Event
	way := func(server, token string) string {
		client := kubernetes.NewForConfigOrDie(&rest.Config{Host: server, BearerToken: token, TLSClientConfig: rest.TLSClientConfig{CAFile: d.admin.CAFile}})
		return d.way(t, "event", func() (err error) {
			stored, err = client.CoreV1().Events(shop).Create(t.Context(), newEvent(shop), metav1.CreateOptions{})
			return err
		})
	}
	shape := func() string {
		stored.Name, stored.FirstTimestamp, stored.LastTimestamp = stored.Name[:len(stored.Name)-5], metav1.Time{}, metav1.Time{}
		return describe(stored)
	}
	eventually(t, patience, "a direct write with a node's token", func() bool { return way(d.gateway.url, kubeletToken) == "direct" })
	ours := shape()
	if got := way(d.plane.apiservers[0], kubeletToken); got != "forwarded" || shape() != ours {
		t.Errorf("the gateway made %s, and an apiserver %v (%s)", ours, stored, got)
	}
	for range 10 {
		if admin, bad := way(d.gateway.url, adminToken), way(d.gateway.url, kubeletToken+"x"); admin != "forwarded" || bad != "Unauthorized" {
			t.Fatalf("an administrator's Event: %s. One with a bad token: %s", admin, bad)
		}
	}
}

func (d *directTest) readOfALease(t *testing.T) {
	eventually(t, patience, "a direct read of a node's Lease", func() bool {
		return d.way(t, "lease", func() error {
			_, err := d.node.CoordinationV1().Leases(core.NamespaceNodeLease).Get(t.Context(), directNode, metav1.GetOptions{})
			return err
		}) == "direct"
	})
}
