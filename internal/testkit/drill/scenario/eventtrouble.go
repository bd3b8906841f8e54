package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// noticeWithin is how long routers may hold requests before they give a shard up for lost.
const noticeWithin = 3 * time.Second

func eventTroubles() []Scenario {
	return []Scenario{
		eventOutage("events-no-quorum", "two of the three event replicas are", 2),
		eventOutage("events-paused", "all the event replicas are", 3),
		eventHousekeeping(), eventBudget(), eventPurge(),
	}
}

func eventOutage(name, who string, paused int) Scenario {
	span := func(p *plan.Plan) (from, to time.Duration) { return p.Calm + p.Flood/4, p.Calm + p.Flood*3/4 }
	return Scenario{
		Name:  name,
		About: "for the middle half of the flood, " + who + " paused",
		Script: func(ctx context.Context, s *Stage) error {
			from, to := span(s.Plan)
			replicas, err := s.ReplicasAt(ctx, from, "events")
			if err != nil {
				return err
			}
			return s.Pause(ctx, to-from, replicas[max(0, len(replicas)-paused):]...)
		},
		Judge: func(r *report.Report) {
			from, to := span(&r.Plan)
			from += noticeWithin + time.Second
			events := r.Seconds.Between(from, to).Flow(record.Events)
			r.CheckShare(report.Target, "events refused during the outage", float64(events.Refused)/float64(max(1, events.Offered)), 0.95)
			r.CheckTime(report.Target, "their refusal p99", events.Refusal.Percentile(99), 100*time.Millisecond)
			checkFlatMemory(r, "events-a", from, to)
			after := r.Seconds.Between(to+noticeWithin, r.Plan.FloodEnd()).Flow(record.Events)
			r.CheckShare(report.Target, "events stored from 3 s after the outage", after.Success(), 0.99)
		},
	}
}

// checkFlatMemory compares a process's peak in the two halves of a span.
func checkFlatMemory(r *report.Report, process string, from, to time.Duration) {
	first := r.Seconds.Between(from, (from+to)/2).Store()[process].ResidentBytes
	second := r.Seconds.Between((from+to)/2, to).Store()[process].ResidentBytes
	r.Check(report.Target, "memory of "+process+" grows by at most 20%",
		fmt.Sprintf("%d MiB, then %d MiB", first>>20, second>>20), first > 0 && second <= first*6/5)
}

// floodParts are the parts of a bad rollout whose flood has been changed.
func floodParts(change func(*plan.Plan, *actor.Flood)) func(*plan.Plan) []Part {
	return func(p *plan.Plan) []Part {
		flood := eventFlood(p)
		change(p, flood)
		return []Part{leasePart(), workloadPart(), {"events", []actor.Actor{flood, quietTenant(p)}}}
	}
}

func eventHousekeeping() Scenario {
	const rebuilt = "replicas rebuilt"
	return Scenario{
		Name:    "events-housekeeping",
		About:   "events expire as fast as they arrive and are compacted away, while a follower is wiped and rebuilt from a snapshot",
		Cluster: "shards: [leases, {name: events, history: 5s}, pods, nodes, default]",
		Shape:   func(p *plan.Plan) { p.Flood, p.FloodTTL = time.Minute, 10*time.Second },
		Script: func(ctx context.Context, s *Stage) error {
			status, err := s.DescribeAt(ctx, s.Plan.Calm+s.Plan.Flood/3)
			if err != nil {
				return err
			}
			victim, ok := findReplica(status, func(r adminapi.ReplicaStatus) bool { return strings.HasPrefix(r.ID, "events-") && r.Role == "follower" })
			if !ok || victim.DataDir == "" {
				return errors.New("the event shard has no follower on this machine")
			}
			if _, ok := findReplica(status, func(r adminapi.ReplicaStatus) bool { return strings.HasPrefix(r.ID, "events-") && !r.Voting() }); ok {
				return errUnsound
			}
			// It is frozen first, since its host starts it again at once.
			process := []Process{{victim.ID, victim.PID}}
			defer s.Mark("wiped " + victim.ID)()
			if err := signal(syscall.SIGSTOP, process); err != nil {
				return err
			}
			if err := errors.Join(os.RemoveAll(victim.DataDir), signal(syscall.SIGKILL, process)); err != nil {
				return err
			}
			for time.Since(s.Start) < s.Plan.FloodEnd() && err == nil {
				status, err = s.DescribeAt(ctx, time.Since(s.Start)+time.Second)
				if _, ok := findReplica(status, func(r adminapi.ReplicaStatus) bool { return r.ID == victim.ID && r.Role == "follower" }); ok {
					s.Recorder.Count(rebuilt, 1)
					break
				}
			}
			return err
		},
		Judge: func(r *report.Report) {
			r.Check(report.Target, "the wiped replica is back before the flood ends", fmt.Sprint(r.Counts[rebuilt], " of 1"), r.Counts[rebuilt] == 1)
			judgeQuietTenant(r)
		},
	}
}

