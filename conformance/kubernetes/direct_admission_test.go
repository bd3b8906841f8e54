package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	authorization "k8s.io/api/authorization/v1"
	"k8s.io/apimachinery/pkg/util/version"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/wire/pause"
)

const createsEvents = "resourceRules: [{apiGroups: [''], apiVersions: [v1], resources: [events], operations: [CREATE]}]"

// denyEvents returns a policy and its binding, given the fields that begin both.
func denyEvents(api, selector string) string {
	return "{" + api + "kind: ValidatingAdmissionPolicy, spec: {validations: [{expression: 'false'}], matchConstraints: {" + selector + ", " + createsEvents + "}}}\n---\n" +
		"{" + api + "kind: ValidatingAdmissionPolicyBinding, spec: {policyName: NAME, validationActions: [Deny]}}"
}

func (d *directTest) runsAtLeast(t *testing.T, release string) bool {
	running, err := d.plane.client(0, adminToken).Discovery().ServerVersion()
	must(t, err)
	return version.MustParseGeneric(running.GitVersion).AtLeast(version.MustParseGeneric(release))
}

// admissionDuringAFlood gives each obstacle a namespace. They all appear while those flood.
func (d *directTest) admissionDuringAFlood(t *testing.T) {
	const api = "apiVersion: admissionregistration.k8s.io/v1, metadata: {name: NAME}, "
	const selector = "namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: NAME}}"
	nobody := httptest.NewUnstartedServer(nil) // whom the apiservers do not trust, so that they refuse the write
	nobody.Config.ErrorLog = log.New(io.Discard, "", 0)
	nobody.StartTLS()
	defer nobody.Close()
	webhook := func(kind, rule string) string {
		return "{" + api + "kind: " + kind + "WebhookConfiguration, webhooks: [{name: a.example.com, sideEffects: None, admissionReviewVersions: [v1], " +
			"clientConfig: {url: '" + nobody.URL + "'}, " + selector + ", rules: [{scope: Namespaced, apiVersions: [v1], " + rule + "}]}]}"
	}
	type obstacle struct{ namespace, manifest, way string }
	obstacles := []obstacle{
		{"validated", webhook("Validating", "apiGroups: [''], resources: [events], operations: [CREATE]"), "failed calling webhook"},
		{"mutated", webhook("Mutating", "apiGroups: ['*'], resources: ['*/*'], operations: ['*']"), "failed calling webhook"},
		{"equivalent", webhook("Validating", "apiGroups: [events.k8s.io], resources: [events], operations: [CREATE]"), "failed calling webhook"},
		{"policed", denyEvents(api, selector), "denied request"},
		{"counted", "{apiVersion: v1, kind: ResourceQuota, metadata: {name: NAME}, spec: {hard: {count/events: 1M}}}", "forwarded|status unknown for quota"},
		{"leaving", "", "being terminated"},
		{"free", webhook("Validating", "apiGroups: [''], resources: [pods, events/status], operations: ['*']"), "^direct$"},
	}
	if d.runsAtLeast(t, "1.36") {
		obstacles = append(obstacles, obstacle{"rewritten", "{" + api + "kind: MutatingAdmissionPolicy, spec: {reinvocationPolicy: Never, " +
			`mutations: [{patchType: ApplyConfiguration, applyConfiguration: {expression: 'Object{reason: "Other"}'}}], matchConstraints: {` + selector + ", " + createsEvents + "}}}\n---\n" +
			"{" + api + "kind: MutatingAdmissionPolicyBinding, spec: {policyName: NAME}}", "forwarded"})
	}
	flooding, stop := context.WithCancel(t.Context())
	defer stop()
	var flood sync.WaitGroup
	var manifests []string
	way := func(namespace string) string {
		return d.way(t, "event", func() error { return d.createEvent(t.Context(), namespace) })
	}
	for _, o := range obstacles {
		createNamespace(t, d.plane.client(0, adminToken), o.namespace)
		eventually(t, patience, "a direct write in "+o.namespace, func() bool { return way(o.namespace) == "direct" })
		manifests = append(manifests, strings.ReplaceAll(o.manifest, "NAME", o.namespace))
	}
	for _, o := range obstacles {
		flood.Go(func() {
			for pause.For(flooding, 20*time.Millisecond) {
				_ = d.createEvent(t.Context(), o.namespace)
			}
		})
	}
	file := d.file("obstacles.yaml", strings.Join(manifests, "\n---\n"))
	d.run(t, "-n counted create --validate=false -f "+file)
	d.run(t, "delete namespace leaving --wait=false")
	time.Sleep(clearance.Freshness)
	stop()
	flood.Wait()
	for _, o := range obstacles {
		if got := way(o.namespace); o.namespace != "free" && got == "direct" {
			t.Errorf("a write in the namespace %s is still direct", o.namespace)
		}
		eventually(t, patience, o.way+" in "+o.namespace, func() bool { return regexp.MustCompile(o.way).MatchString(way(o.namespace)) })
	}
	d.run(t, "-n counted delete -f "+file)
	for _, o := range obstacles {
		eventually(t, patience, "a direct write in "+o.namespace, func() bool { return o.manifest == "" || way(o.namespace) == "direct" })
	}
}

