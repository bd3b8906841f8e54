package newest

import (
	"bufio"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// issue makes a certificate with an ML-DSA key. With no authority, it makes one.
func issue(subject pkix.Name, authority *tls.Certificate) *tls.Certificate {
	key := must(mldsa.GenerateKey(mldsa.MLDSA65()))
	template := &x509.Certificate{
		Subject: subject, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(10, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, DNSNames: []string{"kubernetes.default.svc"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	if authority == nil {
		template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der := must(x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
}

// From Kubernetes 1.38 on, kubeadm's authorities and kubelets' certificates may have ML-DSA keys. A gateway that was built with Go 1.26 fails this test.
func TestANodeWithAnMLDSAKeyIsKnown(t *testing.T) {
	t.Parallel()
	pki, files := t.TempDir(), t.TempDir()
	authority := issue(pkix.Name{CommonName: "kubernetes"}, nil)
	for name, block := range map[string]*pem.Block{
		"ca.crt": {Type: "CERTIFICATE", Bytes: authority.Leaf.Raw},
		"ca.key": {Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(authority.PrivateKey))},
	} {
		must(0, os.WriteFile(filepath.Join(pki, name), pem.EncodeToMemory(block), 0o600))
	}
	out, err := exec.Command(harness.Binary(t, false), "certs", "gateway", "--pki", pki, "--out", files, "--host", "127.0.0.1").CombinedOutput()
	if err != nil {
		t.Fatalf("keyspace certs gateway: %v\n%s", err, out)
	}

	// This apiserver answers every request with the user that the front proxy names.
	apiserver := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"status": {"userInfo": {"username": %q, "groups": [%q]}}}`, r.Header.Get("X-Remote-User"), r.Header.Get("X-Remote-Group"))
	}))
	apiserver.EnableHTTP2, apiserver.TLS = true, &tls.Config{Certificates: []tls.Certificate{*issue(pkix.Name{CommonName: "kube-apiserver"}, authority)}}
	apiserver.StartTLS()
	t.Cleanup(apiserver.Close)
	address := startGateway(t, files, apiserver.URL)

	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	node := issue(pkix.Name{CommonName: "system:node:a", Organization: []string{"system:nodes"}}, authority)
	client := http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{*node}}}}
	defer client.CloseIdleConnections()
	response, err := client.Get("https://" + address + "/version")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer := must(io.ReadAll(response.Body))
	if !strings.Contains(string(answer), `"system:node:a"`) {
		t.Errorf("the node got %s: %s", response.Status, answer)
	}
}

// startGateway returns its address once it has found the apiserver ready.
func startGateway(t *testing.T, files, apiserver string) (address string) {
	gateway := exec.Command(harness.GatewayBinary(t), "--listen=127.0.0.1:0", "--apiservers="+apiserver, "--shutdown-delay-duration=0s",
		"--kubeconfig=kubeconfig", "--tls-cert-file=tls.crt", "--tls-private-key-file=tls.key", "--client-ca-file=ca.crt",
		"--proxy-client-cert-file=proxy.crt", "--proxy-client-key-file=proxy.key")
	gateway.Dir = files
	log := bufio.NewScanner(must(gateway.StderrPipe()))
	must(0, gateway.Start())
	stop := func() { _ = gateway.Process.Signal(syscall.SIGTERM) } // it may have ended
	t.Cleanup(func() {
		stop()
		_ = gateway.Wait()
	})
	defer time.AfterFunc(time.Minute, stop).Stop()
	serving, ready := regexp.MustCompile(`msg=serving address=(\S+)`), false
	for (address == "" || !ready) && log.Scan() {
		t.Log(log.Text())
		ready = ready || strings.Contains(log.Text(), "the apiserver is ready")
		found := serving.FindStringSubmatch(log.Text())
		if found != nil {
			address = found[1]
		}
	}
	if address == "" || !ready {
		t.Fatal("the gateway has not found the apiserver ready")
	}
	return address
}
