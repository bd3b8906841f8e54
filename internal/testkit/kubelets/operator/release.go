package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
)

// Undo is the flow of undone rollouts. Each lasts from the operator's first try until the last bad pod is gone, and all new ones are ready.
const Undo = "undo"

var errUnfinished = errors.New("it did not finish in time")

// RollOut gives one Deployment an image that crashes. It fails only if ctx ends.
func (o *Operator) RollOut(ctx context.Context) error {
	return o.release(ctx, badRelease, o.victim().image()+fleet.CrashingTag)
}

// UndoRollout brings the earlier image back, and waits until every pod is replaced, or until ctx ends.
func (o *Operator) UndoRollout(ctx context.Context, progress io.Writer) Steps {
	log := &stepLog{began: time.Now(), progress: progress}
	log.reach("the operator's first try", true)
	o.timed(Undo, func() error { return o.undo(ctx, log) })
	o.readPodSteps(ctx, log)
	return log.steps
}

func (o *Operator) undo(ctx context.Context, log *stepLog) error {
	victim := o.victim()
	if o.release(ctx, goodRelease, victim.image()) != nil {
		return errUnfinished
	}
	log.reach("the patch is acknowledged", true)
	err := o.await(ctx, victim, func(d *appsv1.Deployment) bool {
		s, seen := d.Status, d.Status.ObservedGeneration == d.Generation
		log.reach("the Deployment's controller has seen it", seen)
		log.reach("the Deployment counts a new pod", seen && s.UpdatedReplicas > 0)
		log.reach("the Deployment counts all new pods", seen && s.UpdatedReplicas == *d.Spec.Replicas)
		log.reach("the Deployment counts all as ready", complete(d))
		return complete(d)
	})
	if err != nil {
		return err
	}
	return insist(ctx, func() error {
		bad, err := o.Admin.CoreV1().Pods(victim.namespace).List(ctx, metav1.ListOptions{LabelSelector: releaseLabel + "=" + badRelease})
		if err != nil || len(bad.Items) > 0 {
			return errUnfinished
		}
		log.reach("the last bad pod is gone", true)
		return nil
	})
}

func (o *Operator) release(ctx context.Context, release, image string) error {
	victim := o.victim()
	patch := fmt.Appendf(nil, `{"spec":{"template":{"metadata":{"labels":{%q:%q}},"spec":{"containers":[{"name":%q,"image":%q}]}}}}`,
		releaseLabel, release, containerName, image)
	return insist(ctx, func() error {
		_, err := o.user.AppsV1().Deployments(victim.namespace).Patch(ctx, victim.name, types.StrategicMergePatchType, patch, metav1.PatchOptions{})
		return err
	})
}

func (o *Operator) await(ctx context.Context, a app, done func(*appsv1.Deployment) bool) error {
	return insist(ctx, func() error {
		d, err := o.user.AppsV1().Deployments(a.namespace).Get(ctx, a.name, metav1.GetOptions{})
		if err != nil || !done(d) {
			return errUnfinished
		}
		return nil
	})
}
