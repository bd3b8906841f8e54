package rig

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

const (
	subnet              = "198.18.0."
	probePort, etcdPort = 2300, 2379
)

var machineNames = []string{"store-1", "store-2", "store-3", "client-1", "client-2", "agents"}

// A machine is a thread with a network namespace and cores of its own. What the thread starts or dials inherits them.
type machine struct {
	name, ip string
	cores    []int
	thread   int
	work     chan func()
}

func (m *machine) address(port int) string { return fmt.Sprint(m.ip, ":", port) }

// do calls f on the machine's thread.
func (m *machine) do(f func() error) error {
	done := make(chan error)
	m.work <- func() { done <- f() }
	return <-done
}

// divideCores deals cores to three stores, two clients and the agents, as 4:4:4:9:9:2. With fewer than six, machines share.
func divideCores(cores []int, storeCores, clientCores int) (shares [6][]int, err error) {
	n := len(cores)
	if n < len(shares) {
		for i := range shares {
			shares[i] = cores[i%n : i%n+1]
		}
		return shares, nil
	}
	store, agents := cmp.Or(storeCores, max(1, n/8)), max(1, n/16)
	rest := n - 3*store - agents
	if rest < 2*max(1, clientCores) {
		return shares, fmt.Errorf("%d cores are too few for three stores of %d and two clients of %d", n, store, max(1, clientCores))
	}
	rest = cmp.Or(2*clientCores, rest)
	for i, count := range []int{store, store, store, rest - rest/2, rest / 2, agents} {
		shares[i], cores = cores[:count], cores[count:]
	}
	return shares, nil
}

// build makes the machines and joins them to a bridge in this process's namespace, from which the rig watches them.
func (r *rig) build() error {
	cores, err := ownCores()
	if err != nil {
		return err
	}
	shares, err := divideCores(cores, r.StoreCores, r.ClientCores)
	if err != nil {
		return err
	}
	if err := mountProc(); err != nil {
		return err
	}
	if err := batch("ip", "link add name switch type bridge", "address add "+subnet+"254/24 dev switch", "link set dev switch up"); err != nil {
		return err
	}
	var all []*machine
	for i, name := range machineNames {
		m := &machine{name: name, ip: fmt.Sprint(subnet, i+1), cores: shares[i], work: make(chan func())}
		go func() {
			runtime.LockOSThread()
			for f := range m.work {
				f()
			}
		}()
		if err := m.do(m.isolateThread); err != nil {
			return err
		}
		if err := r.connect(m); err != nil {
			return err
		}
		all = append(all, m)
	}
	r.stores, r.clients, r.agents = all[:3], all[3:5], all[5]
	if r.DiskMiB == 0 {
		return nil
	}
	for _, m := range r.stores {
		err = errors.Join(err, mountDisk(filepath.Join(r.dir, m.name), r.DiskMiB))
	}
	return err
}

// cut loses all that two machines send each other, without a word to either, until heal is called.
func cut(a, b *machine) (heal func() error, err error) {
	both := func(format string) error {
		return errors.Join(
			a.do(func() error { return batch("ip", fmt.Sprintf(format, b.ip)) }),
			b.do(func() error { return batch("ip", fmt.Sprintf(format, a.ip)) }))
	}
	return func() error { return both("neighbour delete %s dev eth0") }, both("neighbour replace %s dev eth0 lladdr 02:00:00:00:00:00 nud permanent")
}

func (r *rig) linkMbit() float64 { return r.LinkMbit * r.size }

func (r *rig) connect(m *machine) error {
	// A burst is a millisecond's worth, and at least two of the kernel's largest segments, which tbf would otherwise cut up.
	limit := func(device string) error {
		return batch("tc", fmt.Sprintf("qdisc add dev %s root tbf rate %.0fkbit burst %.0f latency %dus",
			device, r.linkMbit()*1000, max(r.linkMbit()*125, 144<<10), r.Queue.Microseconds()))
	}
	if err := batch("ip", fmt.Sprintf("link add name %s type veth peer name eth0 netns %d", m.name, m.thread), "link set dev "+m.name+" master switch up"); err != nil {
		return err
	}
	if err := limit(m.name); err != nil {
		return err
	}
	return m.do(func() error {
		if err := batch("ip", "address add "+m.ip+"/24 dev eth0", "link set dev eth0 up", "link set dev lo up"); err != nil {
			return err
		}
		return limit("eth0")
	})
}

// batch has ip or tc carry out commands.
func batch(program string, commands ...string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", program, commands, err, output)
	}
	return nil
}
