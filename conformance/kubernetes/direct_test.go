package kubernetes

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/gateway/gate"
)

// TestDirect compares a gateway that writes directly with the apiservers behind it. A release of Kubernetes
// counts as compared, in package clearance, only once this has passed with its kube-apiserver first on the PATH.
func TestDirect(t *testing.T) {
	d := startDirectTest(t)
	t.Run("ReadOfALease", d.readOfALease)
	t.Run("SameAsAnAPIServer", d.sameAsAnAPIServer)
	t.Run("ClientGosRecorders", d.clientGosRecorders)
	t.Run("Tokens", d.tokens)
	t.Run("ListsOfOneObjectsEvents", d.listsOfOneObjectsEvents)
	t.Run("AdmissionDuringAFlood", d.admissionDuringAFlood)
	t.Run("LateBody", d.lateBody)
	t.Run("AuditAndEncryptionFiles", d.auditAndEncryptionFiles)
	t.Run("CallersThatDoNotRead", d.callersThatDoNotRead)
	t.Run("Alerts", d.alerts)
	t.Run("Faults", d.faults)
}

type directTest struct {
	*gatewayTest
	flags []string // the apiservers', but for their authorizers
	node  *kubernetes.Clientset
	lease *coordination.Lease
	names atomic.Int64

	nodeFiles rest.TLSClientConfig
	auditLogs auditLogs // or nil
	decrypt   func(t *testing.T, key, stored []byte) []byte
}

const (
	directNode = "direct"
	grantedTTL = 31 * 60 // for --event-ttl=30m

	logsNothing     = "{apiVersion: audit.k8s.io/v1, kind: Policy, rules: [{level: None, userGroups: ['system:nodes']}, {level: Metadata}]}"
	encryptsSecrets = "{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration, resources: [{resources: [secrets], providers: " +
		"[{aesgcm: {keys: [{name: a, secret: MDEyMzQ1Njc4OWFiY2RlZg==}]}}, {identity: {}}]}]}"
)

func directFlags(store *harness.Cluster, audit, encryption string) []string {
	return []string{"--direct=events,leases", "--dir=" + store.Dir, "--audit-policy-file=" + audit, "--encryption-provider-config=" + encryption}
}

func needKubectl(t *testing.T) {
	needKubernetes(t)
	if _, err := exec.LookPath("kubectl"); err != nil {
		t.Skip("skipped: kubectl is not on the PATH")
	}
}

func startDirectTest(t *testing.T) *directTest {
	needKubectl(t)
	t.Parallel()
	return startDirectTestOn(t, harness.Start(t, harness.Options{}))
}

func startDirectTestOn(t *testing.T, store *harness.Cluster, apiserverFlags ...string) *directTest {
	return startDirectTestWith(t, store, apiserverFlags, nil)
}

func startDirectTestWith(t *testing.T, store *harness.Cluster, apiserverFlags, gatewayFlags []string) *directTest {
	d := &directTest{gatewayTest: &gatewayTest{store: store}, decrypt: func(_ *testing.T, _, stored []byte) []byte { return stored }}
	d.flags = append(kubeFlags(t, d.store), "--enable-admission-plugins=NodeRestriction", "--event-ttl=30m")
	d.flags = append(d.flags, apiserverFlags...)
	d.plane = startAPIServers(t, append([]string{"--authorization-mode=Node,RBAC"}, d.flags...)...)
	d.admin = d.plane.issue("root", "system:masters")
	d.run(t, "-n kube-system create rolebinding keyspace-gateway --role extension-apiserver-authentication-reader --user keyspace-gateway")
	d.run(t, "-n kube-public create --validate=false -f ../../deploy/gateway-direct-rbac.yaml")
	createNamespace(t, d.plane.client(0, adminToken), shop)
	d.plane.gatewayFlags = directFlags(d.store, d.file("audit.yaml", logsNothing), d.file("encryption.yaml", encryptsSecrets))
	d.plane.gatewayFlags = append(d.plane.gatewayFlags, gatewayFlags...)
	d.startGateway()
	d.lease = createNode(t, d.node, directNode)
	d.awaitWays(t, "direct", "direct")
	return d
}

// startGateway starts the gateway, and connects the node to it.
func (d *directTest) startGateway() {
	d.gateway = d.plane.startGateway(d.plane.apiservers...)
	d.nodeFiles = d.plane.issue("system:node:"+directNode, "system:nodes")
	d.node = kubernetes.NewForConfigOrDie(&rest.Config{Host: d.gateway.url, QPS: -1, TLSClientConfig: d.nodeFiles})
}

// useNewGateway connects the node to one with more flags, until the test ends.
func (d *directTest) useNewGateway(t *testing.T, flags ...string) {
	usual, usualNode, usualFlags := d.gateway, d.node, d.plane.gatewayFlags
	d.plane.gatewayFlags = slices.Concat(usualFlags, flags)
	d.gateway = d.plane.startGateway(d.plane.apiservers...)
	d.node = kubernetes.NewForConfigOrDie(&rest.Config{Host: d.gateway.url, QPS: -1, TLSClientConfig: d.nodeFiles})
	t.Cleanup(func() {
		must(t, d.gateway.Kill())
		d.gateway, d.node, d.plane.gatewayFlags = usual, usualNode, usualFlags
	})
}

// file writes a YAML document.
func (d *directTest) file(name, content string) string {
	return d.plane.write(name, []byte("---\n"+content))
}

