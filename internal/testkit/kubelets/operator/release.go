package operator

import (
	"context"
	"errors"
	"fmt"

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
func (o *Operator) UndoRollout(ctx context.Context) {
	victim := o.victim()
	o.timed(Undo, func() error {
		if o.release(ctx, goodRelease, victim.image()) != nil || o.awaitComplete(ctx, victim) != nil {
			return errUnfinished
		}
		return insist(ctx, func() error {
			bad, err := o.Admin.CoreV1().Pods(victim.namespace).List(ctx, metav1.ListOptions{LabelSelector: releaseLabel + "=" + badRelease})
			if err != nil || len(bad.Items) > 0 {
				return errUnfinished
			}
			return nil
		})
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

func (o *Operator) awaitComplete(ctx context.Context, a app) error {
	return insist(ctx, func() error {
		d, err := o.user.AppsV1().Deployments(a.namespace).Get(ctx, a.name, metav1.GetOptions{})
		if err != nil || !complete(d) {
			return errUnfinished
		}
		return nil
	})
}
