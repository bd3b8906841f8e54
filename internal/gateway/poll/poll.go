// Package poll reads many sockets on few goroutines.
//
// A goroutine for each connection costs a wake-up and a cold stack for every request, and a stack to visit in every collection.
// Here a loop asks the kernel which of its sockets are ready, and gives each a short turn. That is a round. Nothing that runs in a
// turn may wait, so no request stays unread for longer than a round. journal/gateway-loops.md has what this gains.
package poll

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// BufferBytes is the size of the buffer that an owner is lent, and about the most that it may read in a turn.
	BufferBytes = 64 << 10
	mostTurns   = 4096 // in a round
	// After so many turns a loop lets other goroutines run, and gives its hurried sockets a turn.
	turnsInARow = 32
	// A loop that has found several sockets ready begins its next round no sooner than this, so that they share one wake-up, and one write to each router.
	// The more sockets it has, the more that saves. A few clients that wait for each answer would only be slowed.
	restPerSocket       = 2 * time.Microsecond
	leastRest, mostRest = 500 * time.Microsecond, 2 * time.Millisecond
)

// An Owner uses a Socket. Its methods run on one loop, and must not wait.
type Owner interface {
	// Turn reads until ErrNoInput, and reports whether the socket should stay open. A socket also gets one when it is adopted, and when its backlog has left.
	Turn(buffer []byte) (open bool)
	// Closed follows the last turn.
	Closed()
}

// Loops share out sockets. They are safe for concurrent use.
type Loops struct {
	all  []*loop
	next atomic.Uint32
}

type loop struct {
	queue, express *queue // of all its sockets, and of those that are hurried
	bell           *bell
	inRound        sync.Mutex
	lag            atomic.Int64

	mu      sync.Mutex
	sockets map[int]*Socket // by file; nil once the loop has ended
}

// Start runs so many loops. When ctx ends they close their sockets.
func Start(ctx context.Context, count int) (*Loops, error) {
	loops := new(Loops)
	for range count {
		l, err := newLoop()
		if err != nil {
			return nil, fmt.Errorf("poll sockets: %w", err)
		}
		loops.all = append(loops.all, l)
		go l.run(ctx)
	}
	return loops, nil
}

func newLoop() (*loop, error) {
	queue, err := newQueue()
	express, expressErr := newQueue()
	if err := errors.Join(err, expressErr); err != nil {
		return nil, err
	}
	bell, err := newBell(queue)
	return &loop{queue: queue, express: express, bell: bell, sockets: map[int]*Socket{}}, err
}

// Adopt takes a socket away from Go's own poller, and gives its owner turns. After an error the socket is closed, and the owner gets no call.
func (ls *Loops) Adopt(s *Socket, owner Owner) error {
	file, err := detach(s.Conn.(*net.TCPConn))
	if err != nil {
		return err
	}
	l := ls.all[ls.next.Add(1)%uint32(len(ls.all))]
	l.mu.Lock()
	defer l.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err = net.ErrClosed; l.sockets != nil && !s.ended {
		err = l.queue.add(file, interest{true, true})
	}
	if err != nil {
		return errors.Join(err, unix.Close(file))
	}
	s.queue, s.express, s.file, s.owner, s.interest, l.sockets[file] = l.queue, l.express, file, owner, interest{true, true}, s
	return nil
}

// detach closes a connection, and returns another file for its socket.
func detach(tcp *net.TCPConn) (file int, err error) {
	defer tcp.Close()
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(own uintptr) { file, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return file, errors.Join(closed, err)
}

// Lag returns how long a socket has lately had to wait for its turn, in the mean over the loops.
func (ls *Loops) Lag() (lag time.Duration) {
	for _, l := range ls.all {
		lag += time.Duration(l.lag.Load())
	}
	return lag / time.Duration(len(ls.all))
}

// AwaitRounds returns once the rounds under way have ended.
func (ls *Loops) AwaitRounds() {
	for _, l := range ls.all {
		l.round(nil, nil)
	}
}

func (l *loop) run(ctx context.Context) {
	defer l.end()
	context.AfterFunc(ctx, func() { _ = l.bell.file.Close() }) // it holds nothing
	buffer := make([]byte, BufferBytes)
	for ctx.Err() == nil {
		ready := l.queue.ready()
		if len(ready) == 0 {
			l.lag.Store(0)
			ready = l.bell.await()
		}
		began := time.Now()
		l.round(ready, buffer)
		if rest := l.shortestRound() - time.Since(began); rest > 0 && len(ready) > 1 {
			time.Sleep(rest)
		} else {
			runtime.Gosched() // for the goroutines that the turns have woken
		}
		l.lag.Store(int64(time.Since(began)))
	}
}

func (l *loop) shortestRound() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(max(time.Duration(len(l.sockets))*restPerSocket, leastRest), mostRest)
}

func (l *loop) round(ready []int, buffer []byte) {
	l.inRound.Lock()
	defer l.inRound.Unlock()
	for len(ready) > turnsInARow {
		l.turns(ready[:turnsInARow], buffer)
		ready = ready[turnsInARow:]
		l.turns(l.express.ready(), buffer)
		runtime.Gosched()
	}
	l.turns(ready, buffer)
}

func (l *loop) turns(files []int, buffer []byte) {
	for _, file := range files {
		l.mu.Lock()
		s := l.sockets[file]
		l.mu.Unlock()
		if s != nil && !s.turn(buffer) {
			l.mu.Lock()
			delete(l.sockets, file)
			l.mu.Unlock()
			s.release()
		}
	}
}

func (l *loop) end() {
	l.mu.Lock()
	sockets := l.sockets
	l.sockets = nil
	l.mu.Unlock()
	for _, s := range sockets {
		s.release()
	}
	_, _ = unix.Close(l.queue.file), unix.Close(l.express.file) // they hold nothing
}
