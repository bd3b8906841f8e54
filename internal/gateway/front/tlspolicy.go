package front

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	cliflag "k8s.io/component-base/cli/flag"
)

// A TLSPolicy is what callers' handshakes must agree to. The zero value takes TLS 1.3, and TLS 1.2 with defaultCipherSuites.
type TLSPolicy struct {
	minVersion   uint16
	cipherSuites []uint16
}

// defaultCipherSuites have forward secrecy and authenticated encryption. Go's own default also takes CBC with SHA-1.
var defaultCipherSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
	tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}

// ParseTLSPolicy takes the values of kube-apiserver's --tls-min-version and --tls-cipher-suites. Either may be empty.
func ParseTLSPolicy(minVersion string, cipherSuites []string) (TLSPolicy, error) {
	version, err := cliflag.TLSVersion(minVersion)
	if err != nil || version < tls.VersionTLS12 {
		return TLSPolicy{}, fmt.Errorf("--tls-min-version takes VersionTLS12 or VersionTLS13, and not %q", minVersion)
	}
	suites, err := cliflag.TLSCipherSuites(cipherSuites)
	if err != nil {
		return TLSPolicy{}, fmt.Errorf("--tls-cipher-suites: %w", err)
	}
	suitsHTTP2 := func(suite uint16) bool { return slices.Contains(defaultCipherSuites, suite) }
	if version == tls.VersionTLS12 && len(suites) > 0 && !slices.ContainsFunc(suites, suitsHTTP2) {
		return TLSPolicy{}, errors.New("--tls-cipher-suites has none that HTTP/2 can use with TLS 1.2: add one with ECDHE and GCM, or give --tls-min-version=VersionTLS13")
	}
	return TLSPolicy{version, suites}, nil
}

func (p TLSPolicy) apply(config *tls.Config) {
	config.MinVersion, config.CipherSuites = max(p.minVersion, tls.VersionTLS12), p.cipherSuites
	if len(p.cipherSuites) == 0 {
		config.CipherSuites = defaultCipherSuites
	}
}