// lateBody sends an Event's head, and its body only once the namespace is being deleted.
func (d *directTest) lateBody(t *testing.T) {
	const event = `{"apiVersion":"v1","kind":"Event","metadata":{"name":"late"},"involvedObject":{"namespace":"late","name":"web"}}`
	createNamespace(t, d.plane.client(0, adminToken), "late")
	eventually(t, patience, "direct writes", func() bool {
		return d.way(t, "event", func() error { return d.createEvent(t.Context(), "late") }) == "direct"
	})
	node, err := rest.TransportFor(&rest.Config{TLSClientConfig: d.plane.issue("system:node:slow", "system:nodes")})
	must(t, err)
	var all sync.WaitGroup
	defer all.Wait()
	for name, url := range map[string]string{"the gateway": d.gateway.url, "an apiserver": d.plane.apiservers[0]} {
		body, sender := io.Pipe()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/api/v1/namespaces/late/events", body)
		request.ContentLength, request.Header = int64(len(event)), http.Header{"Content-Type": {"application/json"}}
		all.Go(func() {
			if response, err := node.RoundTrip(request); err != nil || response.StatusCode != http.StatusForbidden { //nolint:bodyclose // until the test ends
				t.Errorf("%s answered %v, %v", name, response, err)
			}
		})
		defer sender.Close()
		defer fmt.Fprint(sender, event)
	}
	time.Sleep(time.Second) // for the heads to arrive
	d.run(t, "delete namespace late --wait=false")
	time.Sleep(clearance.Freshness)
}

// webhookThatRefusesTheNode returns the apiservers' flags for an authorization webhook.
func (d *directTest) webhookThatRefusesTheNode(t *testing.T) []string {
	webhook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var review authorization.SubjectAccessReview
		_ = json.NewDecoder(r.Body).Decode(&review)
		review.Status.Denied = review.Spec.User == "system:node:"+directNode
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(review)
	}))
	t.Cleanup(webhook.Close)
	config := d.file("webhook.yaml", fmt.Sprintf("{apiVersion: v1, kind: Config, current-context: a, contexts: [{name: a, context: {cluster: a}}], clusters: [{name: a, cluster: {server: %q}}]}", webhook.URL))
	return []string{"--authorization-webhook-version=v1", "--authorization-webhook-config-file=" + config}
}

