package etcdwire

import "bytes"

// Tenant returns the prefix of key that says whose it is: for Kubernetes, the
// key through its namespace, or through its resource if it has no namespace.
// The prefix ends with a slash, or is empty.
func Tenant(key []byte) []byte {
	end := 0
	for slash, slashes := 0, 4; slash < slashes; slash++ {
		n := bytes.IndexByte(key[end:], '/')
		if n < 0 {
			break
		}
		// An API group, or "services", comes before the resource and adds a segment.
		if segment := key[end : end+n]; slash == 2 && (bytes.IndexByte(segment, '.') >= 0 || string(segment) == "services") {
			slashes++
		}
		end += n + 1
	}
	return key[:end]
}
