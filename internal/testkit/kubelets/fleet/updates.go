package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// MarkAnnotation holds the time at which an administrator's update was sent, in nanoseconds.
	MarkAnnotation = "drill-mark"
	// EditsAnnotation counts the updates of a ConfigMap or a Secret, so that a node can tell if it has missed one.
	EditsAnnotation = "drill-edits"
	updateEvery     = 100 * time.Millisecond
)

// updateNodes marks Nodes at random, to show that their kubelets' watches are alive.
func (f *Fleet) updateNodes(ctx context.Context) {
	flow := f.recorder.Flow(NodeUpdates)
	for pause.For(ctx, updateEvery) {
		name, now := f.NodeName(rand.IntN(f.Nodes)), time.Now()
		flow.Offer(1, 0)
		patch := fmt.Appendf(nil, `{"metadata":{"annotations":{%q:"%d"}}}`, MarkAnnotation, now.UnixNano())
		ctx, cancel := call(ctx)
		_, err := f.Admin.CoreV1().Nodes().Patch(ctx, name, types.MergePatchType, patch, metav1.PatchOptions{})
		cancel()
		if node, c := f.named(name); err == nil {
			c.tell(&c.news.Marks, Sighting{Node: node, Number: now.UnixNano()})
		}
		outcome, why := Judge(err)
		flow.Finish(now, outcome, why)
	}
}

func (n *node) seeNode(o object) {
	n.notReady.Store(!isReady(o.(*corev1.Node)))
	// An update that timed out may land after a later one.
	if mark := annotatedNumber(o, MarkAnnotation); mark > n.markSeen.Load() {
		n.markSeen.Store(mark)
		n.notes.deliver(NodeUpdates, time.Since(time.Unix(0, mark)))
	}
}

func isReady(node *corev1.Node) bool {
	return !slices.ContainsFunc(node.Status.Conditions, func(c corev1.NodeCondition) bool {
		return c.Type == corev1.NodeReady && c.Status != corev1.ConditionTrue
	})
}
