package migrate

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// Nothing in an etcd tells a resource that is kept in another from one that has no objects. Only an apiserver knows.
// So an import lists each resource there, and requires the etcd from which it would copy that resource to agree with the list.

// parallelLists keeps a move from crowding out a server's other clients.
const parallelLists = 8

// keyNames are for the built-in resources whose keys do not have their name.
var keyNames = map[string]string{
	"nodes": "minions", "services": "services/specs", "endpoints": "services/endpoints", "ingresses": "ingress", "replicationcontrollers": "controllers",
	"apiservices": "apiregistration.k8s.io/apiservices", "customresourcedefinitions": "apiextensions.k8s.io/customresourcedefinitions",
}

// checkEveryResourceIsCopied refuses a control plane unless an apiserver shows that each resource is in the etcd that was named for it.
func (m *importer) checkEveryResourceIsCopied(ctx context.Context) error {
	if m.options.Kubeconfig == "" {
		found, err := m.holds(ctx, "")
		if err != nil || !found {
			return err
		}
		return fmt.Errorf("etcd holds keys under %s, and only an apiserver can show that no resource is in another etcd: add --kubeconfig with an administrator's credentials. "+
			"If these keys are not Kubernetes', start a new cluster with another `etcd_prefix`", m.cluster.EtcdPrefix)
	}
	server, err := readKubeconfig(m.options.Kubeconfig)
	if err != nil {
		return fmt.Errorf("--kubeconfig %s: %w", m.options.Kubeconfig, err)
	}
	defer server.transport.CloseIdleConnections()
	missing, err := m.missingPrefixes(ctx, server)
	if err != nil {
		return fmt.Errorf("cannot tell whether a resource would be left behind: %w. An apiserver must be running on this etcd, and let the user of --kubeconfig list every resource", err)
	}
	if len(missing) > 0 {
		const most = 10
		if len(missing) > most {
			missing = append(missing[:most], fmt.Sprintf("%d more", len(missing)-most))
		}
		return fmt.Errorf("the apiserver does not keep %s in the etcd that this command would copy them from, so they would be left behind: "+
			"give an --override PREFIX=URLS for each resource that --etcd-servers-overrides has moved, and for no other. "+
			"If that is every resource, check --from, --kubeconfig and the cluster's `etcd_prefix`", strings.Join(missing, ", "))
	}
	return nil
}

// missingPrefixes returns the key prefixes of the resources that the import would not copy.
func (m *importer) missingPrefixes(ctx context.Context, server *apiserver) (missing []string, err error) {
	resources, err := server.storedResources(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = livecopy.Each(ctx, parallelLists, resources, func(ctx context.Context, r resource) error {
		prefix, err := m.prefixOf(ctx, r)
		if err != nil {
			return err
		}
		copied, err := m.isCopied(ctx, server, r, prefix)
		if !copied {
			mu.Lock()
			defer mu.Unlock()
			missing = append(missing, prefix)
		}
		return err
	})
	slices.Sort(missing)
	return slices.Compact(missing), err
}

// prefixOf returns what a resource's keys begin with. A custom resource's have their group too.
func (m *importer) prefixOf(ctx context.Context, r resource) (string, error) {
	definition := m.cluster.EtcdPrefix + keyNames["customresourcedefinitions"] + "/" + r.name + "." + r.group
	found, err := m.etcds.ownerOf(definition).get(ctx, definition, clientv3.WithCountOnly())
	if err != nil {
		return "", err
	}
	if found.Count > 0 {
		return m.cluster.EtcdPrefix + r.group + "/" + r.name + "/", nil
	}
	return m.cluster.EtcdPrefix + cmp.Or(keyNames[r.name], r.name) + "/", nil
}

// isCopied reports whether the etcd that was named for a prefix is the one from which the apiserver lists a resource.
// That etcd must have the list's first object, by name and resource version. An etcd that began as a copy of the right one
// may have that too, and a list may be empty. So it must also have stood at the list's own revision during the call.
func (m *importer) isCopied(ctx context.Context, server *apiserver, r resource, prefix string) (bool, error) {
	e := m.etcds.ownerOf(prefix)
	for narrower, other := range m.etcds.byPrefix {
		if strings.HasPrefix(narrower, prefix) && other != e { // an apiserver keeps all of a resource in one etcd
			return false, nil
		}
	}
	before, err := e.Revision(ctx)
	if err != nil {
		return false, err
	}
	first, listedAt, err := server.listFirst(ctx, r)
	if err != nil {
		return false, err
	}
	after, err := e.Revision(ctx)
	if err != nil || listedAt < before || listedAt > after {
		return false, err
	}
	if first == nil {
		return true, nil
	}
	found, err := e.get(ctx, prefix+path.Join(first.Namespace, first.Name), clientv3.WithRev(listedAt), clientv3.WithKeysOnly())
	if err != nil {
		return false, err
	}
	return len(found.Kvs) == 1 && found.Kvs[0].ModRevision == first.Revision, nil
}
