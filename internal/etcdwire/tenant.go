package etcdwire

import "bytes"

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

func splitTenant(key []byte) (tenant, namespace []byte) {
	end := 0
	var segment []byte
	for slash, slashes := 0, 4; slash < slashes; slash++ {
		n := bytes.IndexByte(key[end:], '/')
		if n < 0 {
			return key[:end], nil
		}
		// An API group, or "services", comes before the resource and adds a segment.
		if segment = key[end : end+n]; slash == 2 && (bytes.IndexByte(segment, '.') >= 0 || string(segment) == "services") {
			slashes++
		}
		end += n + 1
	}
	return key[:end], segment
}
