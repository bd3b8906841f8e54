package migrate

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// countLimit bounds the count of an etcd's clients, which is made during the freeze.
const countLimit = 2 * time.Second

// clients is what an etcd's metrics tell of those who use it.
type clients struct {
	watchers int
	renewals float64 // since its members started
	unseen   error   // why some members were not counted
}

func (c clients) mayRenew() bool { return c.renewals > 0 || c.unseen != nil }

// countClients sets m.left.
func (m *importer) countClients(ctx context.Context) {
	m.left = nil
	for _, e := range m.etcds.all {
		c := e.clients(ctx, m.options.Etcds)
		if m.watching {
			c.watchers--
		}
		m.left = append(m.left, c)
	}
}

// reportClients says who was left on each etcd, and reports whether any watcher may have been.
func (m *importer) reportClients(out io.Writer) (remain bool) {
	for i, c := range m.left {
		e := m.etcds.all[i]
		if c.watchers > 0 {
			fmt.Fprintf(out, "%v still has %d watchers. An apiserver that is left there stays ready, and serves stale objects and deleted Secrets.\n", e, c.watchers)
		}
		if c.unseen != nil {
			fmt.Fprintf(out, "The watchers of %v could not all be counted: %v.\n", e, c.unseen)
		}
		if c.renewals > 0 {
			fmt.Fprintf(out, "%v goes on confirming keep-alives. Those that it confirms over %v after the cutover do not count here.\n", e, timeToMove)
		}
		remain = remain || c.watchers > 0 || c.unseen != nil
	}
	if remain {
		fmt.Fprintln(out, "Move every client, and then stop etcd. Until then, this command without --cut-over fails while etcd has watchers.")
	} else {
		fmt.Fprintln(out, "etcd has no watchers. Stop it once every client has moved.")
	}
	return remain
}

// clients adds up the metrics of the members at e's endpoints.
func (e *etcd) clients(ctx context.Context, config Etcds) (sum clients) {
	ctx, cancel := context.WithTimeout(ctx, countLimit)
	defer cancel()
	members, err := e.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return clients{unseen: err}
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS.Clone(), DisableKeepAlives: true}}
	seen := map[string]bool{}
	for _, url := range config.urls(e.Endpoints()) {
		member, c, err := scrape(ctx, client, url+"/metrics")
		if err != nil {
			sum.unseen = errors.Join(sum.unseen, err)
		} else if !seen[member] {
			seen[member] = true
			sum.watchers, sum.renewals = sum.watchers+c.watchers, sum.renewals+c.renewals
		}
	}
	// grpc-proxy lists itself as a member, and passes on the metrics of a real one.
	for _, m := range members.Members {
		if sum.unseen == nil && !seen[fmt.Sprintf(`etcd_server_id{server_id="%x"}`, m.ID)] {
			sum.unseen = fmt.Errorf("no endpoint has the metrics of its member %x: name each member, and no proxy", m.ID)
		}
	}
	return sum
}

func scrape(ctx context.Context, client *http.Client, url string) (member string, c clients, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", c, err
	}
	response, err := client.Do(request)
	if err != nil {
		return "", c, err
	}
	defer func() { _ = response.Body.Close() }()
	found, lines := 0, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		switch value, err := strconv.ParseFloat(text, 64); {
		case err != nil:
		case name == "etcd_debugging_mvcc_watcher_total":
			c.watchers, found = int(value), found+1
		case name == "etcd_debugging_lease_renewed_total":
			c.renewals, found = value, found+1
		case strings.HasPrefix(name, "etcd_server_id{"):
			member, found = name, found+1
		}
	}
	if found != 3 {
		return "", c, errors.Join(fmt.Errorf("%s does not have etcd's metrics", url), lines.Err())
	}
	return member, c, nil
}
