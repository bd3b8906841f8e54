// Package gatewaycerts makes the files that keyspace-gateway needs, and the flags with which kube-apiserver believes it.
// Its names are kubeadm's, so apiservers that kubeadm has set up need no change.
package gatewaycerts

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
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

// DefaultProxyAuthority is kubeadm's name for the authority of front proxies.
const DefaultProxyAuthority = "front-proxy-ca"

// Options says what to make.
type Options struct {
	PKI            string   // the directory of Kubernetes' authorities
	ProxyAuthority string   // the name there of that of front proxies, before .crt and .key
	Out            string   // the directory for the gateway's files
	Hosts          []string // by which nodes reach the gateway
	APIServer      string   // a URL
}

// A Result is what the operator must know, and what is left to do.
type Result struct {
	// Names are the host names and addresses by which callers may reach the gateway.
	Names []string
	// MadeAuthority says that there was no authority for front proxies, so the apiservers must be given the new one.
	MadeAuthority bool
	// Requests are for the certificates whose authorities' keys are kept elsewhere.
	Requests []Request
}

// A Request names three files: what is to be signed, the authority that must sign it, and where the certificate belongs.
type Request struct{ File, Authority, Certificate string }

// A certificate is one that the gateway needs.
type certificate struct {
	stem, authority, commonName string
	hosts                       []string
	usage                       x509.ExtKeyUsage
}

// Write replaces the gateway's files. In place of a certificate whose authority has no key here, it writes a request to sign.
func Write(o Options) (result Result, err error) {
	if len(o.Hosts) == 0 {
		return result, errors.New("name the hosts by which nodes reach the gateway, with --host")
	}
	clusterCA, err := os.ReadFile(filepath.Join(o.PKI, "ca.crt"))
	if err != nil {
		return result, fmt.Errorf("--pki must hold the authority that the nodes trust: %w", err)
	}
	if o.ProxyAuthority != DefaultProxyAuthority && o.lacks(o.ProxyAuthority+".crt") {
		return result, fmt.Errorf("--front-proxy-ca: %s has no %s.crt", o.PKI, o.ProxyAuthority)
	}
	result.Names, err = o.servingNames()
	if err != nil {
		return result, err
	}
	authorities := map[string]*trust.Authority{} // that have their keys here
	for _, name := range []string{"ca", o.ProxyAuthority} {
		if o.lacks(name+".key") && !o.lacks(name+".crt") {
			continue
		}
		authorities[name], result.MadeAuthority, err = trust.OpenNamedAuthority(o.PKI, name)
		if err != nil {
			return result, err
		}
	}
	err = os.MkdirAll(o.Out, 0o700)
	if err != nil {
		return result, err
	}
	in := func(name string) string { return filepath.Join(o.Out, name) }
	failures := []error{
		renameio.WriteFile(in("ca.crt"), clusterCA, 0o644),
		renameio.WriteFile(in("kubeconfig"), fmt.Appendf(nil, kubeconfig, o.APIServer), 0o644),
	}
	for _, c := range []certificate{
		{"tls", "ca", userName, result.Names, x509.ExtKeyUsageServerAuth},
		{"user", "ca", userName, nil, x509.ExtKeyUsageClientAuth},
		{"proxy", o.ProxyAuthority, proxyName, nil, x509.ExtKeyUsageClientAuth},
	} {
		subject, authority := pkix.Name{CommonName: c.commonName}, authorities[c.authority]
		if authority != nil {
			failures = append(failures, authority.Sign(in(c.stem+".crt"), in(c.stem+".key"), subject, c.hosts, c.usage))
			continue
		}
		request := Request{in(c.stem + ".csr"), filepath.Join(o.PKI, c.authority+".crt"), in(c.stem + ".crt")}
		result.Requests = append(result.Requests, request)
		failures = append(failures, trust.WriteRequest(request.File, in(c.stem+".key"), subject, c.hosts, c.usage))
	}
	return result, errors.Join(failures...)
}

func (o Options) lacks(name string) bool {
	_, err := os.Stat(filepath.Join(o.PKI, name))
	return errors.Is(err, fs.ErrNotExist)
}

// ExistingProxiesNote says how to keep the front proxies that apiservers already trust, which APIServerFlags would lock out.
const ExistingProxiesNote = `If an apiserver already has --requestheader-client-ca-file, do not replace it, or its front proxies are locked out.
Append the gateway's authority to that file, unless it is there. If --requestheader-allowed-names is set, add ` + proxyName + ` to it,
and otherwise leave it unset. Add the three headers to its lists.`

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
