package replica

import (
	"os"

	"example.com/keyspace.git/internal/replica/disk"
)

// A sizedDisk holds nothing but one replica's directory, so that no test depends on how full its machine's disk is.
type sizedDisk struct {
	disk.FS
	size int64
}

func (d sizedDisk) Free(dir string) (int64, error) {
	entries, err := os.ReadDir(dir)
	free := d.size
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // or it has just been removed
			free -= info.Size()
		}
	}
	return max(0, free), err
}
