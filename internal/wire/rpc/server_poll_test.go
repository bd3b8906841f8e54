package rpc

import (
	"crypto/tls"
	"testing"
	"time"
)

func TestOnlyManySlowCallsMakeAConnectionWorthPolling(t *testing.T) {
	for name, load := range map[string]struct {
		every time.Duration
		open  int
		heavy bool
	}{
		"a flood":                   {10 * time.Microsecond, 1000, true},
		"a backlog":                 {100 * time.Microsecond, 500, true},
		"callers of writes":         {100 * time.Microsecond, 100, false},
		"a lone caller":             {300 * time.Microsecond, 0, false},
		"callers of quick reads":    {20 * time.Microsecond, 64, false},
		"a few beside many waiting": {10 * time.Millisecond, 1000, false},
	} {
		p, by := pace{}, &poller{every: time.Millisecond}
		for i, start := uint32(0), time.Now(); i < 50_000; i++ {
			p.observe(start.Add(time.Duration(i)*load.every), 2*i+1, load.open, by)
		}
		if p.heavy != load.heavy {
			t.Errorf("%s: polled is %t", name, p.heavy)
		}
	}
}

// dialPolled returns a connection that is polled for an hour, however slow the machine, or until rest is called.
func dialPolled(t *testing.T, server *testServer, config *tls.Config) (conn *Conn, end *transport, rest func()) {
	conn = dial(t, server.address, config)
	begin(t, conn, methodHold, nil, 0)
	held := await(t, server.held)
	end = held.t
	held.Reply()
	await(t, begin(t, conn, methodPace, make([]byte, 4*smallReadBytes), 0))
	eventually(t, "polling", end.isPolled)
	return conn, end, func() { await(t, begin(t, conn, methodPace, nil, 0)) }
}

func (t *transport) isPolled() bool {
	t.mu.Lock()
	defer t.unlock()
	return t.polled
}

const methodPace, methodStall = "/test/Pace", "/test/Stall"

func startPolling(t *testing.T, config *tls.Config, stall chan struct{}) *testServer {
	server, l := newTestServer(t, ServerOptions{TLS: config, PollEvery: time.Millisecond}, defaultLimits), listen()
	server.Unary(methodPace, func(call *Call) {
		if call.t.in.pace = (pace{}); len(call.Body()) > 0 {
			call.t.in.pace = pace{since: time.Now().Add(time.Hour), heavy: true}
		}
		call.Reply()
	})
	server.Unary(methodStall, func(call *Call) {
		stall <- struct{}{}
		<-stall
		call.Reply()
	})
	server.address = l.Addr().String()
	go func() { _ = server.Serve(l) }()
	return server
}

func TestAPolledConnectionIsServedAndHandedBack(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		conn, end, rest := dialPolled(t, startPolling(t, config, nil), config)
		checkEchoesAtOnce(t, conn)
		checkEcho(t, conn, randomBytes(1, 1<<20))
		checkMirror(t, must(conn.NewStream(t.Context(), methodMirror)))
		rest()
		eventually(t, "the end of polling", func() bool { return !end.isPolled() })
		checkEcho(t, conn, []byte("a few bytes wake the reader again"))
	})
}

func TestAPolledClientIsHeardAndSeenToHangUp(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		server := startPolling(t, config, nil)
		conn, end, _ := dialPolled(t, server, config)
		begin(t, conn, methodHold, nil, 0)
		call, seen := await(t, server.held), make(chan bool, 1)
		if call.Tie().Line.AwaitSeen(func(open bool) { seen <- open }); !await(t, seen) {
			t.Error("the client was taken to have gone")
		}
		conn.Close()
		eventually(t, "the end of the call and of polling", func() bool { return call.Canceled() && !end.isPolled() })
		call.Reply()
	})
}

func TestAConnectionThatHoldsAPollUpDelaysNoOther(t *testing.T) {
	stall := make(chan struct{})
	defer close(stall)
	server := startPolling(t, nil, stall)
	slow, _, _ := dialPolled(t, server, nil)
	other, _, _ := dialPolled(t, server, nil)
	begin(t, slow, methodStall, nil, 0)
	await(t, stall)
	checkEchoesAtOnce(t, other)
}

func TestEachOfOverlappingPingsShowsOnlyItsOwnTime(t *testing.T) {
	server := startPolling(t, nil, nil)
	c := dialRaw(t, server.address)
	c.call(1, methodPace, make([]byte, 4*smallReadBytes))
	call, first, seen := holdAndPing(c, server, 3)
	defer call.Reply()
	eventually(t, "polling", call.t.isPolled)
	between := time.Now()
	call.conn.ProbeAgain()
	second := c.nextPing()
	do(c.WritePing(true, first))
	if await(t, seen); call.conn.Seen().Asked.After(between) {
		t.Error("the answer to the first ping passed for that to the second")
	}
	again := make(chan bool, 1)
	call.conn.AwaitSeen(func(open bool) { again <- open })
	do(c.WritePing(true, first), c.WritePing(true, second))
	if await(t, again); call.conn.Seen().Asked.Before(between) {
		t.Error("the answer to the second ping was not awaited")
	}
}
