package podstatus

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/strategicpatch"
)

var start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ran(long time.Duration, exitCode int32) corev1.ContainerState {
	return corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{ExitCode: exitCode, StartedAt: metav1.NewTime(start.Add(-long)), FinishedAt: metav1.NewTime(start)}}
}

func runningFor(long time.Duration) corev1.ContainerState {
	return corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: metav1.NewTime(start.Add(-long))}}
}

func waiting(reason string) corev1.ContainerState {
	return corev1.ContainerState{Waiting: &corev1.ContainerStateWaiting{Reason: reason}}
}

func status(phase corev1.PodPhase, ready bool, state, last corev1.ContainerState) corev1.PodStatus {
	condition := corev1.PodCondition{Type: corev1.PodReady, Status: corev1.ConditionFalse, Reason: "ContainersNotReady"}
	if ready {
		condition = corev1.PodCondition{Type: corev1.PodReady, Status: corev1.ConditionTrue}
	}
	return corev1.PodStatus{
		Phase: phase, Conditions: []corev1.PodCondition{condition},
		ContainerStatuses: []corev1.ContainerStatus{{Name: "app", Ready: ready, State: state, LastTerminationState: last}},
	}
}

// between makes a patch as a kubelet does.
func between(stored, current corev1.PodStatus) []byte {
	return must(strategicpatch.CreateTwoWayMergePatch(must(json.Marshal(corev1.Pod{Status: stored})), must(json.Marshal(corev1.Pod{Status: current})), corev1.Pod{}))
}

var (
	none, crash = corev1.ContainerState{}, ran(time.Second, 1)

	creating       = status(corev1.PodPending, false, waiting("ContainerCreating"), none)
	healthy        = status(corev1.PodRunning, true, runningFor(0), none)
	crashed        = status(corev1.PodRunning, false, crash, crash)
	backingOff     = status(corev1.PodRunning, false, waiting("CrashLoopBackOff"), crash)
	restarted      = status(corev1.PodRunning, false, runningFor(time.Second), crash)
	restartedReady = status(corev1.PodRunning, true, runningFor(time.Second), crash)
	recovered      = status(corev1.PodRunning, true, runningFor(time.Minute), crash)
)

func TestOnlyRepeatsOfACrashCanWait(t *testing.T) {
	initializing := corev1.PodStatus{Phase: corev1.PodPending, InitContainerStatuses: []corev1.ContainerStatus{{State: runningFor(0)}}}
	initialized, initCrashed := *initializing.DeepCopy(), *initializing.DeepCopy()
	initialized.InitContainerStatuses[0].State, initCrashed.InitContainerStatuses[0].State = ran(time.Second, 0), crash
	for name, c := range map[string]struct {
		patch []byte
		want  bool
	}{
		"a new pod":                     {between(corev1.PodStatus{Phase: corev1.PodPending}, creating), false},
		"a pod that starts":             {between(creating, healthy), false},
		"one that has crashed by then":  {between(creating, crashed), false},
		"one that becomes unready":      {between(restartedReady, crashed), false},
		"one that has recovered":        {between(backingOff, recovered), false},
		"one that ends":                 {between(backingOff, status(corev1.PodFailed, false, crash, crash)), false},
		"a restart after days":          {between(crashed, status(corev1.PodRunning, true, runningFor(0), ran(48*time.Hour, 137))), false},
		"an init container that ends":   {between(initializing, initialized), false},
		"what is no patch":              {[]byte(`[{"op": "add"}]`), false},
		"a back-off":                    {between(crashed, backingOff), true},
		"a restart":                     {between(backingOff, restarted), true},
		"a restart with no probe":       {between(backingOff, restartedReady), true},
		"another crash":                 {between(restarted, crashed), true},
		"a loop of successes":           {between(restarted, status(corev1.PodRunning, false, ran(0, 0), ran(0, 0))), true},
		"an init container's crash":     {between(initializing, initCrashed), true},
		"an image that cannot be found": {between(creating, status(corev1.PodPending, false, waiting("ImagePullBackOff"), none)), true},
	} {
		if got := changeOf(c.patch, start).canWait(); got != c.want {
			t.Errorf("%s can wait: %v, with %s", name, got, c.patch)
		}
	}
}

func busy() int { return calmQueue + 1 }
func idle() int { return 0 }

