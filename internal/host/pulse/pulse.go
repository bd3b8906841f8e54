// Package pulse lets a parent judge a process by its progress, and end it if it freezes.
package pulse

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
)

// A process shows its parent that it makes progress by writing to a pipe that it inherits.
// Unlike a port, that needs no certificate, no free file and no network.
const (
	pulseVariable = "KEYSPACE_PULSE" // set if pulseFile is that pipe
	pulseFile     = 3
)

// A pulse is the parent's side of that pipe.
type pulse struct{ in, out *os.File }

// attachPulse gives a pipe to a command that has not started.
func attachPulse(cmd *exec.Cmd) (*pulse, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	cmd.ExtraFiles, cmd.Env = []*os.File{out}, append(cmd.Environ(), pulseVariable+"=1")
	return &pulse{in, out}, nil
}

func (p *pulse) Close() error { return errors.Join(p.in.Close(), p.out.Close()) }

// felt reports whether the process has beaten since the last call. It asks the kernel and waits for nothing,
// so a parent that was itself paused or starved misses no beat.
func (p *pulse) felt() (beaten bool) {
	raw, err := p.in.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { // os.Pipe has made it non-blocking
			var beats [1024]byte
			for n, _ := syscall.Read(int(fd), beats[:]); n > 0; n, _ = syscall.Read(int(fd), beats[:]) {
				beaten = true
			}
		})
	}
	return beaten || err != nil
}

// Watched reports whether this process was started by a Watchdog.
func Watched() bool { return os.Getenv(pulseVariable) != "" }

// Inherited returns the function with which this process beats. It does nothing in one that no parent watches.
func Inherited() func() {
	if !Watched() {
		return func() {}
	}
	syscall.CloseOnExec(pulseFile)
	out := os.NewFile(pulseFile, "pulse")
	return func() { _, _ = out.Write([]byte{0}) } // it fails once the parent has gone
}
