package scenario

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/pause"
)

// The counts of countReplicaMemory.
const (
	replicaResident = "pod replica's resident bytes"
	replicaHeld     = "pod replica's keys, values and history, bytes"
)

// countReplicaMemory records the figures of the pod replica that is resident in the most memory.
func countReplicaMemory(ctx context.Context, s *Stage, at time.Duration) error {
	shard, err := podShardAt(ctx, s, at)
	var resident, held int64
	for _, r := range shard.Replicas {
		if bytes := residentBytes(r.PID); bytes > resident {
			resident, held = bytes, r.Bytes
		}
	}
	s.Recorder.Count(replicaResident, resident)
	s.Recorder.Count(replicaHeld, held)
	return err
}

// residentBytes returns 0 if the process is not running here, or there is no /proc.
func residentBytes(pid int) int64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // zero after an error
	return int64(stat.ResidentMemory())
}

// countResidentGrowth records by how much the pod shard's routers, at their largest in a window, exceed their size at its start.
func countResidentGrowth(ctx context.Context, s *Stage, count string, w window) error {
	routers, _, err := routersAt(ctx, s, w.from)
	resident := func() (total int64) {
		for _, r := range routers {
			total += residentBytes(r.PID)
		}
		return total
	}
	before, peak := resident(), int64(0)
	for err == nil && time.Since(s.Start) < w.to-time.Second && pause.For(ctx, statusPeriod) {
		peak = max(peak, resident())
	}
	s.Recorder.Count(count, peak-before)
	return err
}

// countRouterGrowth records how much more the pod shard's routers hold at one time than at another.
func countRouterGrowth(ctx context.Context, s *Stage, count string, from, to time.Duration) error {
	before, err := routerBytes(ctx, s, from)
	if err != nil {
		return err
	}
	after, err := routerBytes(ctx, s, to)
	s.Recorder.Count(count, after-before)
	return err
}

var heldMemory = regexp.MustCompile(`(?m)^# (?:HeapAlloc|Stack) = (\d+)`)

// routerBytes adds up heaps and stacks after a collection, since resident sizes swing with the garbage.
func routerBytes(ctx context.Context, s *Stage, at time.Duration) (total int64, err error) {
	status, err := s.DescribeAt(ctx, at)
	if err != nil {
		return 0, err
	}
	admin, err := host.OpenDir(s.Dir)
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	for _, r := range status.Routers {
		if !servesPods(s, r) {
			continue
		}
		body, err := admin.Do(ctx, http.MethodGet, r.Admin, "/debug/pprof/heap?gc=1&debug=1", nil)
		if err != nil {
			return 0, fmt.Errorf("measure the memory of %s: %w", r.ID, err)
		}
		profile, err := io.ReadAll(body)
		if _ = body.Close(); err != nil {
			return 0, fmt.Errorf("measure the memory of %s: %w", r.ID, err)
		}
		for _, match := range heldMemory.FindAllSubmatch(profile, -1) {
			n, _ := strconv.ParseInt(string(match[1]), 10, 64) // digits, by the pattern
			total += n
		}
	}
	return total, nil
}
