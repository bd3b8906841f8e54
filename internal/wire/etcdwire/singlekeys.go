package etcdwire

import (
	"bytes"
	"slices"
)

// IsBarePrefix reports whether a key is the beginning of others rather than an object's name.
// The key of kube-apiserver's health check only looks like one.
func IsBarePrefix(key []byte) bool {
	rest, _ := cutRoot(key)
	return bytes.HasSuffix(key, []byte("/")) || bytes.Equal(key, root) || IsResourcePrefix(key) && string(rest) != "health"
}

// IsResourcePrefix reports whether a key is that of a Kubernetes resource, such as /registry/pods.
// kube-apiserver never stores such a key, but gets it to learn the revision that its cache must reach.
func IsResourcePrefix(key []byte) bool {
	rest, ok := cutRoot(key)
	return ok && resourceEnd(rest) == len(rest)
}

// resourceEnd returns where the resource's name ends, in what follows the etcd prefix.
func resourceEnd(rest []byte) (end int) {
	for { // an aggregated apiserver names its group twice, since its own etcd prefix has that too
		length := bytes.IndexByte(rest[end:], '/')
		if length < 0 {
			return len(rest)
		}
		if !isGroup(rest[end : end+length]) {
			return end + length
		}
		end += length + 1
	}
}

// FindResourcePrefix returns the first stored key that IsResourcePrefix, or nil. It calls first once for each resource.
// That must return the first key of a range, or nil.
func FindResourcePrefix(first func(start, end []byte) []byte) []byte {
	start, end := append(slices.Clip(root), '/'), append(slices.Clip(root), '/'+1)
	for {
		key := first(start, end)
		if key == nil || IsResourcePrefix(key) {
			return key
		}
		rest, _ := cutRoot(key)
		slash := len(key) - len(rest) + resourceEnd(rest)
		start = append(slices.Clone(key[:slash]), '/'+1)
	}
}

// cutRoot returns what follows the etcd prefix in one of Kubernetes' keys.
func cutRoot(key []byte) (rest []byte, ok bool) {
	if len(key) <= len(root) || key[len(root)] != '/' || !bytes.HasPrefix(key, root) {
		return nil, false
	}
	return key[len(root)+1:], true
}

// IsGetOfAnObject reports whether a Range shows one key as it is now, and cannot be the get of a bare prefix.
// An apiserver may have another etcd prefix than the cluster, so that its keys tell nothing. But unlike other clients it gives each get a limit.
func (o *Op) IsGetOfAnObject() bool {
	_, isKubernetes := cutRoot(o.Key)
	return len(o.End) == 0 && o.Revision <= 0 && (isKubernetes || o.Limit == 0) && !IsBarePrefix(o.Key)
}

// NamesSingleKeys reports whether a read shows nothing but some keys as they are now, none of which is a bare prefix.
func (r *Request) NamesSingleKeys() bool {
	spans := r.Spans()
	return len(spans) > 0 && !slices.ContainsFunc(spans, func(s Span) bool { return len(s.End) > 0 || s.Revision > 0 || IsBarePrefix(s.Key) })
}
