package poll

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Each byte is echoed at once, so that some arrive just as a wait begins.
func TestABellMissesNoInput(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	l, loopErr := newLoop()
	if err := errors.Join(err, loopErr); err != nil {
		t.Fatal(err)
	}
	defer l.end()
	defer l.bell.file.Close()
	near, far := os.NewFile(uintptr(pair[0]), "near"), os.NewFile(uintptr(pair[1]), "far")
	defer near.Close()
	go func() {
		defer far.Close()
		for b := []byte{0}; ; _, _ = far.Write(b) {
			if _, err := far.Read(b); err != nil {
				return
			}
		}
	}()
	b, err := []byte{0}, l.queue.add(pair[0], interest{input: true})
	for began := time.Now(); err == nil && time.Since(began) < 2*time.Second; _, err = near.Read(b) {
		_ = l.bell.file.SetReadDeadline(time.Now().Add(20 * time.Second))
		if _, err := near.Write(b); err != nil || len(l.bell.await()) == 0 {
			t.Fatal("the bell did not ring:", err)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
