package disk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// HasVolatile reports whether the system has files that outlive a process and end with the machine.
const HasVolatile = runtime.GOOS == "linux"

// VolatilePath returns where this user's volatile file for a key is.
func VolatilePath(key, suffix string) string {
	sum := sha256.Sum256([]byte(key))
	return fmt.Sprintf("/dev/shm/keyspace-%d-%x%s", os.Geteuid(), sum[:12], suffix)
}

// OpenOwn opens or makes a private file in a directory that other users may
// write to, and refuses one that they have put there.
func OpenOwn(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		err = fmt.Errorf("%s belongs to another user", path)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}
