package podstatus

import (
	"encoding/json"
	"math/rand/v2"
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

// A state is one of the statuses below.
type state int

const (
	pending state = iota
	creating
	unready
	stopped
	healthy
	crashed
	backingOff
	restarted
	restartedReady
	recovered
	states
)

var (
	none, crash = corev1.ContainerState{}, ran(time.Second, 1)

	statuses = [states]corev1.PodStatus{
		pending:        {Phase: corev1.PodPending},
		creating:       status(corev1.PodPending, false, waiting("ContainerCreating"), none),
		unready:        status(corev1.PodRunning, false, runningFor(0), none),
		stopped:        status(corev1.PodFailed, false, crash, crash),
		healthy:        status(corev1.PodRunning, true, runningFor(0), none),
		crashed:        status(corev1.PodRunning, false, crash, crash),
		backingOff:     status(corev1.PodRunning, false, waiting("CrashLoopBackOff"), crash),
		restarted:      status(corev1.PodRunning, false, runningFor(time.Second), crash),
		restartedReady: status(corev1.PodRunning, true, runningFor(time.Second), crash),
		recovered:      status(corev1.PodRunning, true, runningFor(time.Minute), crash),
	}

	// A pod that comes back to the same state has new times in its container's status.
	changesBetween = func() (changes [states][states]change) {
		for from := range states {
			for to := range states {
				stored := *statuses[from].DeepCopy()
				for i := range stored.ContainerStatuses {
					stored.ContainerStatuses[i].ContainerID = "earlier"
				}
				changes[from][to] = changeOf(between(stored, statuses[to]), start)
			}
		}
		return changes
	}()
)

// flooded returns Turns whose seats are all taken, so that they put off what can be put off.
func flooded() *Turns {
	turns := NewTurns(start)
	turns.seats.seated = 1 << 20
	return turns
}

// passes reports whether a GET on that connection passes at once.
func passes(turns *Turns, pod Pod, connection int64) (passed bool) {
	turns.Get(start, pod, connection, 0, func(_ *Seat, passes bool) { passed = passes })
	return passed
}

var web = PodOf(1, "shop", "web-5d9c7b-x7k2p")

func TestOnlyAPodThatIsStoredAsCrashingIsPutOff(t *testing.T) {
	initializing := corev1.PodStatus{Phase: corev1.PodPending, InitContainerStatuses: []corev1.ContainerStatus{{State: runningFor(0)}}}
	initialized, initCrashed := *initializing.DeepCopy(), *initializing.DeepCopy()
	initialized.InitContainerStatuses[0].State, initCrashed.InitContainerStatuses[0].State = ran(time.Second, 0), crash
	s := statuses
	for name, c := range map[string]struct {
		patch  []byte
		putOff bool
	}{
		"a new pod":                     {between(s[pending], s[creating]), false},
		"a pod that starts":             {between(s[creating], s[healthy]), false},
		"one that becomes unready":      {between(s[restartedReady], s[crashed]), false},
		"one that has recovered":        {between(s[backingOff], s[recovered]), false},
		"one that ends":                 {between(s[backingOff], s[stopped]), false},
		"a restart after days":          {between(s[crashed], status(corev1.PodRunning, false, runningFor(0), ran(48*time.Hour, 137))), false},
		"a restart with no probe":       {between(s[backingOff], s[restartedReady]), false},
		"an init container that ends":   {between(initializing, initialized), false},
		"what is no patch":              {[]byte(`[{"op": "add"}]`), false},
		"a first crash":                 {between(s[creating], s[crashed]), true},
		"a back-off":                    {between(s[crashed], s[backingOff]), true},
		"a restart":                     {between(s[backingOff], s[restarted]), true},
		"another crash":                 {between(s[restarted], s[crashed]), true},
		"a loop of successes":           {between(s[restarted], status(corev1.PodRunning, false, ran(0, 0), ran(0, 0))), true},
		"an init container's crash":     {between(initializing, initCrashed), true},
		"an image that cannot be found": {between(s[creating], status(corev1.PodPending, false, waiting("ImagePullBackOff"), none)), true},
	} {
		turns := flooded()
		turns.Patch(start, web, 1, c.patch)
		if passes(turns, web, 1) == c.putOff {
			t.Errorf("after %s, the next GET passes: %v. The patch was %s", name, c.putOff, c.patch)
		}
	}
}

// Whichever patches fail, and whatever the node sends through another gateway, nothing may hide that a ready pod has become unready.
func TestAPodThatIsStoredAsReadyIsNeverKeptSo(t *testing.T) {
	putOff := 0
	for seed := range uint64(200) {
		dice, turns, stored, connection := rand.New(rand.NewPCG(seed, 0)), flooded(), healthy, int64(1)
		for step := range 50 {
			current := healthy + state(dice.IntN(int(states-healthy)))
			if !passes(turns, web, connection) {
				putOff++
				if statuses[stored].ContainerStatuses[0].Ready {
					t.Fatalf("seed %d put off step %d, from state %d to %d", seed, step, stored, current)
				}
			}
			switch dice.IntN(6) { // a pod that was put off has had its turn by now
			case 0: // elsewhere
				stored, connection = current, connection+1
			case 1: // in vain
				turns.take(start, web, connection, changesBetween[stored][current])
			default:
				turns.take(start, web, connection, changesBetween[stored][current])
				stored = current
			}
		}
	}
	if putOff == 0 {
		t.Error("no GET was put off")
	}
}
