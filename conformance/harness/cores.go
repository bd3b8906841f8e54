package harness

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// ClusterCores is what New takes for a test that has not called Cores. One is enough for a cluster with no steady load.
// A package whose clusters all need more sets it before its tests run.
var ClusterCores = 1

var (
	holders sync.Map     // the locks of the tests that hold cores, by name
	waiting atomic.Int64 // how many tests wait for cores
)

// Cores waits until so many of the cores that the test may run on are held by no other test of this checkout, and holds them until the test ends.
// If the test may run on fewer, it takes them all. No process is pinned: the clusters that run together just need no more than there is.
//
// Call it after t.Parallel, and before the first cluster. It does nothing if the test, or one that it is part of, holds cores already.
func Cores(t testing.TB, count int) {
	t.Helper()
	if holdsCores(t) {
		return
	}
	// go test runs a test's parallel subtests only after other tests have had their turn. If all that run are waiting here, then
	// every holder is such a test. Its cluster is idle, and its subtests could never begin if it kept its cores.
	if waiting.Add(1) >= int64(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int)) {
		for name := range holders.Range {
			giveCores(name)
		}
	}
	locks, err := takeCores(count)
	waiting.Add(-1)
	if err != nil {
		t.Fatal(err)
	}
	holders.Store(t.Name(), locks)
	t.Cleanup(func() { giveCores(t.Name()) })
}

func giveCores(holder any) {
	if locks, held := holders.LoadAndDelete(holder); held {
		release(locks.([]*os.File)...)
	}
}

func holdsCores(t testing.TB) bool {
	for name := range holders.Range {
		if strings.HasPrefix(t.Name()+"/", name.(string)+"/") {
			return true
		}
	}
	return false
}

// takeCores locks a file for each core, so that packages which run at once count together.
// Only the test that has the turn gathers cores, so two cannot each hold half of what they need, and small tests cannot starve a large one.
func takeCores(count int) (locks []*os.File, err error) {
	free, coresErr := allowedCores()
	root, rootErr := checkout()
	dir := filepath.Join(root, "bin", "test", "cores")
	if err := errors.Join(coresErr, rootErr); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	turnInProcess.Lock()
	defer turnInProcess.Unlock()
	turn, err := lock(filepath.Join(dir, fmt.Sprint("turn-", free[0])), 0)
	if err != nil {
		return nil, err
	}
	defer release(turn)
	for count = min(count, len(free)); ; time.Sleep(20 * time.Millisecond) {
		free = slices.DeleteFunc(free, func(core int) bool {
			if len(locks) == count || err != nil {
				return false
			}
			file, lockErr := lock(filepath.Join(dir, fmt.Sprint(core)), syscall.LOCK_NB)
			if lockErr == nil {
				locks = append(locks, file)
			} else if !errors.Is(lockErr, syscall.EWOULDBLOCK) {
				err = lockErr
			}
			return lockErr == nil
		})
		if err != nil {
			release(locks...)
			return nil, err
		}
		if len(locks) == count {
			return locks, nil
		}
	}
}

// turnInProcess keeps a process's waiting tests off threads of their own, and in order.
var turnInProcess sync.Mutex

func lock(name string, flags int) (*os.File, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		release(file)
		return nil, err
	}
	return file, nil
}

func release(locks ...*os.File) {
	for _, file := range locks {
		_ = file.Close() // nothing was written
	}
}
