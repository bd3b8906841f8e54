package fleet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/tools/pager"

	"example.com/keyspace.git/internal/wire/pause"
)

// What the audit counts, if the nodes do not catch up in time. Findings say more.
const (
	ClosedWatches = "watches closed at the end"
	StaleWatches  = "watches open and out of date at the end"
	StaleStatuses = "pods with an old status at the end"
)

const ofStatuses, openAndBehind = "pods' statuses", "open and behind"

// countedAs keeps a watch that is closed, which its node knows, apart from one that seems sound and is not.
func (f Finding) countedAs() string {
	switch {
	case f.Of == ofStatuses:
		return StaleStatuses
	case strings.HasPrefix(f.State, openAndBehind):
		return StaleWatches
	}
	return ClosedWatches
}

// A Snapshot has consistent lists of all that a crew's nodes may watch.
type Snapshot struct {
	Asked   time.Time
	Earlier time.Time // when the one before it was asked for
	Lists   map[Scope]List
}

// A Scope is a resource in one namespace, or in all.
type Scope struct{ Resource, Namespace string }

// A List is what a Scope had at one version.
type List struct {
	Version int64
	Objects []Summary
}

// A Comparison says how nodes differ from a Snapshot.
type Comparison struct {
	Lasting Findings // these have lasted since the snapshot before
	Recent  int64    // the others, which a cluster that still changes always has
}

func (c *Comparison) enter(of string, l lapse, s Snapshot) {
	if l.since.After(s.Earlier) {
		c.Recent++
	} else {
		c.Lasting.Add(Finding{of, l.state, 1, time.Since(l.since)})
	}
}

// A watchAudit is what the audit remembers of one watch.
type watchAudit struct {
	passed bool
	since  time.Time // when it was first looked at
	target *contents // what the store had then
}

// audit returns nil once the watch has been open with all that the store had, at this look or at its first.
// It is then not looked at again, since the cluster may go on changing.
func (i *informer) audit(s Snapshot) *lapse {
	a := &i.audited
	if a.passed {
		return nil
	}
	stored := i.selectFrom(s.Lists[Scope{i.resource, i.namespace}])
	lacks := i.lacks(stored) && (a.target == nil || i.lacks(a.target))
	if a.target == nil {
		a.since, a.target = s.Asked, stored
	}
	server, failure := i.attempt.latest()
	switch closed := i.closedSince(); {
	case !closed.IsZero():
		state := "closed"
		if !i.hasListed() {
			state = "never listed"
		}
		if closed.After(a.since) { // it was open in between, but never at a look with all that it must have
			closed = a.since
		}
		return &lapse{state + ", " + cmp.Or(failure, "not refused"), closed}
	case !lacks:
		*a = watchAudit{passed: true}
		return nil
	case i.bookmarkedSince(a.since):
		return &lapse{openAndBehind + ", with bookmarks, at " + server, a.since}
	}
	return &lapse{openAndBehind + ", at " + server, a.since}
}

// AuditWatches must follow StopChanges.
func (c *Crew) AuditWatches(s Snapshot, found *Comparison) error {
	for _, n := range c.nodes {
		for _, i := range n.informers.running() {
			if l := i.audit(s); l != nil {
				found.enter("watches of "+i.resource, *l, s)
			}
		}
		for _, l := range n.kubelet.statuses.audit(s.Lists[Scope{Resource: "pods"}].Objects, s.Asked) {
			found.enter(ofStatuses, l, s)
		}
	}
	return nil
}

