package host

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/clerk"
	"example.com/keyspace.git/internal/host/pulse"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// A process that was killed returns after the shortest delay. One that
	// keeps failing by itself waits twice as long each time, up to the longest.
	shortestRestart = 100 * time.Millisecond
	longestRestart  = 5 * time.Second

	stopGrace      = 4 * time.Second // between SIGTERM and SIGKILL
	maxStderrBytes = 1 << 20
)

// Local is the running processes of one directory.
type Local struct {
	log      *slog.Logger
	config   string            // the user's cluster file, if any
	own      *topology.Cluster // that file as it was at the start, with the tls section that counts here
	address  string            // at which the supervisor listens
	restart  bool
	outlive  bool
	insecure bool // plaintext may go beyond loopback
	whole    bool // the whole cluster runs here, so its layout is fixed

	// See renew.go.
	argv        []string
	interrupted func() error
	program     os.FileInfo // as it was at the start
	installed   installation
	inherited   bequest

	certificates *trust.Store // with which the supervisor serves; nil without TLS
	client       *adminapi.Client
	clerk        *clerk.Clerk
	claims       chan string // see noteClaim
	tidier       tidier
	tasks        sync.WaitGroup
	standing     atomic.Pointer[standing]

	// mu is held across each whole start, stop or change. It guards the fields below.
	mu sync.Mutex
	site
	bars
	listening, stopped bool
	workers            map[string]*worker
	held               []io.Closer        // locks, reservations and servers, kept until Stop
	cancel             context.CancelFunc // ends the tasks
}

// A worker keeps one process running.
type worker struct {
	revision uint64 // of the catalog, when it began
	began    time.Time

	cancel context.CancelFunc // no more starts
	done   chan struct{}      // its last child has ended
	child  atomic.Pointer[os.Process]

	watchdog pulse.Watchdog // of a router
}

// Stop ends every process of the directory, paused ones and those that were
// started by hand included, and waits for them. It may be called again.
func (l *Local) Stop() {
	defer l.tasks.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.listening && !l.stopped {
		l.clerk.EndAbandonedHold()
		l.cancel()
		l.stopInOrder(l.processes())
		l.client.Close()
	}
	for _, closer := range slices.Backward(l.held) {
		_ = closer.Close() // a lock or a listener: nothing to lose
	}
	l.stopped, l.held = true, nil
}

func (l *Local) supervise() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(context.Background())
	l.listening = true
	sittingOut := l.mustSitOut()
	if sittingOut {
		l.clerk.StandBack(forever)
	}
	if err := l.serveControl(); err != nil {
		return err
	}
	l.startMissing()
	l.tasks.Go(func() { l.certificates.Watch(ctx, l.log) })
	l.tasks.Go(func() { l.clerk.Run(ctx) })
	l.tasks.Go(func() { l.followCatalog(ctx) })
	l.tasks.Go(func() { l.keepTidy(ctx) })
	if !l.whole {
		l.tasks.Go(func() { l.keepAsking(ctx, sittingOut) })
		l.tasks.Go(func() { l.awaitFellows(ctx) })
		l.tasks.Go(func() { l.keepVouching(ctx) })
		l.tasks.Go(func() { l.takeVitals(ctx) })
	} else if l.config != "" {
		l.tasks.Go(func() { l.followAdmissionRules(ctx) })
	}
	return nil
}

// home returns the directory to a caller that does not hold the lock.
func (l *Local) home() dir { return l.standing.Load().site.dir }

// update makes a change under the lock, and starts what that has freed.
func (l *Local) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.stopped {
		change()
		l.startMissing()
	}
}

// startMissing gives a worker to every process that the site may run, and publishes the machine's standing.
func (l *Local) startMissing() {
	var waits string
	for _, m := range l.processes() {
		switch why := l.barred(m); {
		case l.workers[m.ID] != nil || !l.listening:
		case why != "":
			waits = why
		default:
			l.employ(m, ward{Revision: l.taken.Revision, Began: time.Now()})
		}
	}
	now := &standing{bars: l.bars, site: l.site, waits: cmp.Or(l.misplaced, waits), workers: maps.Clone(l.workers), stale: make(chan struct{})}
	if before := l.standing.Swap(now); before != nil {
		close(before.stale)
	}
}

// employ gives a process a worker. With a PID, its first run is under way.
func (l *Local) employ(m topology.Process, first ward) {
	ctx, cancel := context.WithCancel(context.Background())
	w := &worker{revision: first.Revision, began: first.Began, cancel: cancel, done: make(chan struct{})}
	l.workers[m.ID] = w
	go l.keepRunning(ctx, w, m, l.site, first)
}

