package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// markAnnotation holds the time at which an update of a Node was sent, in nanoseconds.
	markAnnotation = "drill-mark"
	updateEvery    = 100 * time.Millisecond
)

// updateNodes marks Nodes at random, to show that their kubelets' watches are alive.
func (f *Fleet) updateNodes(ctx context.Context) {
	flow := f.recorder.Flow(NodeUpdates)
	for pause.For(ctx, updateEvery) {
		name, now := f.NodeName(rand.IntN(f.Nodes)), time.Now()
		flow.Offer(1, 0)
		patch := fmt.Appendf(nil, `{"metadata":{"annotations":{%q:"%d"}}}`, markAnnotation, now.UnixNano())
		ctx, cancel := call(ctx)
		_, err := f.Admin.CoreV1().Nodes().Patch(ctx, name, types.MergePatchType, patch, metav1.PatchOptions{})
		cancel()
		if node, c := f.named(name); err == nil {
			c.tell(&c.news.Marks, Sighting{Node: node, Number: now.UnixNano()})
		}
		outcome, why := judge(err)
		flow.Finish(now, outcome, why)
	}
}

func (n *node) seeNode(object metav1.Object) {
	mark, _ := strconv.ParseInt(object.GetAnnotations()[markAnnotation], 10, 64) // 0 before the first update
	switch before := n.markSeen.Swap(mark); {
	case object.GetName() != n.name:
		n.notes.wrong("the watch of %s brought %s", n.name, object.GetName())
	case mark < before:
		n.notes.wrong("the watch of %s went back to an older version", n.name)
	case mark > before:
		n.notes.deliver(NodeUpdates, time.Since(time.Unix(0, mark)))
	}
}
