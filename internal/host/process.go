package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"runtime/debug"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"keyspace/internal/replica"
	"keyspace/internal/topology"
	"keyspace/internal/trust"
)

// A Process is what a replica or a router is given to run with.
type Process struct {
	Cluster *topology.Cluster
	ID      string
	DataDir string               // a replica's own
	RunDir  string               // shared by the machine's processes
	Share   func() replica.Share // a replica's present part of the machine's memory
	Trust   *trust.Store
	Log     *slog.Logger
	Admin   *http.ServeMux // already being served
	Metrics prometheus.Registerer
}

// RunProcess turns the calling process into the one with that ID in a
// machine's directory, takes its share of the machine, and calls run.
func RunProcess(ctx context.Context, path string, kind Kind, id string, run func(context.Context, Process) error) error {
	s, m, err := findMember(path, kind, id)
	if err != nil {
		return err
	}
	lock, err := s.dir.lockProcess(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	logFile := newLogFile(s.dir.path("logs", id+".log"))
	defer logFile.Close()
	log := slog.New(slog.NewTextHandler(logFile, nil))
	if err = s.runMember(ctx, m, log, run); err != nil {
		log.Error("stopped", "error", err)
		return err
	}
	log.Info("stopped")
	return nil
}

func findMember(path string, kind Kind, id string) (*site, member, error) {
	s, err := openSite(path)
	if err != nil {
		return nil, member{}, err
	}
	here := s.members()
	i := slices.IndexFunc(here, func(m member) bool { return m.kind == kind && m.id == id })
	if i < 0 {
		return nil, member{}, fmt.Errorf("no %s named %q runs from %s", kind, id, s.dir)
	}
	return s, here[i], nil
}

func (s *site) runMember(ctx context.Context, m member, log *slog.Logger, run func(context.Context, Process) error) (err error) {
	p := Process{Cluster: s.cluster, ID: m.id, DataDir: s.dir.dataDir(m.id), RunDir: s.dir.path("run"), Log: log}
	if err := takeCPUShare(m.class, s.members()); err != nil {
		log.Warn("the CPU priority could not be set", "error", err)
	}
	tuneCollector(m)
	follower, err := newFollower(s, m, log)
	if err != nil {
		return err
	}
	p.Share = func() replica.Share { return *follower.share.Load() }
	_, _ = follower.refresh() // run reports a failure
	debug.FreeOSMemory()      // reading a large cluster file leaves more garbage than an idle process makes in an hour
	go follower.run(ctx)
	if p.Trust, err = trust.Open(m.machine.TLS); err != nil {
		return err
	}
	go p.Trust.Watch(ctx, log)
	p.addCommonRoutes(s.dir)
	p.Admin.Handle("GET /process", answer(func(*http.Request) (any, error) { return follower.report() }))
	server, err := serveAdmin(m.admin, p.Admin, p.Trust, log)
	if err != nil {
		return err
	}
	defer server.Close()
	log.Info("starting", "id", m.id, "pid", os.Getpid(), "class", m.class)
	if err := run(ctx, p); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	return nil
}
