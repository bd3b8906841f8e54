package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// HoldFile returns the path of a file that keeps a restored replica from founding its group. It still answers its peers, and can be recovered.
func HoldFile(dataDir string) string { return filepath.Join(dataDir, "hold") }

// IsHeld reports whether a replica's directory may have its HoldFile.
func IsHeld(dataDir string) bool {
	_, err := os.Stat(HoldFile(dataDir))
	return !errors.Is(err, fs.ErrNotExist)
}
