package etcdwire

import "testing"

func TestBarePrefixes(t *testing.T) {
	for want, keys := range map[bool][]string{
		true: {
			"/registry", "/registry/pods", "/registry/pods/", "/registry/pods/ns/", "/registry/services/specs",
			"/registry/example.com/widgets", "/other/", "/registry/example.com/example.com/widgets",
		},
		false: {
			"/registry/pods/ns/name", "/registry/minions/node.example.com", "/registry/services/specs/ns/name",
			"/registry/example.com/widgets/name", "/registry2", "/other/pods", "key",
			"/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com",
		},
	} {
		for _, key := range keys {
			if IsBarePrefix([]byte(key)) != want {
				t.Errorf("IsBarePrefix(%q) is not %v", key, want)
			}
		}
	}
}

func TestAGetByAnAPIServerWithAnotherPrefixMayBeOfABarePrefix(t *testing.T) {
	for _, c := range []struct {
		key      string
		limit    int64
		ofObject bool
	}{{"/other/pods", 1, false}, {"/other/pods", 0, true}, {"/registry/pods/ns/name", 1, true}, {"/registry/pods", 0, false}} {
		op := Op{Key: []byte(c.key), Limit: c.limit}
		if op.IsGetOfAnObject() != c.ofObject {
			t.Errorf("%+v does not hold", c)
		}
	}
}
