package etcdwire

import (
	"bytes"
	"strings"
)

// root is the etcd prefix less its last slash. A process serves one cluster, so it has one.
var root = []byte("/registry")

// SetEtcdPrefix tells Tenant and Namespace where Kubernetes' keys begin. A process calls it before it serves.
func SetEtcdPrefix(prefix string) { root = []byte(strings.TrimSuffix(prefix, "/")) }

// Tenant returns the prefix of key that says whose it is: for Kubernetes, the
// key through its namespace, or through its resource if it has no namespace.
// The prefix ends with a slash, or is empty.
func Tenant(key []byte) []byte {
	tenant, _ := splitTenant(key)
	return tenant
}

// Namespace returns the Kubernetes namespace in key, or nil if it has none.
func Namespace(key []byte) []byte {
	_, namespace := splitTenant(key)
	return namespace
}

// isGroup reports whether a key's first segment is an API group, or "services", which comes before the resource.
func isGroup(segment []byte) bool {
	return bytes.IndexByte(segment, '.') >= 0 || string(segment) == "services"
}

func splitTenant(key []byte) (tenant, namespace []byte) {
	end, slash := 0, 0
	if len(key) > len(root) && key[len(root)] == '/' && bytes.HasPrefix(key, root) {
		end, slash = len(root)+1, 2 // however many segments it has, it counts as /registry/ does
	}
	var segment []byte
	for slashes := 4; slash < slashes; slash++ {
		n := bytes.IndexByte(key[end:], '/')
		if n < 0 {
			return key[:end], nil
		}
		if segment = key[end : end+n]; slash == 2 && isGroup(segment) {
			slashes++
		}
		end += n + 1
	}
	return key[:end], segment
}
