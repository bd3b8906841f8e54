package link

import (
	"testing"
	"time"
)

func TestAPingFollowsALoneWriteOnlyWhilePacketsAreLost(t *testing.T) {
	dialer, listener, err := connect(t, acceptAll)
	if err != nil {
		t.Fatal(err)
	}
	dialer.writing.Lock()
	defer dialer.writing.Unlock() // which keeps out the pings of an idle connection
	t.Cleanup(func() { lossyUntil.Store(0) })
	frame, last := appendFrame(nil, 1, payloadOf([]byte("answer"))), appendFrame(nil, 2, payloadOf(nil))
	for _, c := range []struct {
		name                string
		remote, lossy, busy bool
		pings               int
	}{
		{name: "sound", remote: true},
		{name: "lossy", remote: true, lossy: true, pings: 1},
		{name: "lossy and busy", remote: true, lossy: true, busy: true},
		{name: "on one machine", lossy: true},
	} {
		lossyUntil.Store(0)
		dialer.remote, dialer.wroteBefore = c.remote, time.Time{}
		if c.lossy {
			lossyUntil.Store(int64(time.Since(epoch) + time.Hour))
		}
		if c.busy {
			dialer.wroteBefore = time.Now().Add(time.Hour)
		}
		before := listener.ReceivedBytes()
		if err := dialer.drainAndWriteLocked(frame); err != nil {
			t.Fatal(err)
		}
		if err := dialer.writeLocked(last); err != nil { // too short to be followed by a ping
			t.Fatal(err)
		}
		for _, want := range []Kind{1, 2} {
			kind, _, err := listener.Receive()
			if err != nil || kind != want {
				t.Fatalf("%s: got a frame of kind %d, and %v", c.name, kind, err)
			}
		}
		if extra := int(listener.ReceivedBytes()-before) - len(frame) - len(last); extra != c.pings*len(pingFrame) {
			t.Errorf("%s: %d bytes came beside the frames, want %d pings", c.name, extra, c.pings)
		}
	}
}
