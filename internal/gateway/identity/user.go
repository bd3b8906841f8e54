package identity

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	x509request "k8s.io/apiserver/pkg/authentication/request/x509"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/wire/trust"
)

// A User is whom a caller's certificate names.
type User struct {
	user.Info
	Node   bool
	Until  time.Time  // when the certificate ends, or one that vouches for it
	Fields []h2.Field // that name the user to an apiserver

	id uint64
}

// UserOf checks the certificates that a caller has shown. If there are none, it finds neither a user nor a fault.
func (c *Credentials) UserOf(chain []*x509.Certificate) (*User, error) {
	if len(chain) == 0 {
		return nil, nil
	}
	until, err := trust.Verify(chain, c.ClientCAs, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return nil, err
	}
	named, ok, err := x509request.CommonNameUserConversion(chain)
	if !ok {
		return nil, cmp.Or(err, errors.New("the certificate has no common name"))
	}
	for _, name := range append([]string{named.User.GetName(), named.User.GetUID()}, named.User.GetGroups()...) {
		// HTTP drops the spaces around a value, which would turn the group "system:masters " into another.
		if name != strings.TrimSpace(name) || !httpguts.ValidHeaderFieldValue(name) {
			return nil, fmt.Errorf("a header cannot carry the name %q", name)
		}
	}
	naming := &http.Request{Header: http.Header{}}
	Standard.Name(naming, named.User)
	return &User{
		Info: named.User, Fields: h2.FieldsOf(naming.Header), Node: slices.Contains(named.User.GetGroups(), user.NodesGroup), Until: until,
		id: maphash.String(seed, named.User.GetName()) | userBit,
	}, nil
}
