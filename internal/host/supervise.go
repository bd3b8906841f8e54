package host

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"keyspace/internal/topology"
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
	site
	log     *slog.Logger
	config  string // the user's cluster file, if any
	restart bool
	outlive bool

	held     []io.Closer        // locks and reservations, kept until Stop
	cancel   context.CancelFunc // nil until processes have started
	children sync.Map           // ID to the *os.Process last started
	tasks    sync.WaitGroup
	starting sync.RWMutex // Stop takes it to wait for starts that are under way
	stopOnce sync.Once
}

// Cluster returns the cluster that is running.
func (l *Local) Cluster() *topology.Cluster { return l.cluster }

// Stop ends every process of the directory, paused ones and those that were
// started by hand included, and waits for them. It may be called again.
func (l *Local) Stop() {
	l.stopOnce.Do(func() {
		if l.cancel != nil {
			l.starting.Lock()
			l.cancel()
			l.starting.Unlock()
			l.stopMembers(l.log, &l.children)
			l.tasks.Wait()
		}
		for _, closer := range l.held {
			_ = closer.Close() // a lock or an idle listener: nothing to lose
		}
	})
}

func (l *Local) supervise() {
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(context.Background())
	for _, m := range l.members() {
		l.tasks.Go(func() { l.keepRunning(ctx, m) })
	}
	if l.config != "" {
		l.tasks.Go(func() { l.followAdmissionRules(ctx) })
	}
}

func (l *Local) keepRunning(ctx context.Context, m member) {
	// Linux ties a child's parent-death signal to the thread that started it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for delay := shortestRestart; ; {
		started := time.Now()
		err := l.runOnce(ctx, m)
		if ctx.Err() != nil {
			return
		}
		var exit *exec.ExitError
		if failed := err != nil && (!errors.As(err, &exit) || exit.Exited()); failed && time.Since(started) < longestRestart {
			delay = min(2*delay, longestRestart)
		} else {
			delay = shortestRestart
		}
		l.log.Warn("process ended", "id", m.id, "cause", err, "said", l.dir.lastWords(m.id))
		for waiting := true; waiting; waiting = l.dir.pid(m.id) != 0 { // a copy may have been started by hand
			if !l.restart || !sleep(ctx, delay) {
				return
			}
		}
	}
}

func (l *Local) runOnce(ctx context.Context, m member) error {
	stderr, err := l.dir.openStderr(m.id)
	if err != nil {
		return err
	}
	defer stderr.Close()
	argv := l.argv(m)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = stderr, stderr
	if !l.outlive {
		cmd.SysProcAttr = dieWithParent()
	}
	l.starting.RLock()
	if err = ctx.Err(); err == nil {
		if err = cmd.Start(); err == nil {
			l.children.Store(m.id, cmd.Process)
		}
	}
	l.starting.RUnlock()
	if err != nil {
		return err
	}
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

// stopMembers ends the site's processes: routers first, so that the requests
// which they have accepted can finish. children, which may be nil, has those
// that might be too young to hold their lock.
func (s *site) stopMembers(log *slog.Logger, children *sync.Map) {
	for _, kind := range []Kind{Router, Replica} {
		var stopping sync.WaitGroup
		for _, m := range s.members() {
			if m.kind == kind {
				stopping.Go(func() { s.dir.stop(log, m.id, children) })
			}
		}
		stopping.Wait()
	}
}

func (d dir) stop(log *slog.Logger, id string, children *sync.Map) {
	signal := func(sig syscall.Signal) (alive bool) {
		if pid := d.pid(id); pid != 0 {
			return syscall.Kill(pid, sig) == nil
		}
		if children == nil {
			return false
		}
		child, ok := children.Load(id)
		return ok && child.(*os.Process).Signal(sig) == nil
	}
	signal(syscall.SIGTERM)
	for start := time.Now(); signal(syscall.SIGCONT); time.Sleep(lockPoll) {
		if time.Since(start) > stopGrace {
			log.Warn("process did not stop in time, and is killed", "id", id)
			for signal(syscall.SIGKILL) {
				time.Sleep(lockPoll)
			}
		}
	}
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
