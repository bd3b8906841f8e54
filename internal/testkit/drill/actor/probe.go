package actor

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// A probe is a lease's worth of bytes, which come back. The first says whether to sync them to disk on the way.
const (
	probeBytes       = 540
	justEcho, doSync = 0, 1
	probeRate        = 25 // of each sort, to each address
)

// A Probe measures what the machines alone would make a renewal wait: round
// trips to the plan's Probes, with and without a sync there. No store is involved.
type Probe struct {
	env   *Env
	conns []net.Conn // for each address, one of each sort
}

// Prepare implements Actor.
func (a *Probe) Prepare(ctx context.Context, env *Env) error {
	a.env = env
	for i := range 2 * len(env.Plan.Probes) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", env.Plan.Probes[i/2])
		if err != nil {
			return fmt.Errorf("reach a probe: %w", err)
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		a.conns = append(a.conns, conn)
	}
	return nil
}

// Run implements Actor.
func (a *Probe) Run(ctx context.Context) {
	_ = Each(len(a.conns), len(a.conns), func(i int) error {
		message := [probeBytes]byte{byte(i % 2)}
		flow := a.env.Recorder.Flow([]string{justEcho: record.RoundTrips, doSync: record.Syncs}[i%2])
		first := time.Second / probeRate * time.Duration(i) / time.Duration(len(a.conns))
		_ = a.conns[i].SetDeadline(a.env.Start.Add(a.env.Plan.Length() + time.Second)) // on a closed one, the write fails
		a.env.Pace(ctx, Steady(first, a.env.Plan.Length(), probeRate), flow, func(due time.Time) {
			_, err := a.conns[i].Write(message[:])
			if err == nil {
				_, err = io.ReadFull(a.conns[i], message[:])
			}
			if err != nil {
				flow.Finish(due, record.Unknown, "no echo")
			} else {
				flow.Finish(due, record.Stored, "")
			}
		})
		return nil
	})
}

// Settle implements Actor.
func (a *Probe) Settle(context.Context) {}

// ServeProbes answers probes until ctx ends. It syncs a small file in dir, which has no name there.
func ServeProbes(ctx context.Context, listener net.Listener, dir string) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	file, err := os.CreateTemp(dir, "probe-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			for echo(conn, file) == nil {
			}
		}()
	}
}

func echo(conn net.Conn, file *os.File) error {
	var message [probeBytes]byte
	if _, err := io.ReadFull(conn, message[:]); err != nil {
		return err
	}
	if message[0] == doSync {
		if _, err := file.WriteAt(message[:], 0); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	_, err := conn.Write(message[:])
	return err
}
