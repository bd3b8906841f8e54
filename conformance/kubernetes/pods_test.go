package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	admission "k8s.io/api/admission/v1"
	authentication "k8s.io/api/authentication/v1"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// The apiservers of TestPodsAndTheControlPlane.
	reservedAPIServer, sharedAPIServer = 0, 1

	serviceAddress = "10.0.0.1"
	agentUser      = "system:serviceaccount:kube-system:agent"
)

// TestPodsAndTheControlPlane takes the steps of docs/pods-and-control-plane.md. No kube-proxy runs, since that needs root.
func TestPodsAndTheControlPlane(t *testing.T) {
	needKubernetes(t)
	_, err := exec.LookPath("kubectl")
	if err != nil {
		t.Skip("skipped: kubectl is not on the PATH")
	}
	t.Parallel()
	store := harness.Start(t, harness.Options{})
	d := &directTest{gatewayTest: &gatewayTest{store: store}}
	// The aggregator needs a certificate before the cluster's authorities exist, so it has an authority of its own.
	aggregator := &controlPlane{t: t, dir: t.TempDir()}
	proxy := aggregator.issue("aggregator")
	d.flags = append(kubeFlags(t, store, "--private"), "--authorization-mode=Node,RBAC", "--max-requests-inflight=40", "--max-mutating-requests-inflight=20",
		"--proxy-client-cert-file="+proxy.CertFile, "--proxy-client-key-file="+proxy.KeyFile)
	d.plane = startAPIServers(t, d.flags...)
	d.admin = d.plane.issue("root", "system:masters")
	d.run(t, "-n kube-system create rolebinding keyspace-gateway --role extension-apiserver-authentication-reader --user keyspace-gateway")
	d.run(t, "-n kube-public create --validate=false -f ../../deploy/gateway-direct-rbac.yaml")
	d.run(t, "-n kube-system create serviceaccount agent")
	d.run(t, "create clusterrolebinding agent --clusterrole cluster-admin --serviceaccount kube-system:agent --group kubeadm:cluster-admins --user tool")
	createNamespace(t, d.plane.client(0, adminToken), shop)

	// The gateway's certificate takes the Service's address from the apiserver's.
	authority, _, err := trust.OpenAuthority(d.plane.dir)
	must(t, err)
	must(t, authority.Sign(d.plane.path("apiserver.crt"), d.plane.path("apiserver.key"), pkix.Name{CommonName: "apiserver"},
		[]string{"127.0.0.1", "kubernetes.default.svc", serviceAddress}, x509.ExtKeyUsageServerAuth))
	d.plane.keyspace("certs", "gateway", "--pki", d.plane.dir, "--out", d.plane.path("gateway"), "--host", "127.0.0.1")

	host, err := os.Hostname()
	must(t, err)
	d.plane.gatewayFlags = append(directFlags(store, "none", "none"), "--reserved-apiserver-hosts="+host)
	d.gateway = d.plane.startGateway(d.plane.apiservers[sharedAPIServer])

	t.Run("ServiceLeadsOnlyToTheGateways", d.serviceLeadsOnlyToTheGateways)
	t.Run("PodsTrustTheGateway", d.podsTrustTheGateway)
	t.Run("ExtensionsSeeThePod", d.extensionsSeeThePod)
	t.Run("ReservedSlots", d.reservedSlots)
	t.Run("ControlPlaneReturnsToItsAPIServer", d.controlPlaneReturnsToItsAPIServer)
	t.Run("ReservedAPIServerStopsNoDirectWrite", d.reservedAPIServerStopsNoDirectWrite)
}

// pod returns a client with a pod's settings. Its connections go to the gateway, as kube-proxy would send them.
func (d *directTest) pod(t *testing.T, host string) *kubernetes.Clientset {
	token, err := d.plane.client(0, adminToken).CoreV1().ServiceAccounts(metav1.NamespaceSystem).CreateToken(t.Context(), "agent", &authentication.TokenRequest{}, metav1.CreateOptions{})
	must(t, err)
	return kubernetes.NewForConfigOrDie(&rest.Config{
		Host: "https://" + host, BearerToken: token.Status.Token, TLSClientConfig: rest.TLSClientConfig{CAFile: d.admin.CAFile}, QPS: -1,
		Proxy: func(*http.Request) (*url.URL, error) { return nil, nil }, //nolint:nilnil // which means no proxy
		Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(d.gateway.url, "https://"))
		},
	})
}

