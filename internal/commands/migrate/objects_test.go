package migrate

import "testing"

func TestWhichValuesAreKubernetesObjects(t *testing.T) {
	for _, c := range []struct {
		key, value string
		want       bool
	}{
		{"/registry/pods/ns/a", "k8s\x00pod", true},
		{"/registry/pods/ns/a", "\x00k8s\x00sum.stored", true}, // the frames of Kubernetes 1.38
		{"/registry/pods/ns/a", "\x00k8s\x01sum.packed", true},
		{"/registry/pods/ns/a", "\x00\x00\x00\x01", false},
		{"/app/a", "k8s\x00pod", false},
		{"/registry/secrets/ns/a", "k8s:enc:aescbc:v1:", true},
		{"/registry/example.com/widgets/a", "\xd9\xd9\xf7", true},
		{"/registry/example.com/widgets/a", `{"apiVersion":"example.com/v1","kind":"Widget"}`, true},
		{"/registry/example.com/widgets/a", `{"allow":true,"apiVersion":"example.com/v1","kind":"Widget"}`, true},
		{"/registry/services/a", `{"address":"10.0.0.1","kind":"http"}`, false},
		{"/registry/lock/694d", "", false},
		{"/calico/a", `{"kind":"Node","apiVersion":"projectcalico.org/v3"}`, false},
	} {
		if isObject(between(newMemory(), newMemory()).cluster, &keyValue{Key: []byte(c.key), Value: []byte(c.value)}) != c.want {
			t.Errorf("%q = %q: want %v", c.key, c.value, c.want)
		}
	}
}
