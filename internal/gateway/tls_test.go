package gateway

import (
	"crypto/tls"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/gateway/front"
)

func TestHandshakesKeepToTheTLSPolicy(t *testing.T) {
	const cbc, gcm128, gcm256 = tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384
	for name, c := range map[string]struct {
		policy front.TLSPolicy
		takes  map[uint16]bool // of TLS 1.2's ciphers
	}{
		"the default": {takes: map[uint16]bool{gcm128: true, gcm256: true}},
		"no flags":    {must(front.ParseTLSPolicy("", nil)), map[uint16]bool{gcm128: true, gcm256: true}},
		"TLS 1.3":     {policy: must(front.ParseTLSPolicy("VersionTLS13", nil))},
		"one cipher":  {must(front.ParseTLSPolicy("VersionTLS12", []string{tls.CipherSuiteName(gcm256)})), map[uint16]bool{gcm256: true}},
	} {
		r := newRig(t)
		r.options.TLS = c.policy
		r.start(r.apiserver(nil))
		r.node().call("GET", "/api", "").want(t, 200)
		for _, suite := range []uint16{cbc, gcm128, gcm256} {
			old := r.node()
			old.ForceAttemptHTTP2, old.TLSClientConfig.MaxVersion, old.TLSClientConfig.CipherSuites = false, tls.VersionTLS12, []uint16{suite}
			if got := old.call("GET", "/api", ""); (got.status == 200) != c.takes[suite] {
				t.Errorf("with %s, %s got %d %s", name, tls.CipherSuiteName(suite), got.status, got.body)
			}
		}
	}
}

func TestAnUnusableTLSPolicyIsRefused(t *testing.T) {
	for _, c := range []struct{ version, suites, words string }{
		{"1.3", "", "VersionTLS13"},
		{"VersionTLS11", "", "VersionTLS12"},
		{"", "AES128-SHA", "AES128-SHA"},
		{"", "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA", "HTTP/2"},
	} {
		if _, err := front.ParseTLSPolicy(c.version, strings.Fields(c.suites)); err == nil || !strings.Contains(err.Error(), c.words) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
