package migrate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// checkOverrides refuses overrides that would leave a key behind in an etcd that was named.
func (m *importer) checkOverrides(ctx context.Context) error {
	return cmp.Or(m.checkMainIsSuperseded(ctx), m.checkOverridesAreWhole(ctx))
}

// checkMainIsSuperseded refuses to leave a key in the main etcd, unless it is under an override's prefix and that etcd has keys there too.
// That key is then from before the override. Any other may be in use, since kube-apiserver ignores some overrides in silence.
func (m *importer) checkMainIsSuperseded(ctx context.Context) error {
	main := m.etcds.all[0]
	var inUse []string
	for prefix, e := range m.etcds.byPrefix {
		found, err := e.firstKey(ctx, prefix, clientv3.GetPrefixRangeEnd(prefix))
		if err != nil {
			return err
		} else if found != "" {
			inUse = append(inUse, prefix)
		}
	}
	for _, r := range m.Routes {
		for from := string(r.Keys.Start); r.From != main; {
			key, err := main.firstKey(ctx, from, string(livecopy.RangeEnd(r.Keys)))
			if err != nil {
				return err
			} else if key == "" {
				break
			}
			i := slices.IndexFunc(inUse, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
			if i < 0 {
				return fmt.Errorf("%v holds the key %q, which would be left behind, though %v has none of that resource: "+
					"narrow its --override, or leave that out if the apiservers ignore it. If nobody uses those keys, delete them", main, key, r.From)
			}
			from = clientv3.GetPrefixRangeEnd(inUse[i])
		}
	}
	return nil
}

// firstKey returns "" if the range has none.
func (e *etcd) firstKey(ctx context.Context, from, end string) (string, error) {
	found, err := e.get(ctx, from, clientv3.WithRange(end), clientv3.WithLimit(1), clientv3.WithKeysOnly())
	if err != nil || len(found.Kvs) == 0 {
		return "", err
	}
	return string(found.Kvs[0].Key), nil
}

// checkOverridesAreWhole refuses an override's etcd with keys under none of its prefixes, which would be fenced and not moved.
func (m *importer) checkOverridesAreWhole(ctx context.Context) error {
	for _, e := range m.etcds.all[1:] {
		for _, r := range m.Routes {
			if r.From == e {
				continue
			}
			key, err := e.firstKey(ctx, string(r.Keys.Start), string(livecopy.RangeEnd(r.Keys)))
			if err != nil {
				return err
			}
			if key != "" {
				return fmt.Errorf("%v holds the key %q, which would be taken from %v: if they are one etcd, name it by the same endpoints throughout. "+
					"If not, add an --override for that key's prefix, or delete the keys there that nobody uses", e, key, r.From)
			}
		}
	}
	return nil
}
