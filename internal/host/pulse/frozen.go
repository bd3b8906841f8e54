package pulse

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/wire/pause"
)

// The kernel keeps a frozen router's or gateway's connections open, and clients go on using them. So its parent ends it.
// A replica needs no such help: its peers and the routers pass it over by themselves.
//
// Invariant: a process is ended only for time in which it could have beaten and did not. Time counts look by look,
// so none passes while the parent is paused, and a look does not count if the process is waiting for a core.
// Whatever else may fool that, patience doubles with each ending in a row after the first few, so there is no loop.
const (
	frozenLook  = 100 * time.Millisecond
	frozenAfter = time.Second
	// A process that works on a core without beating gets this many times as long, since it may only have much to do.
	busyAllowance = 5
	// A process whose successor could not do its work gets this much more. A node that renews every 10 s still has time to go elsewhere.
	irreplaceableAllowance = 14 * time.Second
	// hastyEndings in a row leave the patience as it is. A run of soundRun ends the row.
	hastyEndings = 3
	soundRun     = 10 * time.Minute
)

// A sighting is what one look at a process finds.
type sighting struct {
	beaten        bool
	irreplaceable bool          // as that beat says
	runnable      bool          // a thread is on a core, or waits for one
	worked        time.Duration // on cores, since the last look
}

// A Watchdog judges the runs of one program. The zero value is ready.
type Watchdog struct {
	endings int // in a row

	// Of the present run:
	sound  time.Duration // in which it has beaten. It is not judged before its first beat
	silent time.Duration // that counts against it, since its last
	spare  time.Duration // that its last beat asked for
	beats  atomic.Pointer[pulse]
}

func (w *Watchdog) newRun() { w.sound, w.silent = 0, 0 }

// frozen takes one look, and reports whether the run must be ended.
func (w *Watchdog) frozen(s sighting) bool {
	switch {
	case s.beaten:
		if w.sound, w.silent = w.sound+frozenLook, 0; w.sound >= soundRun {
			w.endings = 0
		}
		if w.spare = 0; s.irreplaceable {
			w.spare = irreplaceableAllowance
		}
	case w.sound == 0:
	case s.runnable:
		w.silent += min(s.worked, frozenLook) / busyAllowance
	default:
		w.silent += frozenLook
	}
	if w.silent < frozenAfter<<max(w.endings+1-hastyEndings, 0)+w.spare {
		return false
	}
	w.endings++
	return true
}

// Run runs a command to its end, and watches it until ctx ends. It calls started once there is a process.
func (w *Watchdog) Run(ctx context.Context, cmd *exec.Cmd, log *slog.Logger, started func(*os.Process)) (frozen bool, err error) {
	beats, err := attachPulse(cmd)
	if err != nil {
		return false, err
	}
	defer beats.Close()
	if err := cmd.Start(); err != nil {
		return false, err
	}
	started(cmd.Process)
	return w.watchUntil(ctx, cmd.Wait, cmd.Process, beats, log)
}

// Bequeath returns an open file that outlasts an exec, with which the next program can Resume the present run. It is 0 if there is none to watch.
func (w *Watchdog) Bequeath() (file int, revoke func()) {
	if beats := w.beats.Load(); beats != nil {
		if raw, err := beats.in.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { file, _ = syscall.Dup(int(fd)) }) // fails if the run has ended
		}
	}
	if file <= 0 {
		return 0, func() {}
	}
	return file, func() { _ = syscall.Close(file) }
}

// Resume is Run for a child that this process started before an exec.
func (w *Watchdog) Resume(ctx context.Context, child *os.Process, file int, log *slog.Logger) error {
	wait := func() error {
		state, err := child.Wait()
		if err == nil && !state.Success() {
			err = &exec.ExitError{ProcessState: state}
		}
		return err
	}
	if file == 0 {
		return wait()
	}
	in := os.NewFile(uintptr(file), "pulse")
	defer in.Close()
	_, err := w.watchUntil(ctx, wait, child, &pulse{in: in}, log)
	return err
}

func (w *Watchdog) watchUntil(ctx context.Context, wait func() error, process *os.Process, beats *pulse, log *slog.Logger) (frozen bool, err error) {
	w.beats.Store(beats)
	running, ended := context.WithCancel(ctx)
	verdict := make(chan bool)
	go func() { verdict <- w.watch(running, process, beats, log) }()
	err = wait()
	ended()
	return <-verdict, err
}

// watch ends a run that freezes before ctx ends.
func (w *Watchdog) watch(ctx context.Context, process *os.Process, pulse *pulse, log *slog.Logger) (frozen bool) {
	w.newRun()
	var before time.Duration // its time on cores at the last look, if that found no beat
	for pause.For(ctx, frozenLook) {
		var s sighting
		var used time.Duration
		if s.beaten, s.irreplaceable = pulse.felt(); !s.beaten {
			if s.runnable, used = schedulingOf(process.Pid); before > 0 {
				s.worked = used - before
			}
		}
		if before = used; w.frozen(s) {
			_ = process.Signal(syscall.SIGQUIT) // one that can still run prints its stacks. A signal fails only if it has gone
			pause.For(ctx, frozenLook)
			_ = process.Kill()
			log.Warn("a process made no progress, and was ended so that its clients leave", "for", w.silent, "times_in_a_row", w.endings)
			return true
		}
	}
	return false
}

// schedulingOf reports whether a process wants a core, and how long it has had one. Where there is no /proc it finds neither.
func schedulingOf(pid int) (runnable bool, used time.Duration) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil { // or it has just ended
			runnable = runnable || stat.State == "R"
			used += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return runnable, used
}
