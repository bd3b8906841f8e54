package objects

import (
	"maps"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/validation"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// The apiserver records which manager set each field of an object, by comparing the old and the new object field by field.
// That takes several times as long as all else here. But while an object has a single manager, the result is one entry, which
// has every field that the manager has set and the time of its last change. The tests compare this with Kubernetes' own code.

// A fieldSet is the fields of an entry, which must be added in the order of their names. Each has a comma before it.
type fieldSet []byte

func (s fieldSet) with(present bool, field string) fieldSet {
	if !present {
		return s
	}
	return append(append(s, ','), field...)
}

func (s fieldSet) withMetadata(m *metav1.ObjectMeta) fieldSet {
	inner := fieldSet(nil).withMap("annotations", m.Annotations).with(m.GenerateName != "", `"f:generateName":{}`).withMap("labels", m.Labels)
	if inner == nil {
		return s
	}
	return s.with(true, `"f:metadata":`+inner.String())
}

// withMap takes valid keys, which need no escapes.
func (s fieldSet) withMap(name string, m map[string]string) fieldSet {
	if len(m) == 0 {
		return s
	}
	return s.with(true, `"f:`+name+`":{".":{},"f:`+strings.Join(slices.Sorted(maps.Keys(m)), `":{},"f:`)+`":{}}`)
}

func (s fieldSet) String() string { return "{" + string(s[1:]) + "}" }

// manager returns the name under which the apiserver records the caller, or "" if it would first clean that up.
func (r Request) manager() string {
	name, _, _ := strings.Cut(r.UserAgent, "/")
	if len(name) > validation.FieldManagerMaxLength || strings.ContainsFunc(name, func(c rune) bool { return c < ' ' || c > '~' }) {
		return ""
	}
	return name
}

// entries returns the managed fields of an object that only the caller has written.
func (r Request) entries(kind schema.GroupVersionKind, fields string) []metav1.ManagedFieldsEntry {
	return []metav1.ManagedFieldsEntry{{
		Manager: r.manager(), Operation: metav1.ManagedFieldsOperationUpdate, APIVersion: kind.GroupVersion().String(),
		Time: new(wholeSeconds(r.Now)), FieldsType: "FieldsV1", FieldsV1: metav1.NewFieldsV1(fields),
	}}
}

// soleFields returns the fields that the caller manages, or "" unless it is the object's only manager.
func (r Request) soleFields(kind schema.GroupVersionKind, entries []metav1.ManagedFieldsEntry) string {
	if len(entries) != 1 {
		return ""
	}
	e := entries[0]
	if e.Manager == "" || e.Manager != r.manager() || e.Operation != metav1.ManagedFieldsOperationUpdate ||
		e.APIVersion != kind.GroupVersion().String() || e.Subresource != "" || e.FieldsType != "FieldsV1" || e.FieldsV1 == nil {
		return ""
	}
	return e.FieldsV1.GetRawString()
}
