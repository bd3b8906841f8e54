package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/strategicpatch"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// These are the flows of changes on a node, each timed until the apiserver has that change or a later one of the same pod.
const (
	HealthyStatuses  = "healthy pods' statuses"  // changes of readiness, once a pod has started
	StartingStatuses = "starting pods' statuses" // of a healthy pod, up to when it is first ready
	CrashingStatuses = "crashing pods' statuses"
	PodDeletions     = "deleted pods' statuses" // the last of which lasts until the pod is gone
	// The Deployment that is rolled out has its starts and deletions timed apart. They come by thousands at once, and would hide all others.
	RolloutStarts    = "the rollout's starting pods' statuses"
	RolloutDeletions = "the rollout's deleted pods' statuses"
)

// StatusPatches counts the patches of pods' statuses that were stored. It is lower than the changes if nodes fall behind.
const StatusPatches = "status patches stored"

// repairEvery is how often a kubelet sends again what has failed, if no other change makes it do so sooner.
const repairEvery = 10 * time.Second

// A statusQueue sends a node's statuses as a kubelet does: one at a time, only the newest of each pod, and each by a GET and a PATCH.
// It is safe for concurrent use.
type statusQueue struct {
	client coreclient.PodsGetter
	notes  *notebook
	wake   chan struct{}
	// firstRepair is at random, since real kubelets have not all started within a few seconds.
	firstRepair time.Duration

	mu   sync.Mutex
	pods map[ObjectName]*podStatus
}

// A podStatus is what the queue knows of one pod.
type podStatus struct {
	uid     types.UID
	current container
	unsent  []statusChange // the oldest first

	watched  PodGist   // as the node's watch has it
	revision int64     // the highest that an answer or the watch has had
	learned  time.Time // when revision was last raised
	deleted  time.Time // when its DELETE was answered with success
	notFound *notFound // the first 404 to a call for it since it was last found
	failure  string    // of the last try to send it
}

func (s *podStatus) lapse() lapse {
	switch {
	case len(s.unsent) == 0:
		return lapse{"sent, and the store has another", s.current.changed}
	case s.failure == "":
		return lapse{"not sent yet", s.unsent[0].at}
	}
	return lapse{"failed with " + s.failure, s.unsent[0].at}
}

type statusChange struct {
	flow string
	at   time.Time
}

func newStatusQueue(client coreclient.PodsGetter, notes *notebook) *statusQueue {
	return &statusQueue{client: client, notes: notes, firstRepair: 1 + rand.N(repairEvery), wake: make(chan struct{}, 1), pods: map[ObjectName]*podStatus{}}
}

func (s *podStatus) learn(pod *corev1.Pod) {
	if revision(pod) > s.revision {
		s.revision, s.learned = revision(pod), time.Now()
	}
}

// see takes a pod as the node's watch has brought it.
func (q *statusQueue) see(pod *corev1.Pod) {
	q.mu.Lock()
	defer q.mu.Unlock()
	name := ObjectName{pod.Namespace, pod.Name}
	if q.pods[name] == nil {
		q.pods[name] = &podStatus{uid: pod.UID}
	}
	q.pods[name].watched = gistOf(&pod.Status)
	q.pods[name].learn(pod)
}

// forget drops a pod that is gone. The watch may say so before the answer to the node's own DELETE does.
func (q *statusQueue) forget(name ObjectName) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.finishLocked(q.pods[name], len(q.pods[name].unsent))
	delete(q.pods, name)
}

func (q *statusQueue) finishLocked(s *podStatus, changes int) {
	changes = min(changes, len(s.unsent)) // forget may have come first
	for _, change := range s.unsent[:changes] {
		q.notes.finish(change.flow, change.at, record.Stored, "")
	}
	s.unsent = slices.Delete(s.unsent, 0, changes)
}

// set takes the new state of a pod's container, and the flow in which to time it.
func (q *statusQueue) set(name ObjectName, c container, flow string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.pods[name]
	if s == nil {
		return
	}
	c.changed = time.Now()
	change := statusChange{flow, c.changed}
	s.current, s.unsent = c, append(s.unsent, change)
	q.notes.offer(change.flow, change.at)
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// run sends until ctx ends. After a failure it goes on to the next pod.
func (q *statusQueue) run(ctx context.Context) {
	repairs := time.NewTicker(q.firstRepair)
	defer repairs.Stop()
	for {
		repair := false
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		case <-repairs.C:
			repair = true
			repairs.Reset(repairEvery)
		}
		for _, update := range q.due(repair) {
			err := q.send(ctx, update)
			_, why := Judge(err)
			if err != nil {
				q.notes.count("status calls that failed with " + why)
			}
			q.mu.Lock()
			update.of.failure = why
			q.mu.Unlock()
		}
	}
}

// A statusUpdate is a pod's state at the moment when a round of sending began.
type statusUpdate struct {
	ObjectName
	of      *podStatus
	state   container
	changes int // how many of the pod's unsent changes it covers
}

// due returns the pods that have changed. A repair adds those whose status somebody else has changed.
func (q *statusQueue) due(repair bool) (updates []statusUpdate) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for name, s := range q.pods {
		if len(s.unsent) > 0 || repair && s.current.stage != 0 && s.deleted.IsZero() && s.watched != s.current.gist() {
			updates = append(updates, statusUpdate{name, s, s.current, len(s.unsent)})
		}
	}
	return updates
}