// TestDirectFollowsTheAPIServers starts the apiservers again and again with flags that the gateway is not told of.
func TestDirectFollowsTheAPIServers(t *testing.T) {
	d := startDirectTest(t)
	const usual, refused = "--authorization-mode=Node,RBAC", ".* is forbidden: .*"
	// An apiserver that has just started gets every write. So each case waits until the gateway has logged its objection.
	restart := func(t *testing.T, objection string, flags ...string) {
		d.plane.restart(slices.Concat(d.flags, flags)...)
		d.gateway.awaitLog(t, objection)
	}

	t.Run("OneFreezes", func(t *testing.T) {
		must(t, d.plane.processes[0].Signal(syscall.SIGSTOP))
		defer func() { must(t, d.plane.processes[0].Signal(syscall.SIGCONT)) }()
		time.Sleep(clearance.Freshness + 2*time.Second)
		eventually(t, 20*time.Second, "a direct write", func() bool { return d.way(t, "lease", func() error { return d.renew(t.Context()) }) == "direct" })
	})
	t.Run("RevokedRole", func(t *testing.T) {
		restart(t, "does not let every node update leases", "--authorization-mode=RBAC")
		d.awaitWays(t, refused, refused)
		d.run(t, "create clusterrolebinding one --clusterrole system:node --user system:node:"+directNode)
		d.awaitWays(t, "forwarded", "forwarded")
		d.run(t, "create clusterrolebinding all --clusterrole system:node --group system:nodes")
		d.awaitWays(t, "direct", "direct")
		d.run(t, "delete clusterrolebinding one all")
		for _, apiserver := range d.plane.processes[len(d.plane.processes)-len(d.plane.apiservers):] { // so that only the store can tell the gateway
			must(t, apiserver.Signal(syscall.SIGSTOP))
			defer func() { must(t, apiserver.Signal(syscall.SIGCONT)) }()
		}
		time.Sleep(clearance.Freshness)
		for _, write := range []func(context.Context) error{d.renew, func(ctx context.Context) error { return d.createEvent(ctx, shop) }} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if write(ctx) == nil {
				t.Error("the node still writes")
			}
			cancel()
		}
	})
	t.Run("AuthorizationWebhook", func(t *testing.T) {
		restart(t, "may refuse single nodes", append(d.webhookThatRefusesTheNode(t), "--authorization-mode=Webhook,Node,RBAC")...)
		d.awaitWays(t, refused, refused)
	})
	t.Run("AdmissionPlugin", func(t *testing.T) {
		config := d.file("admission.yaml", "{apiVersion: apiserver.config.k8s.io/v1, kind: AdmissionConfiguration, plugins: [{name: EventRateLimit, configuration: "+
			"{apiVersion: eventratelimit.admission.k8s.io/v1alpha1, kind: Configuration, limits: [{type: Server, qps: 1000, burst: 1000}]}}]}")
		restart(t, "EventRateLimit", usual, "--enable-admission-plugins=EventRateLimit", "--admission-control-config-file="+config)
		d.awaitWays(t, "forwarded", "direct")
	})
	t.Run("PolicyInAFile", func(t *testing.T) {
		if !d.runsAtLeast(t, "1.37") {
			t.Skip("skipped: this release reads no policy from files")
		}
		policy, dir := denyEvents("apiVersion: admissionregistration.k8s.io/v1, metadata: {name: NAME}, ", "namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: "+shop+"}}"), t.TempDir()
		must(t, os.WriteFile(dir+"/policy.yaml", []byte(strings.NewReplacer("NAME", "deny.static.k8s.io", "{apiVersion:", "# not JSON\n{apiVersion:").Replace(policy)), 0o600))
		restart(t, "policies from files", usual, "--admission-control-config-file="+d.file("static.yaml", "{apiVersion: apiserver.config.k8s.io/v1, kind: AdmissionConfiguration, plugins: "+
			"[{name: ValidatingAdmissionPolicy, configuration: {apiVersion: apiserver.config.k8s.io/v1, kind: ValidatingAdmissionPolicyConfiguration, staticManifestsDir: "+dir+"}}]}"))
		d.awaitWays(t, ".* denied request.*", "forwarded")
	})
	t.Run("Encryption", func(t *testing.T) {
		restart(t, "it encrypts them: give the gateway a copy", usual, "--encryption-provider-config="+d.file("true.yaml", strings.Replace(encryptsSecrets, "secrets", "events", 1)))
		d.awaitWays(t, "forwarded", "direct")
	})
	t.Run("UnifiedPortAndDefaultTTL", func(t *testing.T) {
		d.plane.restart(append(kubeFlags(t, d.store, "--unified"), usual)...)
		d.awaitWays(t, "direct", "direct")
		events := d.store.Client("events")
		last, err := events.Get(t.Context(), fmt.Sprint("/registry/events/", shop, "/event-", d.names.Load()))
		must(t, err)
		if lease, err := events.TimeToLive(t.Context(), clientv3.LeaseID(last.Kvs[0].Lease)); err != nil || lease.GrantedTTL != 61*60 {
			t.Error(lease, err)
		}
	})
	t.Run("AnotherStore", func(t *testing.T) {
		restart(t, "does not keep them in this store", usual, "--etcd-servers-overrides=/events#http://"+harness.Start(t, harness.Options{}).Endpoints("events")[0])
		d.awaitWays(t, "forwarded", "direct")
	})
}
