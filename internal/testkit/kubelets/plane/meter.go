package plane

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// Nodes is the role of the processes that play kubelets, and Administrator that of this one.
const (
	Nodes         Role = "nodes"
	Administrator Role = "administrator"
)

// A Meter reads the CPU time and the memory of some processes.
// Where there is no /proc it sees none.
type Meter struct {
	roles map[int]Role
	used  map[int]float64 // CPU seconds at the last reading
}

// NewMeter returns a Meter of this process and the nodes'.
func NewMeter(nodes []int) *Meter {
	m := &Meter{roles: map[int]Role{os.Getpid(): Administrator}, used: map[int]float64{}}
	for _, pid := range nodes {
		m.roles[pid] = Nodes
	}
	return m
}

// AddTo has a Meter also read the processes that the plane runs now.
func (p *Plane) AddTo(ctx context.Context, m *Meter) error {
	for _, process := range p.processes.started {
		m.roles[process.Pid], m.roles[process.worker()] = process.role, process.role
	}
	if p.options.Etcd == "" {
		status, err := p.keyspaceStatus(ctx)
		if err != nil {
			return err
		}
		for _, shard := range status.Shards {
			for _, replica := range shard.AllReplicas() {
				m.roles[replica.PID] = Store
			}
		}
		for _, router := range status.Routers {
			m.roles[router.PID] = Store
		}
	}
	return nil
}

// Read returns each role's CPU time since the last call, and its memory.
func (m *Meter) Read() map[string]record.Usage {
	usage := map[string]record.Usage{}
	for pid, role := range m.roles {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, err := process.Stat()
		if err != nil {
			continue
		}
		sum := usage[string(role)]
		sum.CPU += time.Duration((stat.CPUTime() - m.used[pid]) * float64(time.Second))
		sum.ResidentBytes += int64(stat.ResidentMemory())
		usage[string(role)], m.used[pid] = sum, stat.CPUTime()
	}
	return usage
}
