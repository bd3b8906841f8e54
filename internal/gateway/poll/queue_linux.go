package poll

import (
	"golang.org/x/sys/unix"
)

// A queue is the kernel's list of a loop's sockets. One stays ready until its input has been read.
type queue struct {
	file   int
	events [mostTurns]unix.EpollEvent
	files  [mostTurns]int
}

func newQueue() (*queue, error) {
	file, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &queue{file: file}, err
}

// pollable has os.NewFile give a queue to Go's poller.
func pollable(file int) error { return unix.SetNonblock(file, true) }

func (q *queue) add(file int, to interest) error { return q.control(unix.EPOLL_CTL_ADD, file, to) }

func (q *queue) change(file int, to interest) error { return q.control(unix.EPOLL_CTL_MOD, file, to) }

func (q *queue) control(op, file int, to interest) error {
	event := unix.EpollEvent{Fd: int32(file)}
	if to.input {
		event.Events |= unix.EPOLLIN
	}
	if to.room {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(q.file, op, file, &event)
}

func (q *queue) remove(file int) {
	_ = unix.EpollCtl(q.file, unix.EPOLL_CTL_DEL, file, nil) // it was added
}

// ready returns a list that the next call overwrites.
func (q *queue) ready() []int {
	n := readyNow(q.file, q.events[:])
	for i := range n {
		q.files[i] = int(q.events[i].Fd)
	}
	return q.files[:n]
}
