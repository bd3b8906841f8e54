package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// meterStore records, each second of the run, the CPU and memory of the store's
// processes and whatever the script has recorded. Where there is no /proc it sees no process.
func meterStore(ctx context.Context, o Options, s *score) {
	used := map[int]float64{} // CPU seconds, by process id
	var pids map[string]int
	var withheld time.Duration
	for second := 0; second <= int(o.Plan.Length()/time.Second); second++ {
		if len(pids) == 0 { // at first, and after one has ended
			pids = storeProcesses(ctx, o)
		}
		if !pause.For(ctx, time.Until(s.stage.Start.Add(time.Duration(second)*time.Second))) {
			return
		}
		sample := s.stage.Recorder.Take()
		total := withheldCPU()
		if second > 0 && o.Site == nil { // a site counts its own cores only
			sample.Withheld = total - withheld
		}
		withheld = total
		sample.Store = map[string]record.Usage{}
		for name, pid := range pids {
			stat, err := processStat(pid)
			if err != nil {
				pids = nil
				continue
			}
			before, known := used[pid]
			used[pid] = stat.CPUTime()
			if known {
				sample.Store[name] = record.Usage{CPU: time.Duration((used[pid] - before) * 1e9), ResidentBytes: int64(stat.ResidentMemory())}
			}
		}
		s.add(max(0, second-1), sample)
	}
}

// withheldCPU returns the machine's steal time since it started, or 0 where there is no /proc.
func withheldCPU() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat() // zero after an error
	return time.Duration(stat.CPUTotal.Steal * 1e9)
}

func processStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// ProcessID returns the ID of a replica or a router, or the name of an etcd member, from its arguments. Any other process has none.
func ProcessID(args []string) string {
	if i := max(slices.Index(args, "--id"), slices.Index(args, "--name")) + 1; i > 0 && i < len(args) {
		return args[i]
	}
	return ""
}

func storeProcesses(ctx context.Context, o Options) map[string]int {
	pids := map[string]int{}
	for _, pid := range o.StorePIDs {
		var args []string
		if process, err := procfs.NewProc(pid); err == nil {
			args, _ = process.CmdLine() // without them it has no name
		}
		name := ProcessID(args)
		if name == "" || pids[name] != 0 {
			name = fmt.Sprint("process ", pid)
		}
		pids[name] = pid
	}
	if o.Dir == "" {
		return pids
	}
	status, _ := host.Describe(ctx, o.Dir) // with none to be seen, it is asked again
	for _, shard := range status.Shards {
		for _, r := range shard.AllReplicas() {
			pids[r.ID] = r.PID
		}
	}
	for _, r := range status.Routers {
		pids[r.ID] = r.PID
	}
	return pids
}