// Whatever is put off, and whichever patches that pass then fail, nothing may hide that a ready pod has become unready.
func TestAPodThatIsStoredAsReadyIsNeverKeptSo(t *testing.T) {
	states := []corev1.PodStatus{healthy, crashed, backingOff, restarted, restartedReady, recovered}
	patches := map[[2]int][]byte{}
	for from := range states {
		for to := range states {
			patches[[2]int{from, to}] = between(states[from], states[to])
		}
	}
	ready := func(state int) bool { return states[state].ContainerStatuses[0].Ready }
	putOffGets := 0
	for seed := range uint64(200) {
		dice, turns, stored := rand.New(rand.NewPCG(seed, 0)), NewTurns(), 0
		for step := range 50 {
			current, queued := dice.IntN(len(states)), []func() int{busy, busy, idle}[dice.IntN(3)]
			verdict := turns.Get(start, 1, queued)
			if verdict == PutOff {
				putOffGets++
			} else if current != stored {
				verdict = turns.Patch(start, 1, patches[[2]int{stored, current}], queued)
			}
			if verdict == PutOff && ready(stored) && !ready(current) {
				t.Fatalf("seed %d put off step %d, from state %d to %d", seed, step, stored, current)
			}
			if verdict != PutOff && dice.IntN(4) > 0 {
				stored = current
			}
		}
	}
	if putOffGets == 0 {
		t.Error("no GET was put off")
	}
}

func TestABurstInACalmClusterPasses(t *testing.T) {
	turns := NewTurns()
	for pod := range Pod(calmQueue) {
		if turns.Patch(start, pod, between(crashed, backingOff), func() int { return int(pod) }) != InTurn {
			t.Fatal("a status was put off behind", pod)
		}
	}
}

// A tenth of the pods try ten times as often as the rest, as those of a busy node do. The apiservers take 100 statuses a second.
func TestCrashingPodsTakeFairTurnsAndAreSoonRightAfterAFlood(t *testing.T) {
	const pods, step, service, flood = 2000, 5 * time.Millisecond, 10 * time.Millisecond, 3 * time.Minute
	dice, turns, patch := rand.New(rand.NewPCG(1, 0)), NewTurns(), between(crashed, backingOff)
	var free time.Duration // from when the apiservers have a seat
	var passed [pods]int
	var right [pods]bool
	phases := dice.Perm(pods)
	now := time.Duration(0)
	for ; now < flood || slices.Contains(right[:], false) && now < flood+time.Hour; now += step {
		queued := func() int { return int(max(0, free-now) / service) }
		tick := int(now / step)
		trying := []int{phases[tick%pods]}
		if now < flood {
			trying = append(trying, dice.IntN(pods/10))
		}
		for _, pod := range trying {
			if right[pod] = right[pod] && now >= flood; right[pod] || turns.Get(start.Add(now), Pod(pod), queued) == PutOff ||
				turns.Patch(start.Add(now), Pod(pod), patch, queued) == PutOff {
				continue
			}
			free, right[pod] = max(free, now)+service, now >= flood
			if flood/3 < now && now < flood {
				passed[pod]++
			}
		}
	}
	mean := func(counts []int) (sum float64) {
		for _, count := range counts {
			sum += float64(count) / float64(len(counts))
		}
		return sum
	}
	eager, others, used := mean(passed[:pods/10]), mean(passed[pods/10:]), mean(passed[:])*pods/float64(flood*2/3/service)
	t.Logf("eager pods had %.1f turns and others %.1f, at least %d. The apiservers were %.0f%% used, and all were right %v after the flood", eager, others, slices.Min(passed[:]), 100*used, now-flood)
	if eager > 2*others || slices.Min(passed[:]) == 0 || used < 0.7 || now-flood > time.Minute {
		t.Error("that is unfair, wasteful or slow")
	}
}

func TestSlowAPIServersLeaveCrashingPodsOnlyATrickleOfTurns(t *testing.T) {
	const pods, long = 1000, time.Minute
	turns, patch, passed := NewTurns(), between(crashed, backingOff), 0
	for range manySlow {
		turns.StatusWasSlow(start)
	}
	for i := range int(long / (10 * time.Millisecond)) {
		now := start.Add(time.Duration(i) * 10 * time.Millisecond)
		turns.StatusWasSlow(now)
		if turns.Patch(now, Pod(i%pods), patch, idle) != PutOff {
			passed++
		}
	}
	if passed == 0 || passed > int(long/turnAtLeastEvery) {
		t.Errorf("%d statuses passed", passed)
	}
}
