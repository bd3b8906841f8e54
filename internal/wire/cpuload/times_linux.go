package cpuload

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/keyspace.git/internal/wire/threads"
)

// readTimes counts the cores that the process may run on. They are busy whoever uses them: another process,
// the kernel for packets, or the host of a virtual machine.
func readTimes() (t times, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	if err != nil {
		return t, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return t, err
	}
	t.own = threads.CPUTime().Seconds()
	stat, err := proc.Stat()
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			t.busy += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
			t.idle += core.Idle + core.Iowait
			t.withheld += core.Steal
		}
	}
	return t, err
}
