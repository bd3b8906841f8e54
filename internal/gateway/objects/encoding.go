package objects

import (
	"bytes"
	"encoding/json"
	"slices"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	kjson "sigs.k8s.io/json"
)

// magic begins Kubernetes' protobuf encoding. An envelope follows, with the object's kind and its bytes.
var magic = []byte("k8s\x00")

// envelopeBytes is more than an envelope adds.
const envelopeBytes = 64

// decode reads a body of the given kind, if the apiserver would read the same with no warning.
func (r Request) decode(kind schema.GroupVersionKind, into object) bool {
	switch r.ContentType {
	case runtime.ContentTypeProtobuf:
		return decodeProtobuf(r.Body, kind, into)
	case runtime.ContentTypeJSON:
		return decodeJSON(r.Body, into) && into.GetObjectKind().GroupVersionKind() == kind
	}
	return false
}

// merges reports whether the body is a patch of the kinds that merge their fields into the object.
func (r Request) merges() bool {
	kind := types.PatchType(r.ContentType)
	return kind == types.StrategicMergePatchType || kind == types.MergePatchType
}

// decodeProtobuf takes only what it would encode again byte for byte, so it drops no field that a later Kubernetes knows.
func decodeProtobuf(b []byte, kind schema.GroupVersionKind, into object) bool {
	w := workbenches.Get().(*workbench)
	defer w.clear()
	envelope := runtime.Unknown{Raw: w.bytes}
	rest, ok := bytes.CutPrefix(b, magic)
	if !ok || len(b) > MaxBytes || envelope.Unmarshal(rest) != nil || into.Unmarshal(envelope.Raw) != nil { // which copies what it keeps
		return false
	}
	w.bytes = appendProtobuf(w.bytes, kind, into)
	return bytes.Equal(b, w.bytes)
}

func decodeJSON(b []byte, into any) bool {
	if len(b) > MaxBytes {
		return false
	}
	unknownOrRepeated, err := kjson.UnmarshalStrict(b, into)
	return err == nil && len(unknownOrRepeated) == 0
}

func appendProtobuf(b []byte, kind schema.GroupVersionKind, o encodable) []byte {
	var envelope runtime.Unknown
	envelope.APIVersion, envelope.Kind = kind.ToAPIVersionAndKind()
	size := o.Size()
	b = append(slices.Grow(b, len(magic)+envelopeBytes+size), magic...)
	n, err := envelope.NestedMarshalTo(b[len(b):cap(b)], o, uint64(size))
	utilruntime.Must(err) // it has room
	return b[:len(b)+n]
}

func appendJSON(b []byte, kind schema.GroupVersionKind, o encodable) []byte {
	o.GetObjectKind().SetGroupVersionKind(kind)
	out := bytes.NewBuffer(b)
	utilruntime.Must(json.NewEncoder(out).Encode(o)) // its times are ordinary, and its managed fields are JSON
	return out.Bytes()
}
