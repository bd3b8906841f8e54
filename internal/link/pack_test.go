package link

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

// A receiver may keep payloads for as long as More is true, so the next pack must not overwrite them.
func TestPackedFramesArriveWholeAndInOrder(t *testing.T) {
	dialer, listener, err := connect(t, acceptAll)
	if err != nil {
		t.Fatal(err)
	}
	dialer.packs.Store(true)
	source := rand.NewChaCha8([32]byte{2})
	random := rand.New(source)
	sent := make([][]byte, 3000)
	for i := range sent {
		sent[i] = bytes.Repeat([]byte{byte(i)}, random.IntN(1<<random.IntN(16)))
		if i/100%3 == 2 {
			_, _ = source.Read(sent[i])
		}
	}
	go func() {
		for i, p := range sent {
			if _ = dialer.QueuePaced(1, payloadOf(p)); i%20 == 19 {
				dialer.Flush()
			}
		}
	}()
	var held [][]byte
	for i := range sent {
		_, payload, err := listener.Receive()
		if err != nil {
			t.Fatal(err)
		}
		if held = append(held, payload); listener.More() {
			continue
		}
		for j, got := range held {
			if n := i + 1 - len(held) + j; !bytes.Equal(got, sent[n]) {
				t.Fatalf("frame %d differs", n)
			}
		}
		held = nil
	}
	if len(held) > 0 || listener.packed.buf == nil {
		t.Errorf("%d frames were said to have more behind them, or no pack came", len(held))
	}
}

func TestBadPacksAreRefused(t *testing.T) {
	for name, block := range map[string][]byte{
		"not zstd":  {5, 0xff, 0xff},
		"too large": packer().EncodeAll(make([]byte, maxPackBytes+1), nil),
	} {
		if err := new(frameReader).unpack(block); !errors.Is(err, ErrBadFrame) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
