package host

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	takeWait    = 2 * time.Second // for a revision to arrive
	listenAfter = 3 * time.Second // a process that is younger may not be listening yet
)

// A standing is how the machine was after its last change. It can be read while the next is under way.
type standing struct {
	bars
	site    site
	waits   string // why some process does not run
	workers map[string]*worker
	stale   chan struct{} // closed when there is a later one
}

func (l *Local) showView(r *http.Request) (any, error) {
	v, now := l.clerk.View(), l.standing.Load()
	if after, err := strconv.ParseUint(r.FormValue("after"), 10, 64); err == nil && v.State.Revision > 0 && v.State.FileRevision <= after {
		v.State.File = ""
	}
	if r.Form.Has("brief") {
		v.State = catalog.State{Lineage: v.State.Lineage, Revision: v.State.Revision, FileRevision: v.State.FileRevision}
	}
	if now.site.OwnRules != nil {
		v.OwnRules = new(now.site.rulesInForce())
	}
	v.State.Cluster, v.Build, v.Certificate = l.own.ID, build.This(), l.client.Trust.Name()
	v.Waits, v.Unproven, v.TLS = cmp.Or(now.trouble, now.waits), now.unproven, l.own.Machines[0].TLS
	v.Unbidden = now.site.Unbidden
	v.Size, _ = share.Measure(now.site.dir.path("data")) // none, if the machine does not say
	return v, nil
}

func isLineage(r *http.Request, id uint64) bool {
	return !r.Form.Has("lineage") || r.FormValue("lineage") == strconv.FormatUint(id, 10)
}

// showReport answers once the machine runs ?revision=, or a later one.
func (l *Local) showReport(r *http.Request) (any, error) {
	revision, err := strconv.ParseUint(r.FormValue("revision"), 10, 64)
	if err != nil {
		return nil, err
	}
	now := l.standing.Load()
	for patience := time.After(takeWait); now.taken.Revision < revision || !isLineage(r, now.taken.Lineage.ID); now = l.standing.Load() {
		if now.trouble != "" {
			return nil, errors.New(now.trouble)
		}
		select {
		case <-now.stale:
		case <-r.Context().Done():
			return nil, r.Context().Err()
		case <-patience:
			if has := l.clerk.Copy(); has.Revision < revision || !isLineage(r, has.Lineage.ID) {
				return nil, errors.New("this machine does not have that revision of the catalog")
			}
		}
	}
	report := controller.Report{Revision: now.taken.Revision, Processes: map[string]controller.Process{}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range now.site.processes() {
		if w := now.workers[p.ID]; w != nil && cmp.Or(r.FormValue("machine"), p.Machine.Name) == p.Machine.Name {
			asking.Go(func() {
				process := l.describe(r.Context(), p, w)
				mu.Lock()
				defer mu.Unlock()
				report.Processes[p.ID] = process
			})
		}
	}
	asking.Wait()
	report.Tidying, report.Renewable = l.tidier.busy(), now.taken.Operation.Kind == catalog.Restart && l.isRenewable(&now.site)
	return report, nil
}

// describe gives a process that has just been started the time to answer.
func (l *Local) describe(ctx context.Context, p topology.Process, w *worker) controller.Process {
	ctx, cancel := context.WithTimeout(ctx, listenAfter)
	defer cancel()
	process := l.askProcess(ctx, p)
	for !process.Up && time.Since(w.began) < listenAfter && pause.For(ctx, lockPoll) {
		process = l.askProcess(ctx, p)
	}
	process.Started, process.Age = w.revision, time.Since(w.began)
	return process
}

// askProcess also has it read the file, as it otherwise does within a second.
func (l *Local) askProcess(ctx context.Context, p topology.Process) controller.Process {
	var status replica.Status
	report, err := l.client.Report(ctx, p.ID, p.AdminAddress)
	if err == nil && isReplica(p) {
		err = l.client.Get(ctx, p.AdminAddress, "/status", &status)
	} else if err == nil {
		err = l.client.Get(ctx, p.AdminAddress, "/livez", nil)
	}
	if err != nil {
		return controller.Process{}
	}
	return controller.Process{
		Up: true, OldSettings: report.OldSettings, OldProgram: report.OldProgram,
		Current: status.Current(), Founded: status.LastIndex == 1, Ran: status.Applied > 1 || status.Role == replica.RoleLeader,
	}
}
