package identity

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"strings"
	"time"

	"k8s.io/apiserver/pkg/authentication/user"
)

// nodesFlow is that of all nodes together.
const nodesFlow = 1

// Flow returns whose turn a wide read takes. All nodes share one, as do all strangers, and all tokens of one subject, such as a service account's on every node.
func (c Caller) Flow() uint64 {
	switch {
	case c.Node:
		return nodesFlow
	case !c.Known || c.User != nil:
		return c.Account()
	}
	if subject := ClaimsOf(c.Authorization).Subject; subject != "" {
		return maphash.String(seed, subject) | userBit
	}
	return c.ID
}

// FlowName names the caller's flow for an operator. A token that states no subject gets a name from its hash, which is the same at every gateway.
func (c Caller) FlowName() string {
	switch {
	case c.Node:
		return user.NodesGroup
	case !c.Known:
		return "strangers"
	case c.User != nil:
		return c.User.GetName()
	}
	subject := ClaimsOf(c.Authorization).Subject
	if subject != "" {
		return subject
	}
	hash := sha256.Sum256([]byte(tokenOf(c.Authorization)))
	return fmt.Sprintf("token-%x", hash[:4])
}

// Claims are what a token says of itself.
type Claims struct {
	Subject string
	Expiry  time.Time // or zero
	Pod     string    // to which it is bound, or ""
}

// ClaimsOf reads an Authorization header with a JWT, and checks nothing: believe it only if an apiserver has taken the token. Another token has no claims.
func ClaimsOf(authorization string) (claims Claims) {
	_, rest, _ := strings.Cut(tokenOf(authorization), ".")
	encoded, _, _ := strings.Cut(rest, ".")
	var stated struct {
		Sub        string
		Exp        *float64
		Kubernetes struct{ Pod struct{ Name string } } `json:"kubernetes.io"` // as in Kubernetes' "Managing Service Accounts"
	}
	payload, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(payload, &stated) != nil {
		return Claims{}
	}
	if stated.Exp != nil {
		claims.Expiry = time.Unix(int64(*stated.Exp), 0)
	}
	claims.Subject, claims.Pod = stated.Sub, stated.Kubernetes.Pod.Name
	return claims
}
