package kubernetes

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/wire/pause"
)

// reservedSlots has a webhook hold the writes of a pod in kube-system and of a plain user, until they have every slot that they can get.
func (d *directTest) reservedSlots(t *testing.T) {
	d.run(t, "apply -f ../../deploy/control-plane-flowschema.yaml")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	webhook := d.file("hung.yaml", `{apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingWebhookConfiguration, metadata: {name: hung},
webhooks: [{name: a.example.com, sideEffects: None, admissionReviewVersions: [v1], timeoutSeconds: 30, clientConfig: {url: 'https://`+silent.Addr().String()+`'},
rules: [{apiGroups: [''], apiVersions: [v1], resources: [configmaps], operations: [CREATE]}]}]}`)
	d.run(t, "create -f "+webhook)
	defer d.run(t, "delete -f "+webhook)
	as := func(name string, groups ...string) *kubernetes.Clientset {
		return kubernetes.NewForConfigOrDie(&rest.Config{Host: d.plane.apiservers[sharedAPIServer], QPS: -1, TLSClientConfig: d.plane.issue(name, groups...)})
	}

	var writers sync.WaitGroup
	defer writers.Wait()
	hanging, end := context.WithCancel(t.Context())
	defer end()
	for _, client := range []*kubernetes.Clientset{as(agentUser), as("tool")} {
		for range 80 { // which is more than the apiserver's slots
			writers.Go(func() {
				for pause.For(hanging, 100*time.Millisecond) {
					_, _ = client.CoreV1().ConfigMaps(shop).Create(hanging, &core.ConfigMap{ObjectMeta: named("held")}, metav1.CreateOptions{DryRun: []string{metav1.DryRunAll}})
				}
			})
		}
	}
	listNodes := func(client *kubernetes.Clientset, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		_, err := client.CoreV1().Nodes().List(ctx, metav1.ListOptions{})
		return err
	}
	for _, client := range []*kubernetes.Clientset{as(agentUser), as("tool")} {
		eventually(t, patience, "the writers to have no slot left", func() bool { return listNodes(client, time.Second) != nil })
	}
	for name, client := range map[string]*kubernetes.Clientset{
		"the controller manager": as("system:kube-controller-manager"),
		"the scheduler":          as("system:kube-scheduler"),
		"the node controller":    as("system:serviceaccount:kube-system:node-controller"),
		"an administrator":       as("alice", "kubeadm:cluster-admins"),
	} {
		began := time.Now()
		err := listNodes(client, 5*time.Second)
		t.Logf("%s waited %v", name, time.Since(began))
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// startControlPlanesHAProxy runs the shipped file in front of two URLs, and returns its address.
func startControlPlanesHAProxy(t *testing.T, reserved, shared string) (address string) {
	needHAProxy(t)
	shipped, err := os.ReadFile("../../deploy/haproxy-control-plane.cfg")
	must(t, err)
	address = "127.0.0.1:" + freePort(t)
	reserved, shared = strings.TrimPrefix(reserved, "https://"), strings.TrimPrefix(shared, "https://")
	runHAProxy(t, strings.NewReplacer("127.0.0.1:6440", address, "10.0.3.10:6443", reserved, "10.0.1.10:6443", shared, "10.0.2.10:6443", shared).Replace(string(shipped)), address)
	return address
}

func TestTheControlPlaneKeepsAnAPIServerWhileNoneIsReady(t *testing.T) {
	t.Parallel()
	start := func(name string, unready *atomic.Bool) *httptest.Server {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" && unready.Load() {
				w.WriteHeader(http.StatusInternalServerError)
			}
			fmt.Fprint(w, name)
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0) // HAProxy's checks reset their connections
		server.StartTLS()
		t.Cleanup(server.Close)
		return server
	}
	var reservedUnready, sharedUnready atomic.Bool
	reserved, shared := start("reserved", &reservedUnready), start("shared", &sharedUnready)
	address := startControlPlanesHAProxy(t, reserved.URL, shared.URL)
	awaitCallsAt := func(name string) {
		eventually(t, patience, "calls to reach the "+name+" apiserver", func() bool {
			response, err := reserved.Client().Get("https://" + address)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return err == nil && string(body) == name
		})
	}
	awaitCallsAt("reserved")
	reservedUnready.Store(true)
	awaitCallsAt("shared")
	sharedUnready.Store(true)
	awaitCallsAt("reserved")
}

func (d *directTest) controlPlaneReturnsToItsAPIServer(t *testing.T) {
	reserved, shared := d.plane.apiservers[reservedAPIServer], d.plane.apiservers[sharedAPIServer]
	address := startControlPlanesHAProxy(t, reserved, shared)

	// An apiserver tells a caller of /api its own port.
	client := kubernetes.NewForConfigOrDie(&rest.Config{Host: "https://" + address, QPS: -1, Timeout: 10 * time.Second, TLSClientConfig: d.admin})
	awaitCallsAt := func(apiserver string) {
		_, port, err := net.SplitHostPort(strings.TrimPrefix(apiserver, "https://"))
		must(t, err)
		wanted := regexp.MustCompile(fmt.Sprintf(`"serverAddress":"[\d.]+:%s"`, port))
		eventually(t, patience, "calls to reach "+apiserver, func() bool {
			answer, err := client.RESTClient().Get().AbsPath("/api").DoRaw(t.Context())
			return err == nil && wanted.Match(answer)
		})
	}
	awaitCallsAt(reserved)
	d.killAPIServer(t, reservedAPIServer)
	awaitCallsAt(shared)
	d.plane.startAPIServer(reservedAPIServer, d.flags)
	awaitCallsAt(reserved)
}

// reservedAPIServerStopsNoDirectWrite leaves only the reserved apiserver, which goes on renewing its own Lease.
func (d *directTest) reservedAPIServerStopsNoDirectWrite(t *testing.T) {
	n := d.loneNode(t, "lone", rest.Config{TLSClientConfig: d.plane.issue("system:node:lone", "system:nodes")})
	d.node, d.lease = n.Clientset, n.lease
	d.awaitWays(t, "direct", "direct")
	d.killAPIServer(t, sharedAPIServer)
	time.Sleep(32 * time.Second) // any other apiserver would stop Events within 30 s
	must(t, d.createEvent(t.Context(), shop))
	must(t, d.renew(t.Context()))
}

func (d *directTest) killAPIServer(t *testing.T, process int) {
	must(t, d.plane.processes[process].Kill())
	_, err := d.plane.processes[process].Wait()
	must(t, err)
}
