package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// Observe implements drill.Site.
func (r *rig) Observe(ctx context.Context, start time.Time, add func(second int, s record.Sample)) error {
	var group errgroup.Group
	group.Go(func() error { return r.inspect(ctx, start) })
	if r.Cut {
		group.Go(func() error { return r.cutOffLeaseLeader(ctx, start) })
	}
	if r.LossPercent > 0 {
		group.Go(func() error { return r.losePackets(ctx, start, add) })
	}
	group.Go(func() error {
		m := meter{machines: r.machines(), totals: map[string]float64{}}
		for second := 0; second <= int(r.Plan.Length()/time.Second) && pause.For(ctx, time.Until(start.Add(time.Duration(second)*time.Second))); second++ {
			sample, err := m.read()
			if err != nil {
				return fmt.Errorf("measure the machines: %w", err)
			}
			if second > 0 {
				add(second-1, sample)
			}
		}
		return nil
	})
	return group.Wait()
}

// Describe implements drill.Site. A status that is taken from afar has no process ids, so it finds those among the rig's own processes.
func (r *rig) Describe(ctx context.Context) (adminapi.Status, error) {
	status, err := r.describe(ctx)
	if err != nil {
		return status, err
	}
	processes, err := procfs.AllProcs()
	pids := map[string]int{}
	for _, p := range processes {
		args, _ := p.CmdLine() // or else it has ended
		pids[drill.ProcessID(args)] = p.PID
	}
	for _, shard := range status.Shards {
		for i, replica := range shard.Replicas {
			shard.Replicas[i].PID = pids[replica.ID]
		}
	}
	return status, err
}

func (r *rig) cutOffLeaseLeader(ctx context.Context, start time.Time) error {
	pause.For(ctx, time.Until(start.Add(r.Plan.Calm)))
	status, err := r.describe(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(r.stores, func(m *machine) bool { return leaders(status, m, "leases") > 0 })
	if i < 0 {
		return errors.New("the lease shard has no leader to cut off")
	}
	heal, err := cut(r.agents, r.stores[i])
	if err != nil {
		return err
	}
	pause.For(ctx, time.Until(start.Add(r.Plan.FloodEnd())))
	return heal()
}

// A meter turns the kernel's running totals into what was used since it was last read.
type meter struct {
	machines []*machine
	totals   map[string]float64
}

func (m *meter) growth(total float64, name ...any) float64 {
	key := fmt.Sprintln(name...)
	before := m.totals[key]
	m.totals[key] = total
	return total - before
}

func (m *meter) read() (record.Sample, error) {
	sample := record.Sample{Machines: map[string]record.Machine{}, Store: map[string]record.Usage{}}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sample, err
	}
	processes, err := proc.AllProcs()
	if err != nil {
		return sample, err
	}
	byNetwork := map[string][]procfs.Proc{}
	for _, p := range processes[1:] { // the first is this one
		byNetwork[network(p.PID)] = append(byNetwork[network(p.PID)], p)
	}
	cores, err := proc.Stat()
	if err != nil {
		return sample, err
	}
	for _, machine := range m.machines {
		thread, err := proc.Proc(machine.thread)
		if err != nil {
			return sample, err
		}
		devices, err := thread.NetDev()
		if err != nil {
			return sample, err
		}
		used := record.Machine{
			CPU:           map[string]time.Duration{},
			SentBytes:     int64(m.growth(float64(devices["eth0"].TxBytes), machine.name, "sent")),
			ReceivedBytes: int64(m.growth(float64(devices["eth0"].RxBytes), machine.name, "received")),
		}
		for _, p := range byNetwork[network(machine.thread)] {
			args, _ := p.CmdLine()
			if stat, err := p.Stat(); err == nil { // or else it has ended
				cpu := time.Duration(1e9 * m.growth(stat.CPUTime(), p.PID))
				used.CPU[kindOf(args)] += cpu
				used.ResidentBytes += int64(stat.ResidentMemory())
				if id := drill.ProcessID(args); id != "" {
					sample.Store[id] = record.Usage{CPU: cpu, ResidentBytes: int64(stat.ResidentMemory())}
				}
			}
		}
		for _, core := range machine.cores {
			sample.Withheld += time.Duration(1e9 * m.growth(cores.CPU[int64(core)].Steal, "core", core))
		}
		sample.Machines[machine.name] = used
	}
	return sample, nil
}

// network names a process's or thread's network namespace, or is empty if it has ended.
func network(pid int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid))
	return name
}

// kindOf names a process by its arguments: a replica by its shard, a router by its lane, an etcd member by its cluster.
func kindOf(args []string) string {
	switch name, _, _ := strings.Cut(drill.ProcessID(args), "-"); {
	case slices.Contains(args, "drill"):
		return "drill"
	case slices.Contains(args, "router"):
		return name + "-router"
	default:
		return cmp.Or(name, "host")
	}
}
