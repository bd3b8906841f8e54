package fleet

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/wire/pause"
)

// CrashingTag ends the name of an image whose containers crash soon after they start.
const CrashingTag = "-crashing"

// Tokens is the flow of kubelets' requests for their pods' tokens.
const Tokens = "tokens"

// These times follow a real kubelet with containerd. See journal/nodes-with-pods.md.
const (
	mountAfter   = 150 * time.Millisecond // from when a pod arrives
	sandboxTime  = 400 * time.Millisecond // from when a pod's volumes are ready until its container runs
	relistEvery  = time.Second            // how often a kubelet looks at its containers
	crashAfter   = time.Second
	firstBackoff = 10 * time.Second
	syncEvery    = 10 * time.Second // a pod that backs off is looked at again after this, and up to half as long more
	unreadyFor   = 5 * time.Second  // a healthy pod whose readiness probe has failed
	tokenLife    = 3607 * time.Second
)

func crashes(pod *corev1.Pod) bool {
	return strings.HasSuffix(pod.Spec.Containers[0].Image, CrashingTag)
}

// A podWorker takes one pod through its life on a node.
type podWorker struct {
	kubelet       *kubelet
	name          ObjectName
	subject       *eventSubject
	account       string
	mounts        []mountedObject
	crashes       bool
	hasProbe      bool // without one, a container is ready whenever it runs
	failProbe     chan struct{}
	beginDeletion context.CancelFunc

	state container
	flow  string // in which its changes are timed
}

func (w *podWorker) enter(s stage, ready bool) {
	w.state.stage, w.state.ready = s, ready
	w.kubelet.statuses.set(w.name, w.state, w.flow)
}

func (w *podWorker) say(remarks ...remark) { w.kubelet.events.add(w.subject, remarks...) }

// run keeps the pod running until ctx ends, and then stops it.
func (w *podWorker) run(ctx context.Context) {
	starts, deletions := StartingStatuses, PodDeletions
	if w.name.Namespace == w.kubelet.events.node.load.FloodNamespace(0) {
		starts, deletions = RolloutStarts, RolloutDeletions
	}
	w.flow = starts
	if w.crashes {
		w.flow = CrashingStatuses
	}
	w.enter(creating, false)
	switch {
	case !w.mountVolumes(ctx) || !pause.For(ctx, sandboxTime):
	case w.crashes:
		w.crashInALoop(ctx)
	default:
		w.serve(ctx)
	}
	w.flow = deletions
	if w.state.stage == running {
		w.say(killing)
	}
	w.enter(w.state.stage, w.state.ready) // the deletion has raised the pod's generation, which the status names
	time.Sleep(rand.N(relistEvery))
	if w.state.latest.finished.IsZero() {
		w.state.latest.finished = time.Now()
	}
	for _, o := range w.mounts {
		w.kubelet.informers.unmount(o)
	}
	w.enter(stopped, false)
}

// mountVolumes waits for the pod's ConfigMaps, Secrets and token. It reports false if ctx ends first.
func (w *podWorker) mountVolumes(ctx context.Context) bool {
	var watches []*informer
	for _, o := range w.mounts {
		watches = append(watches, w.kubelet.informers.mount(w.kubelet.client.RESTClient(), o))
	}
	if !pause.For(ctx, mountAfter) || !w.fetchToken(ctx) {
		return false
	}
	for _, i := range watches {
		if !i.awaitSync(ctx) {
			return false
		}
	}
	return true
}

// fetchToken backs off as a kubelet's mounts do. It reports false if ctx ends first.
func (w *podWorker) fetchToken(ctx context.Context) bool {
	const firstWait, longestWait = 500 * time.Millisecond, 2 * time.Minute
	notes := w.kubelet.notes
	for wait := firstWait; ctx.Err() == nil; wait = min(2*wait, longestWait) {
		now := time.Now()
		notes.offer(Tokens, now)
		answer, err := w.kubelet.client.ServiceAccounts(w.name.Namespace).CreateToken(context.WithoutCancel(ctx), w.account, &authenticationv1.TokenRequest{
			Spec: authenticationv1.TokenRequestSpec{
				ExpirationSeconds: new(int64(tokenLife.Seconds())),
				BoundObjectRef:    &authenticationv1.BoundObjectReference{APIVersion: "v1", Kind: "Pod", Name: w.name.Name, UID: w.subject.reference.UID},
			},
		}, metav1.CreateOptions{})
		outcome, why := Judge(err)
		notes.finish(Tokens, now, outcome, why)
		if err == nil {
			if answer.Status.Token == "" || answer.Spec.BoundObjectRef == nil || answer.Spec.BoundObjectRef.UID != w.subject.reference.UID {
				notes.wrong("the request for a token of the pod %v was answered with one for %v", w.name, answer.Spec.BoundObjectRef)
			}
			return true
		}
		pause.For(ctx, wait)
	}
	return false
}

// startContainer reports false if ctx ends before the kubelet has seen the container run.
func (w *podWorker) startContainer(ctx context.Context) bool {
	w.say(pulled, created, started)
	began := time.Now()
	if !pause.For(ctx, rand.N(relistEvery)) {
		return false
	}
	if w.state.stage != creating {
		w.state.restarts++
	}
	w.state.before, w.state.latest = w.state.latest, containerRun{started: began}
	w.enter(running, !w.hasProbe)
	return true
}

// serve plays a healthy pod until ctx ends.
func (w *podWorker) serve(ctx context.Context) {
	if !w.startContainer(ctx) {
		return
	}
	const firstProbeAfter, renewTokenAfter = 100 * time.Millisecond, tokenLife * 4 / 5
	if w.hasProbe && pause.For(ctx, firstProbeAfter) {
		w.enter(running, true)
	}
	w.flow = HealthyStatuses
	renewal := time.NewTimer(rand.N(renewTokenAfter)) // as if the pods were of all ages
	defer renewal.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-renewal.C:
			w.fetchToken(ctx)
			renewal.Reset(renewTokenAfter)
		case <-w.failProbe:
			w.say(unhealthy)
			w.enter(running, false)
			if pause.For(ctx, unreadyFor) {
				w.enter(running, true)
			}
		}
	}
}

// crashInALoop plays a crashing pod until ctx ends. The first restart comes at once.
func (w *podWorker) crashInALoop(ctx context.Context) {
	for w.startContainer(ctx) {
		if w.hasProbe {
			w.say(unhealthy)
		}
		if !pause.For(ctx, crashAfter) {
			return
		}
		w.state.latest.finished, w.state.latest.exitCode = time.Now(), 1
		w.enter(crashed, false)
		if !w.backOff(ctx) {
			return
		}
		w.state.backoff = min(max(2*w.state.backoff, firstBackoff), w.kubelet.longestBackoff)
	}
}

// backOff returns at the first look at the pod after its delay has passed. It reports false if ctx ends first.
// The status says that the container waits from the second look on. A probe's result brings that look forward.
func (w *podWorker) backOff(ctx context.Context) bool {
	if w.state.backoff == 0 {
		return true
	}
	interval := min(syncEvery, w.state.backoff)
	for look := 1; ; look++ {
		w.say(backOff)
		wait := interval + rand.N(interval/2)
		if look == 1 && w.hasProbe {
			wait = relistEvery
		}
		if !pause.For(ctx, wait) {
			return false
		}
		if look == 1 {
			w.enter(backingOff, false)
		}
		if time.Since(w.state.latest.finished) >= w.state.backoff {
			return true
		}
	}
}
