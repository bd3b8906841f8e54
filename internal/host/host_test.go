package host

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLogLinesAreBounded(t *testing.T) {
	name := filepath.Join(t.TempDir(), "x.log")
	log := newLogFile(name)
	if _, err := log.Write(bytes.Repeat([]byte("x"), 1<<20)); err != nil {
		t.Fatal(err)
	}
	log.Close()
	<-log.done
	if text, err := os.ReadFile(name); err != nil || len(text) != maxLineBytes+1 {
		t.Errorf("the log has %d bytes, error %v", len(text), err)
	}
}

func TestReservedRangesDoNotOverlap(t *testing.T) {
	seen := map[int]bool{}
	for range 12 {
		port, reservation, err := ReservePorts()
		if err != nil || seen[port] {
			t.Fatalf("port %d, error %v", port, err)
		}
		defer reservation.Close()
		seen[port] = true
	}
}

// startIdle starts a cluster whose processes exit at once: these tests are about what comes before.
func startIdle(t *testing.T, dir string, port int) error {
	t.Helper()
	local, err := StartLocal(t.Context(), LocalOptions{Executable: "true", Dir: dir, Port: port, NoRestart: true})
	if err == nil {
		local.Stop()
		err = Release(dir)
	}
	return err
}

func TestFounding(t *testing.T) {
	dir := t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	check(os.MkdirAll(filepath.Join(dir, "data", "pods-1", "half-made"), 0o700))
	if err := startIdle(t, dir, 0); err == nil || !exists("data/pods-1/half-made") {
		t.Fatalf("data of unknown origin was founded over: %v", err)
	}
	check(os.WriteFile(filepath.Join(dir, foundingMark), nil, 0o600))
	check(startIdle(t, dir, 0))
	if exists("data/pods-1/half-made") || !exists("data/pods-2") || exists(foundingMark) {
		t.Fatal("an interrupted founding was not done again")
	}
	check(os.RemoveAll(filepath.Join(dir, "data")))
	check(startIdle(t, dir, 0))
	if exists("data/pods-2") {
		t.Fatal("wiped replicas were founded again")
	}
}

func TestATakenPortStopsEverything(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	if err := startIdle(t, t.TempDir(), port); err == nil || !strings.Contains(err.Error(), "cannot have its port") {
		t.Errorf("got %v", err)
	}
}

func TestAStartWaitsForThePortOfAProcessThatIsEnding(t *testing.T) {
	port, reservation, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	listener, err := net.Listen("tcp", loopbackAddress(port))
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(lockTimeout/8, func() { listener.Close() })
	if err := startIdle(t, t.TempDir(), port); err != nil {
		t.Error(err)
	}
}
