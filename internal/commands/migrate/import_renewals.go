package migrate

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"time"
)

// countLimit bounds the reading of an etcd's metrics, which is done during the freeze.
const countLimit = 2 * time.Second

// mayHaveRenewers is false if every member's metrics show that it has renewed no lease since it started.
func (e *etcd) mayHaveRenewers(ctx context.Context, config Etcds) bool {
	ctx, cancel := context.WithTimeout(ctx, countLimit)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS.Clone(), DisableKeepAlives: true}}
	return slices.ContainsFunc(config.urls(e.Endpoints()), func(url string) bool { return !showsNoRenewal(ctx, client, url+"/metrics") })
}

func showsNoRenewal(ctx context.Context, client *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if lines.Text() == "etcd_debugging_lease_renewed_total 0" {
			return true
		}
	}
	return false
}
