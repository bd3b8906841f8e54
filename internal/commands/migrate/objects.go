package migrate

import (
	"bytes"
	"encoding/json"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
)

// objectMarks begin most of what kube-apiserver stores: protobuf, a compressed frame, ciphertext, CBOR and JSON.
var objectMarks = []string{"k8s\x00", "\x00k8s", "k8s:enc:", "\xd9\xd9\xf7", `{"apiVersion":`, `{"kind":`}

// isObject reports whether a key is one that kube-apiserver has stored.
func isObject(cluster *topology.Cluster, kv *keyValue) bool {
	if !bytes.HasPrefix(kv.Key, []byte(cluster.EtcdPrefix)) {
		return false
	}
	if slices.ContainsFunc(objectMarks, func(mark string) bool { return bytes.HasPrefix(kv.Value, []byte(mark)) }) {
		return true
	}
	// A custom resource's fields are stored in the order of their names, so others may come before apiVersion.
	var custom struct{ APIVersion, Kind string }
	return json.Unmarshal(kv.Value, &custom) == nil && custom.APIVersion != "" && custom.Kind != ""
}
