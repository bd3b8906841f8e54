// Package operator plays the people who run a drill's cluster. They deploy its pods, roll out a bad release and undo it,
// and meanwhile go about their ordinary work, which is timed.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/wire/pause"
)

// User is an administrator as kubeadm makes one: it has every right, and is not exempt from the apiservers' fairness.
const User = "operator"

const (
	// startingPods is how many pods may be on their way before the next Deployment is made.
	startingPods = 500
	// stalledAfter is how long Deploy waits for one more pod to become ready. The scheduler may first have the pods of many other parts to place.
	stalledAfter = 5 * time.Minute
	pollEvery    = 100 * time.Millisecond
)

// A Workload says what the Deployments are like.
type Workload struct {
	CrashingShare       float64 `json:"crashing_share"` // of the pods. They belong to the one Deployment that gets the bad release
	CrashingService     bool    `json:"crashing_service"`
	ReadyBetweenCrashes bool    `json:"ready_between_crashes"`     // since those pods have no readiness probe
	Services            int     `json:"services"`                  // how many of the other Deployments have one
	Mounts              int     `json:"mounts"`                    // how many ConfigMaps each pod uses, and how many Secrets
	CrashingMounts      int     `json:"crashing_mounts,omitempty"` // in its place for the pods that crash, unless it is 0
}

// An Operator is safe for concurrent use.
type Operator struct {
	Workload
	Load fleet.Load
	// Admin is exempt from fairness. It sets the cluster up, and observes it. All that is timed is done as the User.
	Admin      kubernetes.Interface
	UserConfig *rest.Config // for an apiserver
	DialFront  func(ctx context.Context, network, address string) (net.Conn, error)

	recorder record.Recorder
	user     kubernetes.Interface
}

// Take returns all that was timed since the last call.
func (o *Operator) Take() record.Sample { return o.recorder.Take() }

// Deploy makes the pods, and returns once all are ready. It must come before any other call.
func (o *Operator) Deploy(ctx context.Context, progress io.Writer) (err error) {
	if o.user, err = kubernetes.NewForConfig(o.UserConfig); err != nil {
		return err
	}
	err = fleet.Grant(ctx, o.Admin, rbacv1.Subject{Kind: rbacv1.UserKind, Name: User}, "cluster-admin")
	for _, namespace := range o.Load.Namespaces() { // sooner than the controller manager would, since no pod can be made without it
		account := &corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Name: "default"}}
		err = errors.Join(err, fleet.Made(o.Admin.CoreV1().ServiceAccounts(namespace).Create(ctx, account, metav1.CreateOptions{})))
	}
	if err != nil {
		return err
	}
	made, told := 0, time.Now()
	for _, a := range o.apps() {
		if err := o.awaitReady(ctx, made-startingPods); err != nil {
			return err
		}
		if err := o.create(ctx, o.Admin, a); err != nil {
			return fmt.Errorf("make the Deployment %s: %w", a.name, err)
		}
		if made += a.replicas; time.Since(told) > 10*time.Second {
			fmt.Fprintf(progress, "%d pods are made.\n", made)
			told = time.Now()
		}
	}
	if err := o.awaitReady(ctx, made); err != nil {
		return err
	}
	for _, a := range o.apps() { // last, or every node would hear of each pod that starts
		if a.hasService {
			err = errors.Join(err, fleet.Made(o.Admin.CoreV1().Services(a.namespace).Create(ctx, a.service(), metav1.CreateOptions{})))
		}
	}
	return err
}

// create may be called again after it has failed.
func (o *Operator) create(ctx context.Context, as kubernetes.Interface, a app) (err error) {
	for _, mounted := range append(a.furtherMounts(), a) {
		err = errors.Join(err,
			fleet.Made(as.CoreV1().ConfigMaps(a.namespace).Create(ctx, mounted.configMap(), metav1.CreateOptions{})),
			fleet.Made(as.CoreV1().Secrets(a.namespace).Create(ctx, mounted.secret(), metav1.CreateOptions{})))
	}
	return errors.Join(err, fleet.Made(as.AppsV1().Deployments(a.namespace).Create(ctx, a.deployment(o.Load.Part), metav1.CreateOptions{})))
}

// awaitReady returns once so many pods are ready.
func (o *Operator) awaitReady(ctx context.Context, wanted int) error {
	most, since := 0, time.Now()
	for wanted > 0 {
		ready, err := o.countReady(ctx)
		switch {
		case ready >= wanted:
			return nil
		case ready > most:
			most, since = ready, time.Now()
		case time.Since(since) > stalledAfter:
			return errors.Join(fmt.Errorf("%d pods are ready, and no more have started in %v", most, stalledAfter), err)
		}
		if !pause.For(ctx, 5*pollEvery) {
			return ctx.Err()
		}
	}
	return nil
}

func (o *Operator) countReady(ctx context.Context) (ready int, err error) {
	for _, namespace := range o.Load.Namespaces() {
		list, err := o.Admin.AppsV1().Deployments(namespace).List(ctx, metav1.ListOptions{})
		if err != nil {
			return 0, err
		}
		for _, d := range list.Items {
			ready += int(d.Status.ReadyReplicas)
		}
	}
	return ready, nil
}

// insist calls try until it succeeds, as a person would. It returns the last error if ctx ends first.
// Its pauses grow to a fiftieth of the time so far, or many parts' operators would keep an apiserver busy through a long undo.
func insist(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if err == nil || !pause.For(ctx, max(pollEvery, time.Since(began)/50)) {
			return err
		}
	}
}

// timed records one piece of work in a flow.
func (o *Operator) timed(flow string, work func() error) {
	began := time.Now()
	o.recorder.Flow(flow).Offer(1, 0)
	outcome, why := fleet.Judge(work())
	o.recorder.Flow(flow).Finish(began, outcome, why)
}