// auditWatches compares every watch's cache and every pod's status with the store's, until all agree or the time has passed.
// It returns what differed both at the last look and at the one before.
func (f *Fleet) auditWatches(ctx context.Context, patience time.Duration, progress io.Writer) Findings {
	const tellEvery = 10 * time.Second
	var earlier, told time.Time
	for deadline := time.Now().Add(patience); ; {
		asked := time.Now()
		found, err := f.compareWatches(ctx, asked, earlier)
		if err == nil && len(found.Lasting) == 0 && found.Recent == 0 {
			return nil
		}
		first := err == nil && earlier.IsZero()
		if err == nil {
			earlier = asked
		}
		if !first && time.Since(told) > tellEvery {
			told = time.Now()
			found.tell(progress, err)
		}
		// The lists load the apiservers, so they take at most half of the time.
		if (first || time.Now().Before(deadline)) && pause.For(ctx, max(time.Second, time.Since(asked))) {
			continue
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			f.recorder.Unchecked("what the nodes watch", err)
		}
		for _, finding := range found.Lasting {
			f.recorder.Count(finding.countedAs(), finding.Count)
		}
		return found.Lasting
	}
}

func (c Comparison) tell(progress io.Writer, err error) {
	now := time.Now().UTC().Format(time.TimeOnly)
	if err != nil {
		fmt.Fprintf(progress, "%s The check could not read the store: %q\n", now, err)
	}
	for _, finding := range c.Lasting {
		fmt.Fprintf(progress, "%s The check waits for %v.\n", now, finding)
	}
}

func (f *Fleet) compareWatches(ctx context.Context, asked, earlier time.Time) (total Comparison, err error) {
	snapshots := map[*crewProcess]Snapshot{}
	for _, c := range f.crews {
		snapshots[c] = Snapshot{asked, earlier, map[Scope]List{}}
	}
	for _, scope := range f.scopes() {
		objects := map[*crewProcess][]Summary{}
		version, err := f.listAll(ctx, scope, func(s Summary) {
			for _, c := range f.watchersOf(scope.Resource, s) {
				objects[c] = append(objects[c], s)
			}
		})
		if err != nil {
			return total, fmt.Errorf("list %s: %w", scope.Resource, err)
		}
		for _, c := range f.crews {
			snapshots[c].Lists[scope] = List{version, objects[c]}
		}
	}
	var mu sync.Mutex
	f.inEachCrew(func(c *crewProcess) error {
		var found Comparison
		err := c.call("AuditWatches", snapshots[c], &found)
		mu.Lock()
		defer mu.Unlock()
		total.Lasting.Add(found.Lasting...)
		total.Recent += found.Recent
		return err
	})
	return total, nil
}

// scopes returns those of all that the nodes watch.
func (f *Fleet) scopes() (scopes []Scope) {
	for resource := range watched {
		if resource != "configmaps" && resource != "secrets" {
			scopes = append(scopes, Scope{Resource: resource})
		} else if f.Pods.PerNode > 0 {
			for _, namespace := range f.Namespaces() {
				scopes = append(scopes, Scope{resource, namespace})
			}
		}
	}
	return scopes
}

// watchersOf returns the crews whose nodes may watch an object.
func (f *Fleet) watchersOf(resource string, s Summary) []*crewProcess {
	var node string
	switch resource {
	case "pods":
		node = s.Fields["spec.nodeName"]
	case "nodes":
		node = s.Name
	default:
		return f.crews
	}
	if _, c := f.named(node); c != nil {
		return []*crewProcess{c}
	}
	return nil
}

// listAll lists a scope, and returns the list's version. Of pods and Nodes it lists only this fleet's.
func (f *Fleet) listAll(ctx context.Context, scope Scope, take func(Summary)) (version int64, err error) {
	labelSelector := ""
	if scope.Resource == "pods" || scope.Resource == "nodes" {
		labelSelector = PartLabel + "=" + f.Part
	}
	var named string
	pages := pager.New(func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
		page, err := selecting(scope.Resource, scope.Namespace, labelSelector, "").request(f.Admin.CoreV1().RESTClient(), o).Do(ctx).Get()
		if err == nil && o.Continue == "" {
			named, err = meta.NewAccessor().ResourceVersion(page)
		}
		return page, err
	})
	pages.PageSize = listPage
	err = pages.EachListItem(ctx, metav1.ListOptions{}, func(o runtime.Object) error {
		take(summarize(o.(object)))
		return nil
	})
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(named, 10, 64)
}
