package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/strategicpatch"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
)

// onePod stands for an apiserver that has one pod, and takes a second for each call.
type onePod struct {
	coreclient.PodInterface
	pod      corev1.Pod
	refusals int // of the next patches
	calls    []string

	getErrors, deleteErrors []error // the answers to the next such calls
}

func nextError(queue *[]error) (err error) {
	if len(*queue) > 0 {
		err, *queue = (*queue)[0], (*queue)[1:]
	}
	return err
}

func (s *onePod) Pods(string) coreclient.PodInterface { return s }

func (s *onePod) Get(context.Context, string, metav1.GetOptions) (*corev1.Pod, error) {
	time.Sleep(time.Second)
	s.calls = append(s.calls, "get")
	return s.pod.DeepCopy(), nextError(&s.getErrors)
}

// Delete keeps the pod, so that a test can show it in a later list.
func (s *onePod) Delete(context.Context, string, metav1.DeleteOptions) error {
	time.Sleep(time.Second)
	s.calls = append(s.calls, "delete")
	return nextError(&s.deleteErrors)
}

func (s *onePod) Patch(_ context.Context, _ string, _ types.PatchType, patch []byte, _ metav1.PatchOptions, _ ...string) (*corev1.Pod, error) {
	time.Sleep(time.Second)
	s.calls = append(s.calls, "patch")
	if s.refusals--; s.refusals >= 0 {
		return nil, apierrors.NewTooManyRequests("", 0)
	}
	before, beforeErr := json.Marshal(s.pod)
	after, err := strategicpatch.StrategicMergePatch(before, patch, corev1.Pod{})
	s.pod = corev1.Pod{}
	err = errors.Join(beforeErr, err, json.Unmarshal(after, &s.pod))
	s.pod.ResourceVersion = fmt.Sprint(revision(&s.pod) + 1)
	return s.pod.DeepCopy(), err
}

var podName = ObjectName{"shop", "checkout"}

func startStatusQueue(t *testing.T) (*statusQueue, *onePod) {
	server := &onePod{pod: corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Namespace: podName.Namespace, Name: podName.Name, UID: "1", ResourceVersion: "10"},
		Spec:       corev1.PodSpec{Containers: []corev1.Container{{Name: "server"}}},
	}}
	q := newStatusQueue(server, new(notebook))
	q.firstRepair = repairEvery
	q.see(server.pod.DeepCopy())
	go q.run(t.Context())
	return q, server
}

func waitFor(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func lateness(notes Notes) (late []time.Duration) {
	for _, answer := range notes.Answers {
		late = append(late, answer.After)
	}
	return late
}

func TestOnlyAPodsNewestStatusIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, server := startStatusQueue(t)
		q.set(podName, container{stage: creating}, HealthyStatuses)
		waitFor(time.Second)
		q.set(podName, container{stage: running}, HealthyStatuses)
		q.set(podName, container{stage: running, ready: true}, HealthyStatuses)
		waitFor(5 * time.Second)
		notes := q.notes.take()
		if !slices.Equal(server.calls, []string{"get", "patch", "get", "patch"}) || !gistOf(&server.pod.Status).Ready || len(notes.Wrong) > 0 {
			t.Errorf("the calls %v left %v, with the wrong answers %q", server.calls, server.pod.Status, notes.Wrong)
		}
		if want := []time.Duration{2 * time.Second, 3 * time.Second, 3 * time.Second}; !slices.Equal(lateness(notes), want) {
			t.Errorf("the changes were late by %v, not %v", lateness(notes), want)
		}
	})
}

func TestARefusedStatusWaitsForTheNextRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, server := startStatusQueue(t)
		server.refusals = 1
		q.set(podName, container{stage: running}, HealthyStatuses)
		waitFor(repairEvery - time.Second)
		if stale := len(q.audit([]Summary{summarize(&server.pod)}, time.Now())); stale != 1 || q.overdue(time.Now()) != 1 {
			t.Errorf("after the refusal, %d statuses are stale and %d overdue", stale, q.overdue(time.Now()))
		}
		waitFor(5 * time.Second)
		stale, notes := len(q.audit([]Summary{summarize(&server.pod)}, time.Now())), q.notes.take()
		if stale != 0 || !slices.Equal(lateness(notes), []time.Duration{repairEvery + 2*time.Second}) || len(notes.Wrong) > 0 {
			t.Errorf("%d statuses are stale, and the notes are %v", stale, notes)
		}
	})
}

func TestALostStatusIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, server := startStatusQueue(t)
		before := server.pod
		q.set(podName, container{stage: running}, HealthyStatuses)
		waitFor(3 * time.Second)
		server.pod = before
		q.audit([]Summary{summarize(&server.pod)}, time.Now())
		q.set(podName, container{stage: running, ready: true}, HealthyStatuses)
		waitFor(3 * time.Second)
		if wrong := q.notes.take().Wrong; len(wrong) != 2 || !strings.Contains(wrong[0], "is lost") || !strings.Contains(wrong[1], "a get") {
			t.Errorf("a list and a get of an old version gave %q", wrong)
		}
	})
}

func TestA404IsNoAcknowledgement(t *testing.T) {
	byInformer, byStore := apierrors.NewNotFound(corev1.Resource("pod"), podName.Name), apierrors.NewNotFound(corev1.Resource("pods"), podName.Name)
	const lost = "the deletion of the pod {shop checkout} was acknowledged"
	for name, c := range map[string]struct {
		gets, deletes []error
		wrong         string
	}{
		"an informer's, to the delete": {deletes: []error{byInformer}},
		"the store's, to the delete":   {deletes: []error{byStore}, wrong: `a delete of the pod {shop checkout} was answered with 404 (pods "checkout" not found)`},
		"to the first get":             {gets: []error{byStore}, wrong: `a get of the pod {shop checkout} was answered with 404 (pods "checkout" not found)`},
		"to the get before the delete": {gets: []error{nil, byStore}, wrong: `a get of the pod {shop checkout} was answered with 404 (pods "checkout" not found)`},
	} {
		for _, read := range []string{"list", "get"} {
			t.Run(name+", before a "+read, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					q, server := startStatusQueue(t)
					server.getErrors, server.deleteErrors = c.gets, c.deletes
					q.set(podName, container{stage: stopped, podAccepted: time.Now(), latest: containerRun{started: time.Now(), finished: time.Now()}}, PodDeletions)
					waitFor(repairEvery - time.Second)
					if read == "list" && len(q.audit([]Summary{summarize(&server.pod)}, time.Now())) != 1 {
						t.Error("the pod that waits for its deletion is not stale")
					}
					waitFor(repairEvery - time.Second)
					notes := q.notes.take()
					if len(notes.Answers) != 1 || notes.Answers[0].After < repairEvery {
						t.Errorf("the calls %v ended the deletion after %v, not at the repair", server.calls, lateness(notes))
					}
					var wrong []string
					if c.wrong != "" {
						wrong = []string{c.wrong + ", and a later " + read + " has the pod"}
					}
					counted := slices.Contains(notes.Counts, "deletes of pods that exist which a late informer refused with 404 (pod NAME not found)")
					if !slices.Equal(notes.Wrong, wrong) || counted != (wrong == nil) {
						t.Errorf("the wrong answers are %q and the counts %q", notes.Wrong, notes.Counts)
					}

					q.audit([]Summary{summarize(&server.pod)}, time.Now())
					if wrong = q.notes.take().Wrong; len(wrong) != 1 || !strings.HasPrefix(wrong[0], lost) {
						t.Errorf("a list that has the pod after its second delete gave %q", wrong)
					}
				})
			})
		}
	}
}
