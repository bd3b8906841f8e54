package adminapi

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

const (
	// releaseTimeout covers a command that was just interrupted, and has not been missed yet.
	releaseTimeout = 2 * time.Second
	relockEvery    = 200 * time.Millisecond
)

// lockKeepAlive gives a silent supervisor up well before its admin server does the same to the command.
var lockKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 5}

var (
	errTaken    = errors.New("another command is changing the cluster")
	errLockLost = errors.New("the supervisors of most replicas have stopped or are out of reach, so another command could start: run this one again to go on")
)

// A Lock keeps other commands out. It is a request that stays open at each supervisor, and is made again
// when one restarts. It is taken only if no supervisor that answers has another command's, and it
// lasts only while those that have it run most of the cluster's replicas. Once lost, it stays lost.
type Lock struct {
	ctx     context.Context // ends when it is lost or closed
	end     context.CancelCauseFunc
	keeping sync.WaitGroup
	all     int // replicas

	mu    sync.Mutex
	held  int // replicas on the machines that have it
	taken bool
}

// Lock takes the lock of a cluster at machines, which include all of its own.
func (c *Client) Lock(ctx context.Context, cluster *topology.Cluster, machines []*topology.Machine) (*Lock, error) {
	replicas := map[string]int{}
	for _, p := range cluster.Processes() {
		if p.Kind == topology.ReplicaKind {
			replicas[p.Machine.Name]++
		}
	}
	dialer := net.Dialer{KeepAliveConfig: lockKeepAlive}
	locker := *c
	locker.http = &http.Client{Transport: &http.Transport{TLSClientConfig: c.Trust.ClientTLS(), DialContext: dialer.DialContext, DisableKeepAlives: true}}
	for began := time.Now(); ; time.Sleep(mathrand.N(relockEvery)) { // so that one of two that start together wins
		l, err := locker.tryLock(ctx, machines, replicas)
		if !errors.Is(err, errTaken) || time.Since(began) > releaseTimeout {
			return l, err
		}
	}
}

func (c *Client) tryLock(ctx context.Context, machines []*topology.Machine, replicas map[string]int) (*Lock, error) {
	l, path, answers := &Lock{}, "/lock?holder="+rand.Text(), make(chan error, len(machines))
	l.ctx, l.end = context.WithCancelCause(context.WithoutCancel(ctx)) // an interrupted command may still have a step to finish
	for _, n := range replicas {
		l.all += n
	}
	for _, m := range machines {
		var first sync.Once
		l.keeping.Go(func() {
			l.keep(c, m.AdminAddress, path, replicas[m.Name], func(err error) { first.Do(func() { answers <- err }) })
		})
	}
	if err := l.take(ctx, answers); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// take waits for each machine's first answer.
func (l *Lock) take(ctx context.Context, answers chan error) error {
	waiting, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	failure := errors.New("the others do not answer")
	for range cap(answers) {
		select {
		case err := <-answers:
			if refusal := new(refusal); errors.As(err, &refusal) && refusal.status == http.StatusConflict {
				return errTaken
			} else if err != nil {
				failure = err
			}
		case <-waiting.Done():
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken = 2*l.held > l.all; !l.taken && ctx.Err() == nil {
		return fmt.Errorf("this needs the supervisors of most replicas, to keep other commands out, and has those of %d of %d: start `keyspace host` or `keyspace up` for the rest: %w",
			l.held, l.all, failure)
	}
	return ctx.Err()
}

func (l *Lock) keep(c *Client, address, path string, replicas int, answered func(error)) {
	for l.ctx.Err() == nil {
		reply, err := c.Do(l.ctx, http.MethodPost, address, path, nil)
		if err == nil {
			l.count(replicas)
			answered(nil)
			_, _ = io.Copy(io.Discard, reply) // it ends only with the connection
			l.count(-replicas)
			_ = reply.Close()
		}
		answered(err)
		select {
		case <-l.ctx.Done():
		case <-time.After(relockEvery):
		}
	}
}

func (l *Lock) count(replicas int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held += replicas; l.taken && 2*l.held <= l.all {
		l.end(errLockLost)
	}
}

// Err is nil while the lock is held.
func (l *Lock) Err() error { return context.Cause(l.ctx) }

// Guard returns a context that ends with ctx, or with the lock.
func (l *Lock) Guard(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { cancel(l.Err()) })
	return ctx
}

// Close lets other commands in.
func (l *Lock) Close() {
	l.end(nil)
	l.keeping.Wait()
}
