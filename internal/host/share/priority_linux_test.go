package share

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// Niceness cannot be taken back, so each try is a process of its own.
func TestThreadsThatAreStartingGetTheLowerPriorityToo(t *testing.T) {
	const tries, threads, inChild = 100, 30, "KEYSPACE_TEST_CHILD"
	if os.Getenv(inChild) == "" {
		for range tries {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), inChild+"=1", "GORACE=atexit_sleep_ms=0")
			if out, err := child.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
		}
		return
	}
	var started sync.WaitGroup
	started.Add(threads)
	for range threads {
		go func() {
			runtime.LockOSThread()
			started.Done()
			select {}
		}()
	}
	if err := lowerPriority(maxNice * 3); err != nil {
		t.Fatal(err)
	}
	started.Wait()
	all, err := os.ReadDir("/proc/self/task")
	if len(all) < threads {
		t.Fatalf("found %d threads: %v", len(all), err)
	}
	for _, thread := range all {
		id, _ := strconv.Atoi(thread.Name())
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err != nil || 20-priority != maxNice {
			t.Errorf("thread %d has niceness %d: %v", id, 20-priority, err)
		}
	}
}
