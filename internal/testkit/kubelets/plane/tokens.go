package plane

import (
	"crypto/rand"
	"fmt"
	"os"

	"k8s.io/client-go/rest"
)

// issueTokens gives nodes tokens in place of certificates.
func (k *Kit) issueTokens(nodes []string) error {
	if len(nodes) == 0 {
		return nil
	}
	var file []byte
	k.tokens = map[string]string{}
	for _, node := range nodes {
		k.tokens[node] = rand.Text()
		file = fmt.Appendf(file, "%s,system:node:%s,,system:nodes\n", k.tokens[node], node)
	}
	k.APIServerFlags = append(k.APIServerFlags, "--token-auth-file="+k.path("tokens.csv"))
	return os.WriteFile(k.path("tokens.csv"), file, 0o600)
}

// NodeCredentials returns a kubelet's token, if it has one, and otherwise issues its certificate.
func (k *Kit) NodeCredentials(node string) (files rest.TLSClientConfig, token string, err error) {
	files, token = rest.TLSClientConfig{CAFile: k.authority.file, ServerName: loopback}, k.tokens[node]
	if token == "" {
		files.CertData, files.KeyData, err = k.authority.issue(holder{name: "system:node:" + node, groups: []string{"system:nodes"}})
	}
	return files, token, err
}
