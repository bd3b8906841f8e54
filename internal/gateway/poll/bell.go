package poll

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A bell lets a goroutine wait for a queue in Go's own poller. One that waited in the kernel would keep its thread's turn
// until Go took that away, which can take 20 ms. The bell is a second queue, which heeds the first only during a wait.
type bell struct {
	own, of *queue
	file    *os.File
	polled  syscall.RawConn
}

func newBell(of *queue) (*bell, error) {
	own, err := newQueue()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(own.add(of.file, interest{}), pollable(own.file)); err != nil {
		return nil, errors.Join(err, unix.Close(own.file))
	}
	file := os.NewFile(uintptr(own.file), "bell")
	polled, err := file.SyscallConn()
	return &bell{own, of, file, polled}, err
}

// await returns the queue's ready files once it has some, or none once the bell's file is closed.
func (b *bell) await() (ready []int) {
	// It heeds before it looks. Linux does not ring for input that came earlier, if it still has the queue listed as ready.
	b.heed(true)
	defer b.heed(false)
	_ = b.polled.Read(func(uintptr) bool { // it fails only once the file is closed
		ready = b.of.ready()
		return len(ready) > 0
	})
	return ready
}

func (b *bell) heed(input bool) {
	_ = b.own.change(b.of.file, interest{input: input}) // it was added
}
