package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	podShard     = "pods"
	returnLimit  = 3 * time.Minute
	statusPeriod = 250 * time.Millisecond
)

func podLeaderKilled() act {
	const restart = "pod replica restart"
	return act{
		name: "pod-leader-killed", about: "the pod shard's leader, which feeds the routers, is killed", length: 40 * time.Second,
		script: func(ctx context.Context, s *Stage, w window) error {
			leader, err := s.LeaderAt(ctx, w.from, podShard)
			if err != nil {
				return err
			}
			return killAndAwait(ctx, s, leader, restart)
		},
		judge: func(r *report.Report, w window) {
			w.checkNone(r, record.WatchBreaks)
			w.checkNone(r, record.Relists)
			w.checkTime(r, "slowest pod delivery", podDelivery(w.of(r), 100), time.Second)
			w.checkAllDone(r, restart, 20*time.Second)
		},
	}
}

func podReplicaRebuilt() act {
	const rebuild, elections = "pod replica rebuild", "pod shard elections"
	return act{
		name: "pod-replica-rebuilt", about: "a pod replica loses its disk", length: 50 * time.Second,
		script: func(ctx context.Context, s *Stage, w window) error {
			unsound := func(r adminapi.ReplicaStatus) bool { return r.Role != "follower" && r.Role != "leader" }
			before, err := podShardAt(ctx, s, w.from)
			for at := w.from; err == nil && at < w.to && slices.ContainsFunc(before.Replicas, unsound); at += statusPeriod {
				before, err = podShardAt(ctx, s, at)
			}
			if err != nil {
				return err
			}
			i := slices.IndexFunc(before.Replicas, func(r adminapi.ReplicaStatus) bool { return r.Role == "follower" && r.PID > 0 })
			if i < 0 || slices.ContainsFunc(before.Replicas, unsound) {
				return errUnsound
			}
			victim := before.Replicas[i]
			process := Process{victim.ID, victim.PID}
			if err := signal(syscall.SIGSTOP, []Process{process}); err != nil {
				return err
			}
			lost := victim.DataDir + ".lost"
			var removal errgroup.Group
			if err = os.Rename(victim.DataDir, lost); err == nil {
				removal.Go(func() error { return removeSlowly(ctx, lost) })
			}
			if err := errors.Join(err, killAndAwait(ctx, s, process, rebuild), removal.Wait()); err != nil {
				return err
			}
			after, err := podShardAt(ctx, s, 0)
			if err == nil {
				s.Recorder.Count(elections, int64(after.Replicas[i].Term-victim.Term))
			}
			return err
		},
		judge: func(r *report.Report, w window) {
			w.checkAllDone(r, rebuild, returnLimit)
			// The leader takes one new term on purpose before it replicates to a replica that has lost its log.
			r.Check(report.Target, w.name+": at most one new term", fmt.Sprint(r.Counts[elections]), r.Counts[elections] <= 1)
			pods := w.of(r).Flow(record.Pods)
			w.checkTime(r, "pod write p99", pods.Write.Percentile(99), 50*time.Millisecond)
			w.checkZero(r, "failed pod writes", pods.Refused+pods.Unknown+pods.Unsent)
		},
	}
}

// removeSlowly removes a directory of files. Freeing gigabytes at once stalls
// every sync on the disk, which the loss of another disk would not.
func removeSlowly(ctx context.Context, dir string) error {
	const stepBytes, stepPause = 8 << 20, 20 * time.Millisecond
	files, _ := os.ReadDir(dir) // RemoveAll meets any error again
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			for size := info.Size() - stepBytes; size > -stepBytes && pause.For(ctx, stepPause); size -= stepBytes {
				_ = os.Truncate(filepath.Join(dir, file.Name()), max(size, 0))
			}
		}
	}
	return os.RemoveAll(dir)
}

func podShardAt(ctx context.Context, s *Stage, at time.Duration) (adminapi.ShardStatus, error) {
	status, err := s.DescribeAt(ctx, at)
	if err != nil {
		return adminapi.ShardStatus{}, err
	}
	i := slices.IndexFunc(status.Shards, func(sh adminapi.ShardStatus) bool { return sh.Name == podShard })
	if i < 0 {
		return adminapi.ShardStatus{}, errors.New("the cluster has no shard named " + podShard)
	}
	return status.Shards[i], nil
}

// killAndAwait kills a pod replica, and records in a flow how long it takes to serve again, up to date.
func killAndAwait(ctx context.Context, s *Stage, victim Process, flow string) error {
	killed := time.Now()
	if err := s.Kill(victim); err != nil {
		return err
	}
	var revision int64 // the shard's, at the last look
	for time.Since(killed) < returnLimit {
		shard, err := podShardAt(ctx, s, time.Since(s.Start)+statusPeriod)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(shard.Replicas, func(r adminapi.ReplicaStatus) bool {
			return r.ID == victim.ID && r.PID != victim.PID && (r.Role == "follower" || r.Role == "leader") && r.Revision >= revision
		}) {
			s.Recorder.Flow(flow).Time(killed)
			return nil
		}
		for _, r := range shard.Replicas {
			revision = max(revision, r.Revision)
		}
	}
	return nil
}

func routerKilled() act {
	return act{
		name: "router-killed", about: "one of the pod shard's routers is killed", length: 8 * time.Second,
		script: func(ctx context.Context, s *Stage, w window) error {
			pods, _, err := routersAt(ctx, s, w.from)
			if err != nil {
				return err
			}
			return s.Kill(pods[0])
		},
		judge: judgeResumes,
	}
}

func routersRestarted() act {
	return act{
		name: "routers-restarted", about: "the pod shard's routers are killed together, and the others restart in turn", length: 12 * time.Second,
		script: func(ctx context.Context, s *Stage, w window) error {
			pods, others, err := routersAt(ctx, s, w.from)
			if err != nil {
				return err
			}
			err = s.Kill(pods...)
			for _, router := range others {
				err = errors.Join(err, s.Stop(router))
				if !pause.For(ctx, (w.to-w.from)/time.Duration(len(others)+1)) {
					break
				}
			}
			return err
		},
		judge: judgeResumes,
	}
}

func judgeResumes(r *report.Report, w window) {
	resumes, broken := w.of(r).Flow(record.Resumes), w.of(r).Counts()[record.WatchBreaks]
	slowest := resumes.Write.Percentile(100)
	r.Check(report.Target, w.name+": broken watches resume within 5 s", fmt.Sprintf("%d of %d, in %s", resumes.Stored, broken, report.Time(slowest)),
		broken > 0 && resumes.Stored == broken && slowest <= 5*time.Second)
	w.checkTime(r, "slowest pod delivery", podDelivery(w.of(r), 100), 5*time.Second)
	w.checkNone(r, record.Relists)
}

// routersAt waits for a time since the start, and returns the routers that serve pods and those that do not.
func routersAt(ctx context.Context, s *Stage, at time.Duration) (pods, others []Process, err error) {
	status, err := s.DescribeAt(ctx, at)
	for _, r := range status.Routers {
		if servesPods(s, r) {
			pods = append(pods, Process{r.ID, r.PID})
		} else {
			others = append(others, Process{r.ID, r.PID})
		}
	}
	if err == nil && len(pods) == 0 {
		err = errors.New("no router serves pods")
	}
	return pods, others, err
}

func servesPods(s *Stage, r adminapi.RouterStatus) bool {
	return slices.ContainsFunc(r.Endpoints, func(e string) bool { return slices.Contains(s.Plan.Endpoints[plan.Pods], e) })
}
