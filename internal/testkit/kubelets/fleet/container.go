package fleet

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// A stage is where a container is in its life.
type stage int

const (
	creating stage = iota + 1
	running
	crashed
	backingOff
	stopped // for good, since its pod is being deleted
)

// A container is the state of a pod's one container, from which the pod's status follows.
type container struct {
	stage       stage
	ready       bool
	restarts    int32
	backoff     time.Duration // while it backs off
	latest      containerRun
	before      containerRun // the run before the latest
	hostIP, ip  string
	podAccepted time.Time
	changed     time.Time
}

// A containerRun has a zero time for what has not happened yet.
type containerRun struct {
	started, finished time.Time
	exitCode          int32
}

// A PodGist is the part of a pod's status that the checks compare.
type PodGist struct {
	Phase     corev1.PodPhase
	Ready     bool // the pod's condition, which the controller manager also writes
	Container ContainerGist
}

// A ContainerGist is the part of a container's status that the checks compare.
type ContainerGist struct {
	Ready, Running, Terminated bool
	Restarts                   int32
}

func gistOf(status *corev1.PodStatus) PodGist {
	gist := PodGist{Phase: status.Phase, Ready: slices.ContainsFunc(status.Conditions, func(c corev1.PodCondition) bool {
		return c.Type == corev1.PodReady && c.Status == corev1.ConditionTrue
	})}
	for _, c := range status.ContainerStatuses {
		gist.Container = ContainerGist{c.Ready, c.State.Running != nil, c.State.Terminated != nil, c.RestartCount}
	}
	return gist
}

// gist is that of the status which the container gives its pod.
func (c container) gist() PodGist {
	return PodGist{c.phase(), c.ready, ContainerGist{c.ready, c.stage == running, c.stage == crashed || c.stage == stopped, c.restarts}}
}

func (c container) phase() corev1.PodPhase {
	switch {
	case c.stage == creating:
		return corev1.PodPending
	case c.stage != stopped:
		return corev1.PodRunning
	case c.latest.exitCode == 0:
		return corev1.PodSucceeded
	default:
		return corev1.PodFailed
	}
}

// statusOf returns the pod's status with the parts that a kubelet owns brought up to date.
func (c container) statusOf(pod *corev1.Pod) corev1.PodStatus {
	status := *pod.Status.DeepCopy()
	status.ObservedGeneration, status.Phase, status.StartTime = pod.Generation, c.phase(), &metav1.Time{Time: c.podAccepted}
	status.HostIP, status.HostIPs = c.hostIP, []corev1.HostIP{{IP: c.hostIP}}
	if c.stage != creating {
		status.PodIP, status.PodIPs = c.ip, []corev1.PodIP{{IP: c.ip}}
	}
	unready := corev1.PodCondition{Reason: "ContainersNotReady", Message: fmt.Sprintf("containers with unready status: [%s]", pod.Spec.Containers[0].Name)}
	status.Conditions = []corev1.PodCondition{
		c.condition(pod, corev1.PodReadyToStartContainers, c.stage != creating && c.stage != stopped, corev1.PodCondition{}),
		c.condition(pod, corev1.PodInitialized, true, corev1.PodCondition{}),
		c.condition(pod, corev1.PodReady, c.ready, unready),
		c.condition(pod, corev1.ContainersReady, c.ready, unready),
		c.condition(pod, corev1.PodScheduled, true, corev1.PodCondition{}),
	}
	status.ContainerStatuses = []corev1.ContainerStatus{c.containerStatus(pod)}
	return status
}

func (c container) condition(pod *corev1.Pod, kind corev1.PodConditionType, holds bool, otherwise corev1.PodCondition) corev1.PodCondition {
	condition := otherwise
	condition.Status = corev1.ConditionFalse
	if holds {
		condition = corev1.PodCondition{Status: corev1.ConditionTrue}
	}
	condition.Type, condition.ObservedGeneration, condition.LastTransitionTime = kind, pod.Generation, metav1.NewTime(c.changed)
	for _, old := range pod.Status.Conditions {
		if old.Type == kind && old.Status == condition.Status {
			condition.LastTransitionTime = old.LastTransitionTime
		}
	}
	return condition
}

func (c container) containerStatus(pod *corev1.Pod) corev1.ContainerStatus {
	spec := &pod.Spec.Containers[0]
	status := corev1.ContainerStatus{Name: spec.Name, Image: spec.Image, Ready: c.ready, RestartCount: c.restarts, Started: new(c.stage == running)}
	for _, mount := range spec.VolumeMounts {
		status.VolumeMounts = append(status.VolumeMounts, corev1.VolumeMountStatus{
			Name: mount.Name, MountPath: mount.MountPath, ReadOnly: true, RecursiveReadOnly: new(corev1.RecursiveReadOnlyDisabled),
		})
	}
	if c.stage == creating {
		status.State.Waiting = &corev1.ContainerStateWaiting{Reason: "ContainerCreating"}
		return status
	}
	status.ContainerID, status.ImageID = c.latest.id(pod), fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(spec.Image)))
	status.Resources, status.AllocatedResources = &spec.Resources, spec.Resources.Requests
	status.User = &corev1.ContainerUser{Linux: &corev1.LinuxContainerUser{SupplementalGroups: []int64{0}}}
	status.LastTerminationState.Terminated = c.before.termination(pod)
	switch c.stage {
	case running:
		status.State.Running = &corev1.ContainerStateRunning{StartedAt: metav1.NewTime(c.latest.started)}
	case backingOff:
		status.LastTerminationState.Terminated = c.latest.termination(pod)
		status.State.Waiting = &corev1.ContainerStateWaiting{
			Reason:  "CrashLoopBackOff",
			Message: fmt.Sprintf("back-off %v restarting failed container=%s pod=%s_%s(%s)", c.backoff, spec.Name, pod.Name, pod.Namespace, pod.UID),
		}
	default:
		status.State.Terminated = c.latest.termination(pod)
	}
	return status
}

func (r containerRun) id(pod *corev1.Pod) string {
	return fmt.Sprintf("containerd://%x", sha256.Sum256(fmt.Append(nil, pod.UID, r.started.UnixNano())))
}

// termination is nil for a run that has not finished.
func (r containerRun) termination(pod *corev1.Pod) *corev1.ContainerStateTerminated {
	if r.finished.IsZero() {
		return nil
	}
	reason := "Error"
	if r.exitCode == 0 {
		reason = "Completed"
	}
	return &corev1.ContainerStateTerminated{
		ExitCode: r.exitCode, Reason: reason, StartedAt: metav1.NewTime(r.started), FinishedAt: metav1.NewTime(r.finished), ContainerID: r.id(pod),
	}
}
