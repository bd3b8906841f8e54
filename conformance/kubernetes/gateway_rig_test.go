package kubernetes

import (
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/trust"
)

var (
	throughGateways = flag.Bool("gateway", false, "reach each apiserver through a keyspace-gateway")
	directGateways  = flag.Bool("direct", false, "the same, with --direct wherever the store is Keyspace")
)

func (p *controlPlane) path(name string) string { return filepath.Join(p.dir, name) }

// makeCertificates takes the steps of docs/gateway.md, and returns the apiservers' flags.
func (p *controlPlane) makeCertificates() []string {
	serving := p.issue("apiserver")
	flags := []string{"--client-ca-file=" + serving.CAFile, "--tls-cert-file=" + serving.CertFile, "--tls-private-key-file=" + serving.KeyFile}
	p.keyspace("certs", "gateway", "--pki", p.dir, "--out", p.path("gateway"), "--host", "127.0.0.1")
	for flag := range strings.FieldsSeq(p.keyspace("kube-flags", "--config", p.write("cluster.yaml", []byte("{}")), "--gateway-ca", p.path("front-proxy-ca.crt"))) {
		if strings.HasPrefix(flag, "--requestheader-") && strings.Contains(flag, "=") { // a note names some too
			flags = append(flags, flag)
		}
	}
	return flags
}

func (p *controlPlane) keyspace(args ...string) string {
	out, err := exec.Command(harness.Binary(p.t, false), args...).CombinedOutput()
	if err != nil {
		p.t.Fatalf("keyspace %s: %v\n%s", args[0], err, out)
	}
	return string(out)
}

// issue has the cluster's authority sign a certificate, which is good for a client and for a server.
func (p *controlPlane) issue(name string, groups ...string) rest.TLSClientConfig {
	authority, _, err := trust.OpenAuthority(p.dir)
	must(p.t, err)
	files := rest.TLSClientConfig{CAFile: p.path("ca.crt"), CertFile: p.path(name + ".crt"), KeyFile: p.path(name + ".key")}
	must(p.t, authority.Sign(files.CertFile, files.KeyFile, pkix.Name{CommonName: name, Organization: groups},
		[]string{"127.0.0.1", "kubernetes.default.svc"}, x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth))
	return files
}

// goThroughGateways gives each apiserver a gateway of its own, so that a test can still choose between them.
func (p *controlPlane) goThroughGateways() {
	for i, url := range p.apiservers {
		p.apiservers[i] = p.startGateway(url).url
	}
}

type gateway struct {
	*os.Process
	url, metricsURL, logFile string
	args                     []string
}

func (g gateway) log(t *testing.T) string {
	text, err := os.ReadFile(g.logFile)
	must(t, err)
	return string(text)
}

func (g gateway) awaitLog(t *testing.T, pattern string) {
	t.Helper()
	wanted := regexp.MustCompile(pattern)
	eventually(t, patience, "the gateway to log "+pattern, func() bool { return wanted.MatchString(g.log(t)) })
}

// startGateway runs the command of the static pod, and waits for its probes to pass.
func (p *controlPlane) startGateway(apiservers ...string) gateway {
	port, metricsPort := freePort(p.t), freePort(p.t)
	manifest, err := os.ReadFile("../../deploy/gateway-pod.yaml")
	must(p.t, err)
	var pod core.Pod
	must(p.t, yaml.UnmarshalStrict([]byte(strings.NewReplacer(
		"listen=:", "listen=127.0.0.1:", "6444", port, "6445", metricsPort, "/etc/keyspace-gateway", p.path("gateway"),
	).Replace(string(manifest))), &pod))
	container := pod.Spec.Containers[0]
	for i, arg := range container.Command {
		if strings.HasPrefix(arg, "--apiservers=") {
			container.Command[i] = "--apiservers=" + strings.Join(apiservers, ",")
		}
	}
	log := p.path("gateway-" + port + ".log")
	args := slices.Concat(container.Command[1:], p.gatewayFlags)
	process := startProcess(p.t, log, cmp.Or(p.gatewayProgram, harness.GatewayBinary(p.t)), args...)
	for _, probe := range []*core.HTTPGetAction{container.LivenessProbe.HTTPGet, container.ReadinessProbe.HTTPGet} {
		eventually(p.t, patience, "a gateway's "+probe.Path, func() bool {
			return page(fmt.Sprintf("http://%s:%d%s", probe.Host, probe.Port.IntVal, probe.Path)) == "ok\n"
		})
	}
	return gateway{process, "https://127.0.0.1:" + port, "http://127.0.0.1:" + metricsPort + "/metrics", log, args}
}

// page returns what a URL serves, or "".
func page(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}
