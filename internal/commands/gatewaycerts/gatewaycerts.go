// Package gatewaycerts makes the files that keyspace-gateway needs, and the flags with which kube-apiserver believes it.
// Its names are kubeadm's, so apiservers that kubeadm has set up need no change.
package gatewaycerts

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"example.com/keyspace.git/internal/wire/trust"
)

const (
	proxyName = "front-proxy-client"
	userName  = "keyspace-gateway"

	// Every apiserver has this name in its certificate, for the pods, and may lack the address at which the gateway finds it.
	kubeconfig = `apiVersion: v1
kind: Config
current-context: gateway
contexts: [{name: gateway, context: {cluster: gateway, user: gateway}}]
clusters: [{name: gateway, cluster: {server: %q, certificate-authority: ca.crt, tls-server-name: kubernetes.default.svc}}]
users: [{name: gateway, user: {client-certificate: user.crt, client-key: user.key}}]
`
)

// Options says what to make.
type Options struct {
	PKI       string   // the directory of Kubernetes' authorities
	Out       string   // the directory for the gateway's files
	Hosts     []string // by which nodes reach the gateway
	APIServer string   // a URL
}

// Write replaces the gateway's files. It reports whether it had to make an authority for front proxies.
func Write(o Options) (madeAuthority bool, err error) {
	if len(o.Hosts) == 0 {
		return false, errors.New("name the hosts by which nodes reach the gateway, with --host")
	}
	clusterCA, err := os.ReadFile(filepath.Join(o.PKI, "ca.crt"))
	if err != nil {
		return false, fmt.Errorf("--pki must hold the authority that the nodes trust: %w", err)
	}
	cluster, _, err := trust.OpenAuthority(o.PKI)
	if err != nil {
		return false, err
	}
	proxies, madeAuthority, err := trust.OpenNamedAuthority(o.PKI, "front-proxy-ca")
	if err != nil {
		return false, err
	}
	if err := os.MkdirAll(o.Out, 0o700); err != nil {
		return madeAuthority, err
	}
	in := func(name string) string { return filepath.Join(o.Out, name) }
	return madeAuthority, errors.Join(
		cluster.Sign(in("tls.crt"), in("tls.key"), pkix.Name{CommonName: userName}, o.Hosts, x509.ExtKeyUsageServerAuth),
		cluster.Sign(in("user.crt"), in("user.key"), pkix.Name{CommonName: userName}, nil, x509.ExtKeyUsageClientAuth),
		proxies.Sign(in("proxy.crt"), in("proxy.key"), pkix.Name{CommonName: proxyName}, nil, x509.ExtKeyUsageClientAuth),
		renameio.WriteFile(in("ca.crt"), clusterCA, 0o644),
		renameio.WriteFile(in("kubeconfig"), fmt.Appendf(nil, kubeconfig, o.APIServer), 0o644),
	)
}

// APIServerFlags returns kube-apiserver's flags, given the file that has the front proxies' authority.
func APIServerFlags(caFile string) []string {
	return []string{
		"--requestheader-client-ca-file=" + caFile,
		"--requestheader-allowed-names=" + proxyName,
		"--requestheader-username-headers=X-Remote-User",
		"--requestheader-group-headers=X-Remote-Group",
		"--requestheader-extra-headers-prefix=X-Remote-Extra-",
	}
}
