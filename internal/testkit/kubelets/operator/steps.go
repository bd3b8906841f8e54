package operator

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// A Step of an undo is taken once for its Deployment, or once for each pod. Its times count from the operator's first try.
type Step struct {
	Name  string        `json:"name"`
	Count int           `json:"count"`
	First time.Duration `json:"first_ns"`
	Last  time.Duration `json:"last_ns"`
}

func (s Step) String() string {
	const precision = 100 * time.Millisecond
	if s.Count == 1 {
		return fmt.Sprint("after ", s.First.Round(precision))
	}
	return fmt.Sprintf("%d, the first after %v and the last after %v", s.Count, s.First.Round(precision), s.Last.Round(precision))
}

// Steps have one entry for each name, in the order in which they began.
type Steps []Step

// Add enters more.
func (all *Steps) Add(more ...Step) {
	for _, s := range more {
		if i := slices.IndexFunc(*all, func(known Step) bool { return known.Name == s.Name }); i >= 0 {
			known := (*all)[i]
			(*all)[i] = Step{s.Name, known.Count + s.Count, min(known.First, s.First), max(known.Last, s.Last)}
		} else {
			*all = append(*all, s)
		}
	}
	slices.SortStableFunc(*all, func(a, b Step) int { return int(a.First - b.First) })
}

// A stepLog gathers the steps of one undo, and tells each as soon as it is known.
type stepLog struct {
	began    time.Time
	progress io.Writer
	steps    Steps
}

// reach notes a step of the Deployment, the first time that it is seen to be taken.
func (l *stepLog) reach(name string, taken bool) {
	if taken && !slices.ContainsFunc(l.steps, func(s Step) bool { return s.Name == name }) {
		after := time.Since(l.began)
		l.add(Step{name, 1, after, after})
	}
}

func (l *stepLog) add(steps ...Step) {
	l.steps.Add(steps...)
	for _, s := range steps {
		fmt.Fprintf(l.progress, "%s The undo: %s: %v.\n", time.Now().UTC().Format(time.TimeOnly), s.Name, s)
	}
}

// readPodSteps takes the steps of the new pods from their own times, so that it adds no load to the undo and no late watch distorts them.
func (o *Operator) readPodSteps(ctx context.Context, log *stepLog) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callLimit) // an undo that ran out of time needs them most
	defer cancel()
	pods, err := o.Admin.CoreV1().Pods(o.victim().namespace).List(ctx, metav1.ListOptions{LabelSelector: releaseLabel + "=" + goodRelease})
	if err != nil {
		fmt.Fprintf(log.progress, "The undo's new pods could not be listed: %q\n", err)
		return
	}
	log.add(podSteps(pods.Items, log.began)...)
}

// podSteps leaves out the pods that were made before the undo began. A pod's times are whole seconds.
func podSteps(pods []corev1.Pod, began time.Time) (steps Steps) {
	add := func(name string, at metav1.Time) {
		after := max(0, at.Sub(began))
		steps.Add(Step{name, 1, after, after})
	}
	for _, pod := range pods {
		if pod.CreationTimestamp.Time.Before(began.Truncate(time.Second)) {
			continue
		}
		add("new pods made", pod.CreationTimestamp)
		for _, c := range pod.Status.Conditions {
			if c.Type == corev1.PodScheduled && c.Status == corev1.ConditionTrue {
				add("new pods bound", c.LastTransitionTime)
			}
		}
		if pod.Status.StartTime != nil {
			add("new pods seen by their nodes", *pod.Status.StartTime)
		}
		for _, c := range pod.Status.ContainerStatuses {
			if c.State.Running != nil {
				add("new pods started", c.State.Running.StartedAt)
			}
		}
	}
	return steps
}
