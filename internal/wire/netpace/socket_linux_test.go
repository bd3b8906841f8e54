package netpace

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// connect returns a server's end, with its Pacer, and a client's. Another loopback address stands for another machine.
func connect(t *testing.T, priority Priority, from string) (pacer *Pacer, server, client net.Conn) {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	client, err = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", l.Addr().String())
	must(t, err)
	server, err = l.Accept()
	must(t, err)
	t.Cleanup(func() { _, _ = server.Close(), client.Close() })
	return New(server, priority, nil), server, client
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestUrgentAndLocalSocketsAreLeftAlone(t *testing.T) {
	for priority, from := range map[Priority]string{Urgent: "127.0.0.2", Spare: "127.0.0.1"} {
		if pacer, _, _ := connect(t, priority, from); pacer != nil {
			t.Errorf("a socket of priority %d from %s is paced", priority, from)
		}
	}
}

func TestTheKernelTakesLimitsAndLiftsThem(t *testing.T) {
	pacer, _, _ := connect(t, Spare, "127.0.0.2")
	socket := pacer.socket
	for limit, want := range map[float64]uint64{5e6: 5e6, unlimited: 1<<64 - 1} {
		must(t, limitRate(socket, limit))
		must(t, socket.Control(func(fd uintptr) {
			rate, _ := unix.GetsockoptUint64(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
			if rate != want {
				t.Errorf("a limit of %.0f gave a rate of %d", limit, rate)
			}
		}))
	}
}

func TestWatchingEndsWhenASocketFallsQuiet(t *testing.T) {
	pacer, server, client := connect(t, Spare, "127.0.0.2")
	go func() { _, _ = io.Copy(io.Discard, client) }()
	for range 2 {
		pacer.Count(4 * wakeBytes)
		_, err := server.Write(make([]byte, 4*wakeBytes))
		must(t, err)
		for deadline := time.Now().Add(time.Minute); pacer.unwatched.Load() != 0; time.Sleep(stepEvery) {
			if time.Now().After(deadline) {
				t.Fatal("it is still watched")
			}
		}
	}
	if s, err := inspect(pacer.socket); err != nil || s.acknowledged == 0 || s.shortest == 0 || s.segmentBytes == 0 {
		t.Errorf("the kernel said %+v, %v", s, err)
	}
}

func TestASocketIsHeldBackOnlyWhileItsPeerLags(t *testing.T) {
	pacer, server, client := connect(t, Steady, "127.0.0.2")
	await := func(want bool) {
		for deadline := time.Now().Add(time.Minute); pacer.HeldBack() != want; time.Sleep(stepEvery) {
			if time.Now().After(deadline) {
				t.Fatalf("HeldBack never reported %v", want)
			}
		}
	}
	const size = 16 << 20
	go func() { _, _ = server.Write(make([]byte, size)) }()
	_, err := client.Read(make([]byte, 1)) // a socket that stays quiet for 50 ms after the count is no longer watched
	must(t, err)
	pacer.Count(size)
	await(true)
	go func() { _, _ = io.Copy(io.Discard, client) }()
	await(false)
}