// run runs kubectl as an administrator.
func (d *directTest) run(t *testing.T, args string) {
	t.Helper()
	if out, err := d.command(d.plane.apiservers[0], d.admin, args).CombinedOutput(); err != nil {
		t.Fatalf("kubectl %s: %v\n%s", args, err, out)
	}
}

// answered returns how many requests of a kind the gateway has answered itself.
func (g gateway) answered(t *testing.T, kind string) int {
	found := regexp.MustCompile(`requests_total\{kind="` + kind + `",outcome="direct"\} (\d+)`).FindStringSubmatch(page(g.metricsURL))
	if found == nil {
		t.Fatal("the gateway does not count its own answers")
	}
	n, err := strconv.Atoi(found[1])
	must(t, err)
	return n
}

func (d *directTest) createEvent(ctx context.Context, namespace string) error {
	event := newEvent(namespace)
	event.Name, event.GenerateName = fmt.Sprint("event-", d.names.Add(1)), ""
	_, err := d.node.CoreV1().Events(namespace).Create(ctx, event, metav1.CreateOptions{})
	return err
}

func (d *directTest) renew(ctx context.Context) error {
	d.lease.Spec.RenewTime = &metav1.MicroTime{Time: time.Now()}
	renewed, err := d.node.CoordinationV1().Leases(core.NamespaceNodeLease).Update(ctx, d.lease, metav1.UpdateOptions{})
	if err == nil {
		d.lease = renewed
	}
	return err
}

// way makes a write while no other of its kind is under way, and returns "direct", "forwarded" or its error.
func (d *directTest) way(t *testing.T, kind string, write func() error) string {
	before := d.gateway.answered(t, kind)
	if err := write(); err != nil {
		return err.Error()
	}
	if d.gateway.answered(t, kind) > before {
		return "direct"
	}
	return "forwarded"
}

// awaitWays waits until the ways of an Event and of a renewal match the patterns.
func (d *directTest) awaitWays(t *testing.T, event, lease string) {
	t.Helper()
	wanted, last := regexp.MustCompile(fmt.Sprintf("^event: %s; lease: %s$", event, lease)), ""
	eventually(t, patience, wanted.String(), func() bool {
		got := fmt.Sprintf("event: %s; lease: %s",
			d.way(t, "event", func() error { return d.createEvent(t.Context(), shop) }), d.way(t, "lease", func() error { return d.renew(t.Context()) }))
		if got != last {
			t.Log(got)
		}
		last = got
		return wanted.MatchString(got)
	})
}

// logs returns a policy that logs only those of the nodes' requests which match a rule.
func logs(rule string) string {
	return strings.Replace(logsNothing, "rules: [", "rules: [{level: Metadata, "+rule+"}, ", 1)
}

func (d *directTest) auditAndEncryptionFiles(t *testing.T) {
	encrypts := func(resource string) string { return strings.Replace(encryptsSecrets, "secrets", resource, 1) }
	for _, c := range []struct{ audit, encryption, event, lease string }{
		{logs("namespaces: [" + shop + "]"), encryptsSecrets, "forwarded", "direct"},
		{logs("userGroups: ['system:authenticated'], verbs: [update]"), encryptsSecrets, "direct", "forwarded"},
		{"half a file", encryptsSecrets, "forwarded", "forwarded"},
		{logsNothing, encrypts("events"), "forwarded", "direct"},
		{logsNothing, encrypts("'*.coordination.k8s.io'"), "direct", "forwarded"},
		{logsNothing, encrypts("'*.*'"), "forwarded", "forwarded"},
		{logsNothing, encryptsSecrets, "direct", "direct"},
	} {
		d.file("audit.yaml", c.audit)
		d.file("encryption.yaml", c.encryption)
		d.awaitWays(t, c.event, c.lease)
	}
}

// callersThatDoNotRead leaves more answers unread than there are seats.
func (d *directTest) callersThatDoNotRead(t *testing.T) {
	const callers = 16
	createNamespace(t, d.plane.client(0, adminToken), "unread")
	eventually(t, patience, "direct writes", func() bool {
		return d.way(t, "event", func() error { return d.createEvent(t.Context(), "unread") }) == "direct"
	})
	before := d.gateway.answered(t, "event")
	var all sync.WaitGroup
	for i := range callers {
		config, err := rest.TLSConfigFor(&rest.Config{TLSClientConfig: d.plane.issue(fmt.Sprint("system:node:deaf-", i), "system:nodes")})
		must(t, err)
		deaf := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
		all.Go(func() {
			for j := range gate.MostSeats/callers + 1 {
				body := fmt.Sprintf(`{"apiVersion":"v1","kind":"Event","metadata":{"name":"e-%d-%d"},"involvedObject":{"namespace":"unread","name":"web"}}`, i, j)
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, d.gateway.url+"/api/v1/namespaces/unread/events", strings.NewReader(body))
				request.Header.Set("Content-Type", "application/json")
				if response, err := deaf.RoundTrip(request); err != nil || response.StatusCode != http.StatusCreated { //nolint:bodyclose // until the test ends
					t.Errorf("Event %d got %v, %v", j, response, err)
					return
				}
			}
		})
	}
	all.Wait()
	if n := d.gateway.answered(t, "event") - before; n <= gate.MostSeats {
		t.Errorf("only %d were written directly", n)
	}
}
