package plane

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/wire/pause"
)

const startLimit = 3 * time.Minute

// A Role is the part of the control plane that a process belongs to.
type Role string

// The roles.
const (
	Store       Role = "store"
	APIServer   Role = "apiserver"
	Gateway     Role = "gateway"
	Controllers Role = "controllers"
	Scheduler   Role = "scheduler"
)

func (r Role) numbered(index int) string { return fmt.Sprint(r, "-", index+1) }

// A process is one server, through all its restarts. It is safe for concurrent use.
type process struct {
	role      Role
	name, log string
	argv      []string

	mu       sync.Mutex
	run      *run     // the latest
	env      []string // for the next run, beyond the drill's own
	heldDown bool     // by a fault, so that it is not started again
	struck   bool     // a fault has told this run to end
}

type run struct {
	*os.Process
	ended chan struct{}
}

func (r *run) hasEnded() bool {
	select {
	case <-r.ended:
		return true
	default:
		return false
	}
}

func (p *process) latest() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run
}

func (p *process) startLocked() error {
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.argv[0], p.argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), p.env...)
	if err := cmd.Start(); err != nil {
		return err
	}
	r := &run{cmd.Process, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // the log says why
		close(r.ended)
	}()
	p.run, p.struck = r, false
	return nil
}

// worker returns the pid of a child, such as the process in which a gateway serves, or else the process's own.
func (p *process) worker() int {
	pid := p.latest().Pid
	all, _ := procfs.AllProcs() // none, where there is no /proc
	for _, other := range all {
		if stat, err := other.Stat(); err == nil && stat.PPID == pid {
			return other.PID
		}
	}
	return pid
}

// processes runs programs, each with its log in a directory. It is safe for concurrent use.
type processes struct {
	dir  string
	cpus map[Role]string

	mu      sync.Mutex
	started []*process
}

func (ps *processes) start(role Role, argv ...string) error {
	return ps.startOn(ps.cpus[role], role, argv...)
}

// startOn takes a list for taskset, or "" for all cores.
func (ps *processes) startOn(cpus string, role Role, argv ...string) error {
	if cpus != "" {
		argv = append([]string{"taskset", "--cpu-list", cpus}, argv...)
	}
	name := role.numbered(len(ps.of(role)))
	p := &process{role: role, name: name, log: filepath.Join(ps.dir, name+".log"), argv: argv}
	if err := p.startLocked(); err != nil { // nobody else has it yet
		return err
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.started = append(ps.started, p)
	return nil
}

func (ps *processes) all() []*process {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Clone(ps.started)
}

func (ps *processes) of(role Role) []*process {
	return slices.DeleteFunc(ps.all(), func(p *process) bool { return p.role != role })
}

// await polls ready until it succeeds, or a process has ended.
func (ps *processes) await(ctx context.Context, role Role, ready func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for {
		err := ready(ctx)
		if err == nil {
			return nil
		}
		if err := ps.checkRunning(); err != nil {
			return err
		}
		if !pause.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the %s did not become ready: %w", role, err)
		}
	}
}

func (ps *processes) checkRunning() error {
	for _, p := range ps.all() {
		if p.latest().hasEnded() {
			log, _ := os.ReadFile(p.log) // it only adds to the error
			return fmt.Errorf("a process of the %s has ended, and its log ends with %q", p.role, log[max(0, len(log)-1000):])
		}
	}
	return nil
}

// stop ends the processes, the last first. Only the store is asked, since it has processes of its own to end.
func (ps *processes) stop() {
	for _, p := range slices.Backward(ps.all()) {
		signal := syscall.SIGKILL
		if p.role == Store {
			signal = syscall.SIGTERM
		}
		_ = p.latest().Signal(signal) // it may have ended already
	}
	for _, p := range ps.all() {
		<-p.latest().ended
	}
}
