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

// A beat is a byte.
const (
	plainBeat byte = iota
	irreplaceableBeat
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

// felt reports whether the process has beaten since the last call, and whether its last beat called it irreplaceable. It asks the kernel and waits for nothing,
// so a parent that was itself paused or starved misses no beat.
func (p *pulse) felt() (beaten, irreplaceable bool) {
	raw, err := p.in.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { // os.Pipe has made it non-blocking
			var beats [1024]byte
			for n, _ := syscall.Read(int(fd), beats[:]); n > 0; n, _ = syscall.Read(int(fd), beats[:]) {
				beaten, irreplaceable = true, beats[n-1] == irreplaceableBeat
			}
		})
	}
	return beaten || err != nil, irreplaceable
}

// Watched reports whether this process was started by a Watchdog.
func Watched() bool { return os.Getenv(pulseVariable) != "" }

// Inherited returns the function with which this process beats. It does nothing in one that no parent watches.
func Inherited() func() {
	beat := InheritedSaying()
	return func() { beat(false) }
}

// InheritedSaying is Inherited for a process that at times can do what a new one could not. Its parent is then more patient.
func InheritedSaying() func(irreplaceable bool) {
	if !Watched() {
		return func(bool) {}
	}
	syscall.CloseOnExec(pulseFile)
	return beatingTo(os.NewFile(pulseFile, "pulse"))
}

func beatingTo(out *os.File) func(irreplaceable bool) {
	return func(irreplaceable bool) {
		beat := plainBeat
		if irreplaceable {
			beat = irreplaceableBeat
		}
		_, _ = out.Write([]byte{beat}) // it fails once the parent has gone
	}
}
