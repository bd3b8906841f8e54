package apicall

import (
	"bytes"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/json"
)

// decode reads an object in protobuf or JSON, and reports whether it could.
func decode(body []byte, object interface{ Unmarshal([]byte) error }) bool {
	if rest, protobuf := bytes.CutPrefix(body, []byte("k8s\x00")); protobuf {
		var envelope runtime.Unknown
		return envelope.Unmarshal(rest) == nil && object.Unmarshal(envelope.Raw) == nil
	}
	return json.Unmarshal(body, object) == nil
}
