package link

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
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

func TestAPackTooLargeIsRefused(t *testing.T) {
	if err := new(frameReader).unpack(appendPack(nil, make([]byte, maxPackBytes+1))); !errors.Is(err, ErrBadFrame) {
		t.Error(err)
	}
}

// Any bytes come back from a pack, and taken for a pack they are unpacked or refused.
func FuzzPack(f *testing.F) {
	var text []byte
	for i := range 100_000 {
		text = strconv.AppendInt(text, int64(i*i*i), 32)
	}
	f.Add(text)
	f.Add(appendPack(nil, text[:2000]))
	f.Fuzz(func(t *testing.T, input []byte) {
		var reader frameReader
		if err := reader.unpack(appendPack(nil, input)); err != nil || !bytes.Equal(reader.buf, input) {
			t.Fatalf("%d bytes came back as %d, with error %v", len(input), len(reader.buf), err)
		}
		if err := reader.unpack(input); err != nil && !errors.Is(err, ErrBadFrame) {
			t.Fatal(err)
		}
	})
}
