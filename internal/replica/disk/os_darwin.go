package disk

import "syscall"

// ErrBadStructure is how a file system reports damage to its own records.
const ErrBadStructure = syscall.EIO

// Push is a whole sync here: macOS cannot write out a file's data alone.
func (f osFile) Push() error { return f.Sync() }

// Uncache does nothing: macOS takes no such advice.
func (osFile) Uncache(int64) {}

const directFlag = 0
