package router

import (
	"fmt"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// A router that has run out of files cannot reach a new leader or answer its
// host, and leaves new clients waiting. So clients may not have these.
const (
	ownFiles        = 128
	filesPerReplica = 8 // its links, and those that replace them
)

// clientFiles returns the open files that the clients of all ports share.
func (r *router) clientFiles() (*semaphore.Weighted, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read the limit on open files: %w", err)
	}
	files, kept := int64(min(limit.Cur, 1<<31)), int64(ownFiles)
	for _, s := range r.servedShards() {
		kept += int64(filesPerReplica * len(s.Replicas) * len(s.Groups()))
	}
	return semaphore.NewWeighted(files - min(kept, files/2)), nil
}
