// Package inplace rewrites an operator's file for those who could read it before.
package inplace

import (
	"io/fs"
	"os"
	"syscall"

	"github.com/google/renameio/v2"
)

// Write replaces a file atomically, and keeps its mode. It keeps its owner and group as far as the caller may, so that root does not lock a service out.
// A new file gets the given mode.
func Write(name string, content []byte, mode fs.FileMode) error {
	file, err := renameio.NewPendingFile(name, renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if old, err := os.Stat(name); err == nil {
		owner := old.Sys().(*syscall.Stat_t)
		_ = file.Chown(-1, int(owner.Gid))
		_ = file.Chown(int(owner.Uid), -1)
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
