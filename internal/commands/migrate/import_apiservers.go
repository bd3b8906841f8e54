package migrate

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

// kube-apiserver 1.34 has a health check for each list of servers in its --etcd-servers-overrides, and by default
// names its checks to anybody. So an import can learn how many other etcds there are, though not which.

const apiserverLimit = 5 * time.Second

// unusedPrefix names an etcd that the apiservers have and keep nothing in.
const unusedPrefix = "/unused/"

var overrideCheck = regexp.MustCompile(`(?m)^\[[+-]\]etcd-override-\d+ `)

// checkApiserversEtcds refuses to import fewer etcds than a running apiserver uses.
func (m *importer) checkApiserversEtcds(ctx context.Context) error {
	key := m.cluster.EtcdPrefix + "endpointslices/default/kubernetes"
	published, err := m.etcds.owner([]byte(key)).(*etcd).get(ctx, key)
	if err != nil || len(published.Kvs) == 0 {
		return err
	}
	named := m.options.overridesNamed(m.cluster.EtcdPrefix)
	return each(ctx, addressesIn(published.Kvs[0].Value), func(ctx context.Context, apiserver string) error {
		if used := len(overrideCheck.FindAll(healthChecks(ctx, apiserver), -1)); used > named {
			return fmt.Errorf("the apiserver at %s has %d etcds in its --etcd-servers-overrides, and this command has %d, so a resource could be left behind: "+
				"copy that flag to this command. If the apiservers ignore every item of an etcd, name it as --override %s=URLS", apiserver, used, named, unusedPrefix)
		}
		return nil
	})
}

// overridesNamed counts lists of servers as kube-apiserver does, in whichever flag has more. Another program's etcd is not one of its.
func (o Options) overridesNamed(etcdPrefix string) int {
	var flagged, imported [][]string
	for prefix, servers := range o.Etcds.Overrides {
		if strings.HasPrefix(prefix, etcdPrefix) || strings.HasPrefix(prefix, unusedPrefix) {
			imported = append(imported, servers)
		}
	}
	for item := range strings.SplitSeq(o.ServersOverrides, ",") {
		if parts := overrideItem.FindStringSubmatch(item); parts != nil {
			flagged = append(flagged, strings.Split(parts[2], ";"))
		}
	}
	return max(countDistinct(flagged), countDistinct(imported))
}

func countDistinct(lists [][]string) int {
	seen := map[string]bool{}
	for _, servers := range lists {
		seen[strings.Join(slices.Sorted(slices.Values(servers)), ";")] = true
	}
	return len(seen)
}

// healthChecks returns what an apiserver tells a stranger, which may be nothing.
// Its certificate is not checked: no secret is sent, and a false answer can only make the import refuse, or say as little as silence.
func healthChecks(ctx context.Context, apiserver string) []byte {
	ctx, cancel := context.WithTimeout(ctx, apiserverLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+apiserver+"/readyz?verbose", nil)
	if err != nil {
		return nil
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	checks, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20)) // a part of them is evidence too
	return checks
}
