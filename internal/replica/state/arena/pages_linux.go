package arena

import "golang.org/x/sys/unix"

func advisePageSize(memory []byte, huge bool) {
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice) // a kernel without huge pages refuses, which costs only speed
}

// makeResident takes the page faults in a system call, where they hold up neither
// the collector nor other goroutines. A kernel before 5.14 refuses, which costs only speed.
func makeResident(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

func dropPages(memory []byte) error { return unix.Madvise(memory, unix.MADV_DONTNEED) }