func findReplica(status adminapi.Status, wanted func(adminapi.ReplicaStatus) bool) (adminapi.ReplicaStatus, bool) {
	for _, shard := range status.Shards {
		if i := slices.IndexFunc(shard.Replicas, wanted); i >= 0 {
			return shard.Replicas[i], true
		}
	}
	return adminapi.ReplicaStatus{}, false
}

// eventBudget uses Kubernetes' TTL if the flood outlasts it, and otherwise one short enough to see space free twice.
func eventBudget() Scenario {
	const restarted, overBudget = "processes restarted", "seconds over the budget"
	ttl := func(p *plan.Plan) time.Duration {
		if p.Flood > plan.EventTTL {
			return plan.EventTTL
		}
		return (p.Flood * 2 / 5).Truncate(time.Second)
	}
	return Scenario{
		Name:    "events-full",
		About:   "the flood fills the event shard's byte budget, and goes on as its events expire",
		Cluster: "shards: [leases, {name: events, budget: 128MiB}, pods, nodes, default]",
		Shape:   func(p *plan.Plan) { p.Calls, p.Flood, p.Namespaces = plan.WritesOnly, 100*time.Second, 10 },
		Parts: func(p *plan.Plan) []Part {
			flood := eventFlood(p)
			flood.TTL = ttl(p)
			return []Part{leasePart(), workloadPart(), {"events", []actor.Actor{flood, quietTenants(p)}}}
		},
		Script: func(ctx context.Context, s *Stage) error {
			pids := map[string]int{}
			for at := time.Duration(0); at < s.Plan.Length(); at += time.Second {
				status, err := s.DescribeAt(ctx, at)
				if err != nil {
					return err
				}
				for id, pid := range processIDs(status) {
					if pids[id] != 0 && pids[id] != pid {
						s.Recorder.Count(restarted, 1)
					}
					pids[id] = pid
				}
				// Bytes includes history, which has a smaller budget of its own.
				if _, over := findReplica(status, func(r adminapi.ReplicaStatus) bool { return r.BudgetBytes > 0 && r.Bytes > 2*r.BudgetBytes }); over {
					s.Recorder.Count(overBudget, 1)
				}
			}
			return nil
		},
		Judge: func(r *report.Report) {
			expiry := r.Plan.Calm + ttl(&r.Plan)
			before, after := r.Seconds.Between(0, expiry).Flow(record.Events), r.Seconds.Between(expiry, r.Plan.FloodEnd()).Flow(record.Events)
			r.Check(report.Target, "the budget fills before any event expires", fmt.Sprint(before.Refused, " refused"), before.Refused > 0)
			r.CheckShare(report.Target, "events stored once space frees, against those before,", float64(after.Stored)/float64(max(1, before.Stored)), 0.8)
			r.CheckNone(report.Target, restarted, r.Counts[restarted])
			r.CheckNone(report.Target, overBudget, r.Counts[overBudget])
			checkFlatMemory(r, "events-1", expiry, r.Plan.FloodEnd())
			judgeQuietTenant(r)
		},
	}
}

func processIDs(status adminapi.Status) map[string]int {
	pids := map[string]int{}
	for _, shard := range status.Shards {
		for _, r := range shard.Replicas {
			pids[r.ID] = r.PID
		}
	}
	for _, r := range status.Routers {
		pids[r.ID] = r.PID
	}
	return pids
}

func eventPurge() Scenario {
	return Scenario{
		Name:  "events-purged",
		About: "halfway through the flood, an operator blocks the heaviest namespace and purges its events",
		Parts: floodParts(func(_ *plan.Plan, f *actor.Flood) { f.Purged = true }),
		Script: func(ctx context.Context, s *Stage) error {
			if _, err := s.DescribeAt(ctx, s.Plan.Calm+s.Plan.Flood/2); err != nil {
				return err
			}
			namespace := s.Plan.Run + "-" + eventFlood(s.Plan).Tenant + "00000"
			defer s.Mark("blocked and purged " + namespace)()
			for _, args := range [][]string{{"cap", namespace, "--shard=events", "--rate=0"}, {"purge-events", namespace}} {
				if out, err := exec.CommandContext(ctx, s.Executable, append(args, "--dir", s.Dir)...).CombinedOutput(); err != nil {
					return fmt.Errorf("keyspace %s: %w: %s", args[0], err, out)
				}
			}
			return nil
		},
		Judge: judgeQuietTenant,
	}
}
