package poll

import (
	"errors"

	"golang.org/x/sys/unix"
)

// A queue is what it is in queue_linux.go.
type queue struct {
	file   int
	events [mostTurns]unix.Kevent_t
}

func newQueue() (*queue, error) {
	file, err := unix.Kqueue()
	return &queue{file: file}, err
}

func pollable(file int) error {
	if err := unix.SetNonblock(file, true); !errors.Is(err, unix.ENOTTY) { // which a kqueue says after it has taken the flag
		return err
	}
	return nil
}

func (q *queue) add(file int, to interest) error { return q.change(file, to) }

func (q *queue) change(file int, to interest) error {
	flags := map[bool]uint16{true: unix.EV_ADD | unix.EV_ENABLE, false: unix.EV_ADD | unix.EV_DISABLE}
	_, err := unix.Kevent(q.file, []unix.Kevent_t{
		{Ident: uint64(file), Filter: unix.EVFILT_READ, Flags: flags[to.input]},
		{Ident: uint64(file), Filter: unix.EVFILT_WRITE, Flags: flags[to.room]},
	}, nil, nil)
	return err
}

func (q *queue) remove(file int) { _ = q.change(file, interest{}) } // it was added

func (q *queue) ready() (files []int) {
	n, _ := unix.Kevent(q.file, nil, q.events[:], new(unix.Timespec)) // only a signal makes it fail
	for i := range n {
		files = append(files, int(q.events[i].Ident))
	}
	return files
}
