package migrate

import "testing"

func TestWhichValuesAreKubernetesObjects(t *testing.T) {
	copier := between(newMemory(), newMemory())
	for value, want := range map[string]bool{
		"k8s\x00pod":            true,
		"k8s:enc:aescbc:v1:":    true,
		"\x00k8s\x00sum.stored": true, // the frames of Kubernetes 1.38
		"\x00k8s\x01sum.packed": true,
		"\x00\x00\x00\x01":      false,
		"":                      false,
	} {
		if got := copier.isObject(&keyValue{Key: []byte("/registry/pods/ns/a"), Value: []byte(value)}); got != want {
			t.Errorf("%q: got %v", value, got)
		}
		if copier.isObject(&keyValue{Key: []byte("/app/a"), Value: []byte(value)}) {
			t.Errorf("%q counts outside the etcd prefix", value)
		}
	}
}
