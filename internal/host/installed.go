package host

import (
	"os"
	"sync/atomic"

	"example.com/keyspace.git/internal/host/build"
)

// An installation remembers the build of a program file. Every process of a machine runs that to ask, which a busy one cannot do in time at each question.
type installation struct{ last atomic.Pointer[knownProgram] }

type knownProgram struct {
	file  os.FileInfo
	build build.Info
}

func (i *installation) buildOf(program string) (build.Info, error) {
	file, _ := os.Stat(program) // running it reports a failure
	if known := i.last.Load(); known != nil && sameFile(known.file, file) && known.file.Mode() == file.Mode() {
		return known.build, nil
	}
	info, err := build.Of(program)
	if err == nil {
		i.last.Store(&knownProgram{file, info})
	}
	return info, err
}