func (d *directTest) serviceLeadsOnlyToTheGateways(t *testing.T) {
	addresses := func() string {
		return d.kubectl(d.plane.apiservers[0], d.admin, "-n default get endpointslices -l kubernetes.io/service-name=kubernetes -o jsonpath={..addresses[*]}")
	}
	if got := addresses(); got != "" {
		t.Errorf("the apiservers have named themselves: %s", got)
	}
	d.run(t, "-n default apply -f ../../deploy/kubernetes-endpoints.yaml")
	if got := addresses(); got != "10.0.0.20 10.0.0.20" {
		t.Errorf("the Service leads to %s", got)
	}
}

func (d *directTest) podsTrustTheGateway(t *testing.T) {
	for _, host := range []string{serviceAddress, "kubernetes", "kubernetes.default", "kubernetes.default.svc", "kubernetes.default.svc.cluster.local"} {
		review, err := d.pod(t, host).AuthenticationV1().SelfSubjectReviews().Create(t.Context(), &authentication.SelfSubjectReview{}, metav1.CreateOptions{})
		if err != nil || review.Status.UserInfo.Username != agentUser {
			t.Errorf("at %s the pod is %q: %v", host, review.Status.UserInfo.Username, err)
		}
	}
}

// extension is an aggregated API that names its caller, and a webhook that refuses each write with the writer's name.
func extension(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	var review admission.AdmissionReview
	if json.NewDecoder(r.Body).Decode(&review) != nil {
		fmt.Fprintf(w, `{"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": "toys.example.com/v1", "caller": %q}`, r.Header.Get("X-Remote-User"))
		return
	}
	review.Response = &admission.AdmissionResponse{UID: review.Request.UID, Result: &metav1.Status{Message: "not for " + review.Request.UserInfo.Username}}
	_ = json.NewEncoder(w).Encode(review) // the test sees a failure
}

func (d *directTest) extensionsSeeThePod(t *testing.T) {
	files := d.plane.issue("extension")
	pair, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
	must(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(extension))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	server.StartTLS()
	defer server.Close()
	authority, err := os.ReadFile(files.CAFile)
	must(t, err)
	objects := d.file("extension.yaml", fmt.Sprintf(`{apiVersion: v1, kind: Service, metadata: {name: toys}, spec: {type: ExternalName, externalName: localhost}}
---
{apiVersion: apiregistration.k8s.io/v1, kind: APIService, metadata: {name: v1.toys.example.com}, spec: {group: toys.example.com, version: v1,
groupPriorityMinimum: 100, versionPriority: 100, insecureSkipTLSVerify: true, service: {namespace: %s, name: toys, port: %d}}}
---
{apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingWebhookConfiguration, metadata: {name: toys},
webhooks: [{name: a.example.com, sideEffects: None, admissionReviewVersions: [v1], clientConfig: {url: %q, caBundle: %s},
rules: [{apiGroups: [''], apiVersions: [v1], resources: [secrets], operations: [CREATE]}]}]}`,
		shop, server.Listener.Addr().(*net.TCPAddr).Port, server.URL, base64.StdEncoding.EncodeToString(authority)))
	d.run(t, "create -f "+objects)
	defer d.run(t, "delete -f "+objects)

	pod := d.pod(t, serviceAddress)
	eventually(t, patience, "the aggregated API to name the pod", func() bool {
		answer, err := pod.RESTClient().Get().AbsPath("/apis/toys.example.com/v1/toys").DoRaw(t.Context())
		return err == nil && strings.Contains(string(answer), agentUser)
	})
	eventually(t, patience, "the webhook to refuse the pod", func() bool {
		_, err := pod.CoreV1().Secrets(shop).Create(t.Context(), &core.Secret{ObjectMeta: named("toy")}, metav1.CreateOptions{DryRun: []string{metav1.DryRunAll}})
		return err != nil && strings.Contains(err.Error(), "not for "+agentUser)
	})
}
