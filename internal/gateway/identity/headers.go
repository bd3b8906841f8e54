package identity

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/client-go/transport"
)

// ProxyHeaders are the beginnings of the names of the headers that an apiserver believes of a front proxy.
type ProxyHeaders []string

// Standard covers the headers that the gateway itself sends.
var Standard = ProxyHeaders{"X-Remote-User", "X-Remote-Uid", "X-Remote-Group", "X-Remote-Extra-"}

// Published returns the standard headers, and those in the data of the ConfigMap in which apiservers publish their flags.
func Published(data map[string]string) (ProxyHeaders, error) {
	all := slices.Clone(Standard)
	for _, flag := range []string{"username-headers", "uid-headers", "group-headers", "extra-headers-prefix"} {
		var names []string
		if text, ok := data["requestheader-"+flag]; ok {
			if err := json.Unmarshal([]byte(text), &names); err != nil {
				return nil, fmt.Errorf("requestheader-%s: %w", flag, err)
			}
		}
		all = append(all, names...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// Strip removes them from a request.
func (p ProxyHeaders) Strip(r *http.Request) {
	for name := range r.Header {
		if p.Cover(name) {
			delete(r.Header, name)
		}
	}
}

// Cover reports whether a header is one of them.
func (p ProxyHeaders) Cover(name string) bool {
	return slices.ContainsFunc(p, func(prefix string) bool {
		return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
	})
}

// Name makes a request speak for a user and nobody else. What it asks to impersonate is left for the apiserver to judge.
func (p ProxyHeaders) Name(r *http.Request, u user.Info) {
	p.Strip(r)
	r.Header.Del("Authorization")
	transport.SetAuthProxyHeaders(r, u.GetName(), u.GetUID(), u.GetGroups(), u.GetExtra())
}