// send takes a 404 for a failure, as a kubelet does. So the pod is tried again until the node's watch says that it is gone.
func (q *statusQueue) send(ctx context.Context, u statusUpdate) error {
	pod, err := q.get(ctx, u)
	if err != nil {
		return err
	}
	if pod, err = q.patch(ctx, pod, u.state); err != nil {
		q.noteNotFound(u, "patch", err)
		return err
	}
	if u.state.stage == stopped {
		err = q.delete(ctx, u)
		if err != nil {
			return err
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	u.of.learn(pod)
	q.finishLocked(u.of, u.changes)
	if u.state.stage == stopped {
		u.of.deleted = time.Now()
	}
	return nil
}

func (q *statusQueue) get(ctx context.Context, u statusUpdate) (*corev1.Pod, error) {
	q.mu.Lock()
	known := u.of.revision
	q.mu.Unlock()
	pod, err := q.client.Pods(u.Namespace).Get(ctx, u.Name, metav1.GetOptions{})
	if err != nil {
		q.noteNotFound(u, "get", err)
		return nil, err
	}
	if pod.UID != u.of.uid || revision(pod) < known {
		q.notes.wrong("a get of the pod %v found version %d of %s, after version %d of %s", u.ObjectName, revision(pod), pod.UID, known, u.of.uid)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if u.of.notFound != nil {
		u.of.notFound.refute(q.notes, u.ObjectName, "get")
	}
	return pod, nil
}

func (q *statusQueue) noteNotFound(u statusUpdate, verb string, err error) {
	answer := notFoundIn(err, verb)
	if answer == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if u.of.notFound == nil || u.of.notFound.judged {
		u.of.notFound = answer
	}
}

// delete reads the pod once more first, as a kubelet does.
func (q *statusQueue) delete(ctx context.Context, u statusUpdate) error {
	if _, err := q.get(ctx, u); err != nil {
		return err
	}
	err := q.client.Pods(u.Namespace).Delete(ctx, u.Name, metav1.DeleteOptions{
		GracePeriodSeconds: new(int64(0)), Preconditions: metav1.NewUIDPreconditions(string(u.of.uid)),
	})
	q.noteNotFound(u, "delete", err)
	return err
}

// patch sends the difference between a pod's status and its container's state, if there is any, and returns the pod as it then is.
func (q *statusQueue) patch(ctx context.Context, pod *corev1.Pod, state container) (*corev1.Pod, error) {
	before, beforeErr := json.Marshal(corev1.Pod{Status: pod.Status})
	after, afterErr := json.Marshal(corev1.Pod{ObjectMeta: metav1.ObjectMeta{UID: pod.UID}, Status: state.statusOf(pod)})
	patch, err := strategicpatch.CreateTwoWayMergePatch(before, after, corev1.Pod{})
	if err := errors.Join(beforeErr, afterErr, err); err != nil {
		return nil, err
	}
	if string(patch) == fmt.Sprintf(`{"metadata":{"uid":%q}}`, pod.UID) {
		return pod, nil
	}
	stored, err := q.client.Pods(pod.Namespace).Patch(ctx, pod.Name, types.StrategicMergePatchType, patch, metav1.PatchOptions{}, "status")
	if err != nil {
		return nil, err
	}
	q.notes.count(StatusPatches)
	// A patch has the container's whole status or none of it. Only in the first case can no other write have a part in the answer.
	sent := state.gist().Container
	if stored.UID != pod.UID || revision(stored) < revision(pod) || sent != gistOf(&pod.Status).Container && sent != gistOf(&stored.Status).Container {
		q.notes.wrong("the patch %s of the pod %s was answered with %v", patch, pod.Name, stored.Status)
	}
	return stored, nil
}

// overdue counts the pods with a change that has waited since before then.
func (q *statusQueue) overdue(since time.Time) (n int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, s := range q.pods {
		if len(s.unsent) > 0 && s.unsent[0].at.Before(since) {
			n++
		}
	}
	return n
}

// audit takes a consistent list of pods that was asked for at that time. It returns the node's pods whose status there is not the node's,
// or whose deletion a 404 has held up.
func (q *statusQueue) audit(list []Summary, asked time.Time) (stale []lapse) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, listed := range list {
		s := q.pods[listed.ObjectName]
		switch {
		case s == nil:
		case listed.Revision < s.revision && s.learned.Before(asked):
			q.notes.wrong("version %d of the pod %v is lost: a later list has version %d", s.revision, listed.ObjectName, listed.Revision)
		case !s.deleted.IsZero() && s.deleted.Before(asked):
			q.notes.wrong("the deletion of the pod %v was acknowledged, and a later list has the pod", listed.ObjectName)
		case s.notFound != nil && s.notFound.at.Before(asked):
			s.notFound.refute(q.notes, listed.ObjectName, "list")
			if s.current.stage == stopped || listed.Status != s.current.gist() {
				stale = append(stale, s.lapse())
			}
		case listed.Status != s.current.gist():
			stale = append(stale, s.lapse())
		}
	}
	return stale
}
