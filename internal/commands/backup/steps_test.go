package backup

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A slowBuffer takes a time for each call.
type slowBuffer struct {
	bytes bytes.Buffer
	takes time.Duration
}

func (b *slowBuffer) Read(p []byte) (int, error) {
	time.Sleep(b.takes)
	return b.bytes.Read(p)
}

func (b *slowBuffer) Write(p []byte) (int, error) {
	time.Sleep(b.takes)
	return b.bytes.Write(p)
}

func TestOnlyASlowReplicaCountsAsSilentAndNoSlowStorage(t *testing.T) {
	state := bytes.Repeat([]byte("state"), stepBytes/2)
	for _, c := range []struct{ replica, storage time.Duration }{{0, 2 * maxSilence}, {2 * maxSilence, 0}} {
		synctest.Test(t, func(t *testing.T) {
			var silent atomic.Bool
			from, to := &slowBuffer{*bytes.NewBuffer(state), c.replica}, &slowBuffer{takes: c.storage}
			copied, err := copyInSteps(to, from, time.AfterFunc(maxSilence, func() { silent.Store(true) }))
			if !errors.Is(err, io.EOF) || copied != int64(len(state)) || !bytes.Equal(to.bytes.Bytes(), state) || silent.Load() != (c.replica > 0) {
				t.Errorf("%+v: %d bytes were copied, silent is %t, and the error %v", c, copied, silent.Load(), err)
			}
		})
	}
}
