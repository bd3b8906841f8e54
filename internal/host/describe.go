package host

import (
	"context"
	"fmt"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// startTime lets a process that was started just before a status take its lock.
const startTime = 50 * time.Millisecond

// OpenDir returns a client for the cluster that runs from a machine's
// directory. It uses that machine's certificate.
func OpenDir(path string) (*adminapi.Client, error) {
	s, err := openSite(path)
	if err != nil {
		return nil, err
	}
	return s.openClient()
}

func (s *site) openClient() (*adminapi.Client, error) {
	return adminapi.OpenLocal(s.cluster, s.cluster.Machine(s.Machines[0]).TLS, s)
}

// Describe returns the status of the cluster that runs from a machine's directory.
func Describe(ctx context.Context, path string) (adminapi.Status, error) {
	client, err := OpenDir(path)
	if err != nil {
		return adminapi.Status{}, err
	}
	defer client.Close()
	return client.Describe(ctx), nil
}

// WaitReady returns the first status that is Ready, or the last one and an error if ctx ends.
func (l *Local) WaitReady(ctx context.Context) (adminapi.Status, error) {
	client, err := OpenDir(string(l.home()))
	if err != nil {
		return adminapi.Status{}, err
	}
	defer client.Close()
	for {
		status := client.Describe(context.WithoutCancel(ctx))
		if status.Ready() {
			return status, nil
		}
		if !pause.For(ctx, 50*time.Millisecond) {
			return status, fmt.Errorf("the cluster is not ready, and its logs are in %s: %w", l.home().path("logs"), ctx.Err())
		}
	}
}

// Locate implements adminapi.Local.
func (s *site) Locate(ctx context.Context, p topology.Process) (argv []string, pid int, ok bool) {
	if !s.runs(p.Machine) {
		return nil, 0, false
	}
	if s.dir.pid(p.ID) == 0 {
		pause.For(ctx, startTime)
	}
	return s.argv(p), s.dir.pid(p.ID), true
}

// DataDir implements adminapi.Local.
func (s *site) DataDir(id string) string { return s.dir.dataDir(id) }

// RunDir implements adminapi.Local.
func (s *site) RunDir() string { return s.dir.path("run") }
