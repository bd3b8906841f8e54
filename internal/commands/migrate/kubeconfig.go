package migrate

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A kubeconfig has the fields of that file which name a server and static credentials.
// client-go would read it too, but would add Kubernetes' packages to the store's program.
type kubeconfig struct {
	Current  string `yaml:"current-context"`
	Contexts []struct {
		Name    string
		Context struct{ Cluster, User string }
	}
	Clusters []struct {
		Name    string
		Cluster kubeCluster
	}
	Users []struct {
		Name string
		User kubeUser
	}
}

type kubeCluster struct {
	Server        string
	ServerName    string `yaml:"tls-server-name"`
	Insecure      bool   `yaml:"insecure-skip-tls-verify"`
	AuthorityFile string `yaml:"certificate-authority"`
	AuthorityData string `yaml:"certificate-authority-data"`
	Proxy         string `yaml:"proxy-url"`
}

type kubeUser struct {
	CertificateFile string `yaml:"client-certificate"`
	CertificateData string `yaml:"client-certificate-data"`
	KeyFile         string `yaml:"client-key"`
	KeyData         string `yaml:"client-key-data"`
	Token           string
	TokenFile       string `yaml:"tokenFile"`
	Exec            any
	AuthProvider    any `yaml:"auth-provider"`
}

// current returns the cluster and the user of the current context.
func (k *kubeconfig) current() (cluster kubeCluster, user kubeUser) {
	var names struct{ Cluster, User string }
	for _, c := range k.Contexts {
		if c.Name == k.Current {
			names = c.Context
		}
	}
	for _, c := range k.Clusters {
		if c.Name == names.Cluster {
			cluster = c.Cluster
		}
	}
	for _, u := range k.Users {
		if u.Name == names.User {
			user = u.User
		}
	}
	return cluster, user
}

// readKubeconfig returns the apiserver of a kubeconfig's current context.
func readKubeconfig(path string) (*apiserver, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var config kubeconfig
	if yaml.Unmarshal(text, &config) != nil { // its error could quote a credential
		return nil, errors.New("it is not a kubeconfig")
	}
	cluster, user := config.current()
	switch {
	case cluster.Server == "":
		return nil, errors.New("its current-context names no server")
	case user.Exec != nil || user.AuthProvider != nil || cluster.Proxy != "":
		return nil, errors.New("this command uses no credential plugin or proxy-url: give it a kubeconfig with a client certificate or a token, and set HTTPS_PROXY if you need one")
	}

	var failures []error
	// load returns a field that is given in base64, or else in a file beside the kubeconfig.
	load := func(encoded, file string) []byte {
		content, err := base64.StdEncoding.DecodeString(encoded)
		if encoded == "" && file != "" {
			if !filepath.IsAbs(file) {
				file = filepath.Join(filepath.Dir(path), file)
			}
			content, err = os.ReadFile(file)
		}
		failures = append(failures, err)
		return content
	}
	secure := &tls.Config{ServerName: cluster.ServerName, InsecureSkipVerify: cluster.Insecure}
	authority := load(cluster.AuthorityData, cluster.AuthorityFile)
	if len(authority) > 0 {
		secure.RootCAs = x509.NewCertPool()
		secure.RootCAs.AppendCertsFromPEM(authority) // with none, no server is trusted
	}
	certificate, key := load(user.CertificateData, user.CertificateFile), load(user.KeyData, user.KeyFile)
	if len(certificate) > 0 {
		pair, err := tls.X509KeyPair(certificate, key)
		secure.Certificates, failures = []tls.Certificate{pair}, append(failures, err)
	}
	if user.TokenFile != "" {
		user.Token = strings.TrimSpace(string(load("", user.TokenFile)))
	}
	if user.Token != "" && !strings.HasPrefix(cluster.Server, "https://") {
		return nil, errors.New("its token would be sent without TLS: name the server by an https:// URL")
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: secure, ForceAttemptHTTP2: true}
	err = errors.Join(failures...)
	if err != nil {
		return nil, fmt.Errorf("its credentials: %w", err)
	}
	return &apiserver{url: strings.TrimSuffix(cluster.Server, "/"), token: user.Token, transport: transport}, nil
}
