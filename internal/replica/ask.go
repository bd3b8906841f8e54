package replica

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"

	"example.com/keyspace.git/internal/cluster/topology"
)

// ask calls a peer's admin port, and decodes its answer unless that is nil.
func (p *process) ask(ctx context.Context, r *topology.Replica, method, path string, answer any) error {
	target := url.URL{Scheme: "http", Host: r.AdminAddress}
	if p.Trust != nil {
		target.Scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String()+path, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: p.Trust.ClientTLS(), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	if answer == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(answer)
}
