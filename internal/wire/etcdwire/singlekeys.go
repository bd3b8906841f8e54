package etcdwire

import (
	"bytes"
	"slices"
)

// IsBarePrefix reports whether a key is the beginning of others rather than an object's name: it ends in a slash, or
// it is a Kubernetes resource's prefix without that. kube-apiserver gets such a key to learn the revision that its cache must reach.
func IsBarePrefix(key []byte) bool {
	if bytes.HasSuffix(key, []byte("/")) {
		return true
	}
	rest, ok := cutRoot(key)
	if !ok {
		return bytes.Equal(key, root)
	}
	first, rest, more := bytes.Cut(rest, []byte("/"))
	for more && isGroup(first) { // an aggregated apiserver names its group in its own etcd prefix too
		first, rest, more = bytes.Cut(rest, []byte("/"))
	}
	return !more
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
