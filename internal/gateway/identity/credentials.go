// Package identity finds out who calls the gateway, and tells the apiservers.
//
// Its invariant is that an apiserver takes a caller for the same user as it would without the gateway. A certificate ends
// at the gateway, so its user travels in front-proxy headers, on a connection with the gateway's own certificate. Every header that
// an apiserver would believe on that connection is first taken from the request. Any other caller travels on a connection
// with no certificate, where the apiserver believes no such header, and cannot take the caller for the gateway.
package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"slices"

	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/client-go/util/cert"
)

// Files names where the gateway's credentials are.
type Files struct {
	Kubeconfig          string
	Cert, Key           string
	ClientCA            string
	ProxyCert, ProxyKey string
}

// Credentials are one consistent reading of the Files. They never change.
type Credentials struct {
	Serving   tls.Certificate // shown to callers
	ClientCAs *x509.CertPool  // vouch for callers
	Proxy     tls.Certificate // shown to apiservers with the headers that name a caller
	Own       *rest.Config    // for the gateway's own questions
	Anonymous *tls.Config     // checks an apiserver, and shows it nothing

	contents [][]byte
}

// Read reads the files.
func (f Files) Read() (c *Credentials, err error) {
	c = &Credentials{}
	for _, name := range []string{f.Cert, f.Key, f.ProxyCert, f.ProxyKey, f.ClientCA, f.Kubeconfig} {
		content, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		c.contents = append(c.contents, content)
	}
	if c.Serving, err = tls.X509KeyPair(c.contents[0], c.contents[1]); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", f.Cert, f.Key, err)
	}
	if c.Proxy, err = tls.X509KeyPair(c.contents[2], c.contents[3]); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", f.ProxyCert, f.ProxyKey, err)
	}
	if c.ClientCAs, err = cert.NewPoolFromBytes(c.contents[4]); err != nil {
		return nil, fmt.Errorf("%s: %w", f.ClientCA, err)
	}
	if err := c.readKubeconfig(f.Kubeconfig); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Kubeconfig, err)
	}
	return c, nil
}

func (c *Credentials) readKubeconfig(name string) error {
	file, err := (&clientcmd.ClientConfigLoadingRules{ExplicitPath: name}).Load()
	if err != nil {
		return err
	}
	if c.Own, err = clientcmd.NewDefaultClientConfig(*file, nil).ClientConfig(); err != nil {
		return err
	}
	if err := rest.LoadTLSFiles(c.Own); err != nil {
		return err
	}
	c.Own.Proxy = http.ProxyURL(nil) // callers' requests go straight to the apiservers too
	c.contents = append(c.contents, c.Own.CAData, c.Own.CertData, c.Own.KeyData)
	if c.Anonymous, err = rest.TLSConfigFor(rest.AnonymousClientConfig(c.Own)); c.Anonymous == nil {
		c.Anonymous = &tls.Config{} // the kubeconfig leaves it to the system's authorities
	}
	return err
}

// Equal reports whether both were read from the same contents.
func (c *Credentials) Equal(other *Credentials) bool {
	return other != nil && slices.EqualFunc(c.contents, other.contents, bytes.Equal)
}