func (l *Local) keepRunning(ctx context.Context, w *worker, m topology.Process, s site, running ward) {
	defer close(w.done)
	// Linux ties a child's parent-death signal to the thread that started it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for delay := shortestRestart; ; running.PID = 0 {
		var err error
		started := time.Now()
		if running.PID > 0 {
			child, _ := os.FindProcess(running.PID) // always succeeds on Unix
			w.child.Store(child)
			err = w.watchdog.Resume(ctx, child, running.Pulse, l.log.With("id", m.ID))
		} else {
			err = l.runOnce(ctx, w, m, &s)
		}
		if ctx.Err() != nil {
			return
		}
		var exit *exec.ExitError
		if failed := err != nil && (!errors.As(err, &exit) || exit.Exited()); failed && time.Since(started) < longestRestart {
			delay = min(2*delay, longestRestart)
		} else {
			delay = shortestRestart
		}
		l.log.Warn("process ended", "id", m.ID, "cause", err, "said", s.dir.lastWords(m.ID))
		for waiting := true; waiting; waiting = s.dir.pid(m.ID) != 0 { // a copy may have been started by hand
			if !l.restart || !pause.For(ctx, delay) {
				return
			}
		}
	}
}

// runOnce runs a process to its end. It watches a router until ctx ends.
func (l *Local) runOnce(ctx context.Context, w *worker, m topology.Process, s *site) error {
	stderr, err := s.dir.openStderr(m.ID)
	if err != nil {
		return err
	}
	defer stderr.Close()
	argv := s.argv(m)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = stderr, stderr
	if !l.outlive {
		cmd.SysProcAttr = pulse.DieWithParent()
	}
	if l.restart && m.Kind == topology.RouterKind {
		_, err := w.watchdog.Run(ctx, cmd, l.log.With("id", m.ID), w.child.Store)
		return err
	}
	if err := share.WithLooseTimers(cmd.Start); err != nil {
		return err
	}
	w.child.Store(cmd.Process)
	return cmd.Wait()
}

func (d dir) stderrFile(id string) string { return d.path("logs", id+".stderr") }

// openStderr keeps what the last run printed beside the new file, if it printed anything.
func (d dir) openStderr(id string) (*os.File, error) {
	name := d.stderrFile(id)
	if info, err := os.Stat(name); err == nil && info.Size() > 0 {
		err := errors.Join(os.Truncate(name, min(info.Size(), maxStderrBytes)), os.Rename(name, name+".old"))
		if err != nil {
			return nil, err
		}
	}
	return os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, privateFile)
}

// lastWords returns the line with which a process explained its exit or panic.
func (d dir) lastWords(id string) string {
	text, _ := os.ReadFile(d.stderrFile(id)) // no file, no words
	line, _, _ := bytes.Cut(text, []byte("\n"))
	return string(line)
}

// stopInOrder ends processes and their workers: routers first, so that the
// requests which they have accepted can finish.
func (l *Local) stopInOrder(members []topology.Process) {
	for _, m := range members {
		if w := l.workers[m.ID]; w != nil {
			w.cancel()
		}
	}
	for _, kind := range []topology.Kind{topology.RouterKind, topology.ReplicaKind} {
		var stopping sync.WaitGroup
		for _, m := range members {
			if w := l.workers[m.ID]; m.Kind == kind {
				delete(l.workers, m.ID)
				stopping.Go(func() { l.stopProcess(m.ID, w) })
			}
		}
		stopping.Wait()
	}
}

// stopProcess returns once nothing holds the ID's lock, and its worker, if there is one, has ended.
func (l *Local) stopProcess(id string, w *worker) {
	asked := map[int]bool{}
	for start := time.Now(); ; time.Sleep(lockPoll) {
		pid, working := l.dir.pid(id), w.working()
		var target *os.Process
		switch {
		case pid != 0:
			target, _ = os.FindProcess(pid) // always succeeds on Unix
		case working:
			target = w.child.Load() // it may be too young to hold the lock
		default:
			return
		}
		// A signal fails only if the process has gone.
		switch {
		case target == nil:
		case !asked[target.Pid]:
			asked[target.Pid] = true
			_, _ = target.Signal(syscall.SIGTERM), target.Signal(syscall.SIGCONT)
		case time.Since(start) > stopGrace:
			l.log.Warn("process did not stop in time, and is killed", "id", id)
			start, _ = time.Now(), target.Kill()
		}
	}
}

func (w *worker) working() bool {
	if w == nil {
		return false
	}
	select {
	case <-w.done:
		return false
	default:
		return true
	}
}
