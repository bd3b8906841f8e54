package plane

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// Nodes is the role of the processes that play kubelets, and Administrator that of this one.
const (
	Nodes         Role = "nodes"
	Administrator Role = "administrator"
)

// A Meter reads the CPU time and the memory of some processes. It has each server under its own name, and the store and the nodes as a whole.
// Where there is no /proc it sees none.
type Meter struct {
	names   map[int]string
	servers map[*process]int      // the pid in which each serves
	used    map[int]time.Duration // at the last reading
}

// NewMeter returns a Meter of this process and the nodes'.
func NewMeter(nodes []int) *Meter {
	m := &Meter{names: map[int]string{os.Getpid(): string(Administrator)}, servers: map[*process]int{}, used: map[int]time.Duration{}}
	for _, pid := range nodes {
		m.names[pid] = string(Nodes)
	}
	return m
}

// AddTo has a Meter also read the plane's processes.
func (p *Plane) AddTo(ctx context.Context, m *Meter) error {
	for _, process := range p.processes.all() {
		if process.role == Store {
			m.names[process.latest().Pid] = string(Store)
		} else {
			m.servers[process] = 0
		}
	}
	if p.options.Etcd == "" {
		status, err := p.keyspaceStatus(ctx)
		if err != nil {
			return err
		}
		for _, shard := range status.Shards {
			for _, replica := range shard.AllReplicas() {
				m.names[replica.PID] = string(Store)
			}
		}
		for _, router := range status.Routers {
			m.names[router.PID] = string(Store)
		}
	}
	return nil
}

// Read returns the CPU time since the last call, and the memory.
func (m *Meter) Read() map[string]record.Usage {
	m.followRestarts()
	usage := map[string]record.Usage{}
	for pid, name := range m.names {
		now, sum := usageOf(pid), usage[name]
		if now.ResidentBytes > 0 {
			usage[name], m.used[pid] = record.Usage{CPU: sum.CPU + now.CPU - m.used[pid], ResidentBytes: sum.ResidentBytes + now.ResidentBytes}, now.CPU
		}
	}
	return usage
}

func (m *Meter) followRestarts() {
	for server, pid := range m.servers {
		now := server.latest().Pid
		if server.role == Gateway {
			if pid != now && usageOf(pid).ResidentBytes > 0 {
				continue
			}
			now = server.worker()
		}
		delete(m.names, pid)
		m.servers[server], m.names[now] = now, server.name
	}
}

// usageOf returns a process's memory and all its CPU time, or nothing if it has ended.
func usageOf(pid int) record.Usage {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return record.Usage{}
	}
	stat, err := process.Stat()
	if err != nil {
		return record.Usage{}
	}
	return record.Usage{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: int64(stat.ResidentMemory())}
}

// RoleOf takes one of a Meter's names.
func RoleOf(name string) Role {
	role, _, _ := strings.Cut(name, "-")
	return Role(role)
}
