package podstatus

import (
	"encoding/json"
	"slices"
	"time"
)

const (
	// A container that has restarted has recovered once it has run for this long.
	recoveredAfter = 30 * time.Second
	// A run this long was no part of a loop. A kubelet forgets its back-off after the same time.
	longRun = 10 * time.Minute
)

// A patch is what matters in a kubelet's strategic merge patch of a pod's status. That has only what differs from the
// stored status, but the list of containers comes whole if anything in it differs.
type patch struct {
	Status struct {
		Phase                                    string
		Conditions                               []condition
		InitContainerStatuses, ContainerStatuses []container
	}
}

type condition struct{ Type, Status string }

type container struct {
	Ready            bool
	State, LastState struct {
		Waiting    *struct{ Reason string }
		Running    *struct{ StartedAt time.Time }
		Terminated *run
	}
}

type run struct {
	ExitCode              int
	StartedAt, FinishedAt time.Time
}

// A change is what a patch would do to a pod.
type change struct {
	// tellsOfContainers says that the patch has the pod's containers, and crashing that one of them is in a loop of failures.
	tellsOfContainers, crashing bool
	unreadyContainer            bool
	phase, toReady, toUnready   bool
}

// changeOf takes what it cannot read for a change of nothing that it knows, which is never put off.
func changeOf(body []byte, now time.Time) change {
	var p patch
	if json.Unmarshal(body, &p) != nil {
		return change{}
	}
	containers := slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses)
	return change{
		tellsOfContainers: len(containers) > 0,
		crashing:          slices.ContainsFunc(containers, func(c container) bool { return c.crashing(now) }),
		unreadyContainer:  slices.ContainsFunc(containers, func(c container) bool { return !c.Ready }),
		phase:             p.Status.Phase != "",
		toReady:           slices.Contains(p.Status.Conditions, condition{"Ready", "True"}),
		toUnready:         slices.Contains(p.Status.Conditions, condition{"Ready", "False"}),
	}
}

// canWait is false for a pod that becomes unready, which must get no more traffic. A crashing pod that becomes ready will soon be unready again.
func (c change) canWait() bool { return c.crashing && !c.phase && !c.toUnready }

var failingReasons = []string{"CrashLoopBackOff", "ImagePullBackOff", "ErrImagePull", "RunContainerError", "CreateContainerError", "CreateContainerConfigError"}

func (c container) crashing(now time.Time) bool {
	last := c.LastState.Terminated
	switch state := c.State; {
	case state.Waiting != nil:
		return slices.Contains(failingReasons, state.Waiting.Reason)
	case state.Running != nil:
		return last.short() && now.Sub(state.Running.StartedAt) < recoveredAfter
	default:
		return state.Terminated.short() && (state.Terminated.ExitCode != 0 || last.short() && last.ExitCode == 0)
	}
}

func (r *run) short() bool { return r != nil && r.FinishedAt.Sub(r.StartedAt) < longRun }
