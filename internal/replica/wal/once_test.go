package wal

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
)

func TestOnceReaderYieldsTheFile(t *testing.T) {
	content, path := make([]byte, 3*pieceBytes+1), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, size := range []int{0, 1, pieceBytes, pieceBytes + 1, 2 * pieceBytes, len(content)} {
		if err := os.WriteFile(path, content[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		f, err := disk.OS().Open(path)
		if err != nil {
			t.Fatal(err)
		}
		r, got := &onceReader{file: f}, bytes.Buffer{}
		if _, err := io.CopyBuffer(struct{ io.Writer }{&got}, r, make([]byte, 64<<10)); err != nil || r.Close() != nil || !bytes.Equal(got.Bytes(), content[:size]) {
			t.Errorf("%d bytes of %d, or other ones: %v", got.Len(), size, err)
		}
	}
}
