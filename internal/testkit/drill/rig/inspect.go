package rig

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/wire/pause"
)

// inspect asks the store's processes for their profiles over the middle of the flood, and at its end for their status and metrics.
func (r *rig) inspect(ctx context.Context, start time.Time) error {
	if r.Etcd != "" {
		return nil
	}
	if seconds := max(1, int(r.Plan.Flood.Seconds())-3); r.Profile && pause.For(ctx, time.Until(start.Add(r.Plan.Calm+2*time.Second))) {
		r.keepPages(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", seconds), ".pprof")
	}
	if !pause.For(ctx, time.Until(start.Add(r.Plan.FloodEnd()))) {
		return nil
	}
	if r.Keep != "" {
		r.keepPages(ctx, "/metrics", ".metrics")
	}
	status, err := r.describe(ctx)
	r.status = status
	return err
}

// keepPages saves a page of each process's admin server. A process that does not give it is no reason to end the run.
func (r *rig) keepPages(ctx context.Context, path, extension string) {
	var processes []adminapi.ProcessStatus
	for _, shard := range r.status.Shards {
		for _, replica := range shard.AllReplicas() {
			processes = append(processes, replica.ProcessStatus)
		}
	}
	for _, router := range r.status.Routers {
		processes = append(processes, router.ProcessStatus)
	}
	machines := r.machines()
	_ = actor.Each(len(processes), len(processes), func(i int) error {
		p := processes[i]
		page, err := r.get(ctx, machines[slices.IndexFunc(machines, func(m *machine) bool { return m.name == p.Machine })], p.Admin, path)
		if err == nil {
			err = os.WriteFile(filepath.Join(r.Keep, p.ID+extension), page, 0o644)
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "%s of %s was not kept: %v\n", path, p.ID, err)
		}
		return nil
	})
}

func (r *rig) url(address string) string {
	if r.Plaintext {
		return "http://" + address
	}
	return "https://" + address
}

// get reads a page from one of a machine's own addresses, as an administrator there.
func (r *rig) get(ctx context.Context, m *machine, address, path string) (_ []byte, err error) {
	var config *tls.Config
	if !r.Plaintext {
		if config, err = r.certificates.Admin().Config(); err != nil {
			return nil, err
		}
	}
	web := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true, DialContext: func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = m.do(func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.url(address)+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

func (r *rig) keepLogs() (failures error) {
	for _, pattern := range []string{"*.log", "*.yaml", "*/logs/*"} {
		paths, _ := filepath.Glob(filepath.Join(r.dir, pattern)) // the patterns are sound
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err == nil && len(text) > 0 {
				err = os.WriteFile(filepath.Join(r.Keep, filepath.Base(path)), text, 0o644)
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
