package faults

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"example.com/keyspace.git/internal/host"
)

var realCuts = flag.Bool("real-cuts", false, "a power cut loses unsynced writes, and closes no connection; needs root and -exec 'unshare -mn'")

// plugIn gives a machine a new network namespace, which knows of no connection.
func (y *yard) plugIn(m *machine) {
	holder := exec.CommandContext(y.t.Context(), "sleep", "1d")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	y.must(holder.Start())
	y.t.Cleanup(func() { _ = holder.Wait() }) // the test's end kills it
	m.namespace = strconv.Itoa(holder.Process.Pid)
	y.sh("ip link add port%d type veth peer name eth0 address 02:00:00:00:00:%02[1]x netns %s; ip link set port%[1]d master yard up", m.number, m.namespace)
	y.in(m, "ip link set lo up; ip addr add %s/24 dev eth0", m.address)
	m.off = true
}

func (m *machine) disk() string { return filepath.Dir(m.dir) }

// mountDisk leaves all writing to syncs, so the disk's image stands still once the machine's processes have gone.
const mountDisk = "mount -o loop,commit=3600,noinit_itable,discard %[1]s.image %[1]s"

func (y *yard) addDisk(m *machine) {
	if y.sh("mkdir -p %s", m.disk()); *realCuts {
		y.sh("mkfs.ext4 -q -J size=16 %[1]s.image 40G; "+mountDisk, m.disk())
		y.t.Cleanup(func() { y.sh("umount %s", m.disk()) })
	}
}

func (y *yard) syncDisk(m *machine) {
	if *realCuts {
		y.sh("sync -f %s", m.disk())
	}
}

// forget loses all that a machine has in memory, apart from unsynced writes.
func (m *machine) forget() {
	m.crash()
	_ = host.Release(m.dir) // it may have been wiped
}

func (y *yard) cutPower(m *machine) {
	if !*realCuts {
		m.forget()
		return
	}
	y.sh("ip link del port%d", m.number)
	m.forget()
	y.sh("cp --sparse=always %[1]s.image %[1]s.cut; cp -a %[2]s/logs %[1]s.logs; umount %[1]s; mv %[1]s.cut %[1]s.image; "+mountDisk+
		"; rm -rf %[2]s/logs; mv %[1]s.logs %[2]s/logs", m.disk(), m.dir)
	y.plugIn(m)
}

func (y *yard) restorePower(m *machine) {
	if m.off {
		y.syncDisk(m) // the test may have changed it
		y.in(m, "ip link set eth0 up")
		m.off = false
	}
}

// blackOut cuts the power of all machines at one moment, and boots them.
func (y *yard) blackOut() {
	y.note("black out")
	for _, m := range y.machines {
		signalAll(syscall.SIGSTOP, m.pids())
	}
	for _, m := range y.machines {
		y.cutPower(m)
	}
	for _, m := range y.machines {
		y.boot(m)
	}
}
