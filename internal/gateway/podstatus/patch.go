package podstatus

import (
	"encoding/json"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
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
		Phase                                    corev1.PodPhase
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
	toReady, toUnready, ends    bool
}

// changeOf takes what it cannot read for a change of nothing that it knows.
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
		ends:              p.Status.Phase == corev1.PodSucceeded || p.Status.Phase == corev1.PodFailed,
		toReady:           slices.Contains(p.Status.Conditions, condition{"Ready", "True"}),
		toUnready:         slices.Contains(p.Status.Conditions, condition{"Ready", "False"}),
	}
}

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
