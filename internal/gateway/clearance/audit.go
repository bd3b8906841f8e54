package clearance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"k8s.io/apiserver/pkg/authentication/user"
)

var errUntested = errors.New("its audit policy has not been tested yet")

// A scope is the writes that no audit policy can tell apart, except by the name of their node or object.
type scope struct {
	op        Op
	namespace string // or "" for that of the op's example
	groups    string // those that not every node has, each before a newline
}

func scopeOf(op Op, node user.Info, namespace string) scope {
	s := scope{op: op}
	if op.Resource() == Events {
		s.namespace = namespace
	}
	for _, group := range node.GetGroups() {
		if group != user.NodesGroup && group != user.AllAuthenticated {
			s.groups += group + "\n"
		}
	}
	return s
}

// example returns a request of a made-up node.
func (s scope) example() (node user.Info, namespace, name string) {
	if node, namespace, name = s.op.example(); s.namespace != "" {
		namespace = s.namespace
	}
	groups := strings.Split(s.groups, "\n")
	return &user.DefaultInfo{Name: node.GetName(), Groups: slices.Concat(node.GetGroups(), groups[:len(groups)-1])}, namespace, name
}

// An auditPolicy is what tests have shown of the one that an apiserver has loaded. It is safe for concurrent use.
type auditPolicy struct {
	loaded string // as in plugins
	exists bool
	tests  sync.Map // of auditTest, by scope
	// wanted is the next scope to test. The first write to find it empty fills it, so a flood's scope soon has its turn.
	wanted atomic.Pointer[scope]
}

// An auditTest has no error if the apiserver logs no write of a scope.
type auditTest struct {
	err  error
	at   time.Time
	wait time.Duration // before a failed one is repeated
}

func (t auditTest) due() bool { return t.err != nil && time.Since(t.at) >= t.wait }

func (p *auditPolicy) lastTest(s scope) auditTest {
	if t, ok := p.tests.Load(s); ok {
		return t.(auditTest)
	}
	return auditTest{err: errUntested}
}

// skips reports whether the policy is known to log no write of a scope. If that needs a test, it asks for one.
func (p *auditPolicy) skips(s scope) bool {
	last := p.lastTest(s)
	if last.due() && p.wanted.Load() == nil {
		p.wanted.Store(&scope{s.op, strings.Clone(s.namespace), s.groups})
	}
	return last.err == nil
}

// fault says why the policy may log an op that the gateway's copy does not.
func (p *auditPolicy) fault(op Op, files *rules) error {
	switch {
	case p == nil:
		return errUnasked
	case !p.exists || files.auditsAsARule(op):
		return nil
	case files.audit == nil:
		return errHasPolicy
	default:
		return p.lastTest(scope{op: op}).err
	}
}

// mayLog reports whether the apiserver could get a forwarded write, and has not shown that it would leave that out of its audit log.
func (i *inspector) mayLog(op Op, node user.Info, namespace string) bool {
	p := i.policy.Load()
	return i.server.Ready() && (p == nil || p.exists && !p.skips(scopeOf(op, node, namespace)))
}

// testPolicy does nothing unless a test is due.
func (i *inspector) testPolicy(ctx context.Context, s scope) {
	p := i.policy.Load()
	last := p.lastTest(s)
	if !last.due() {
		return
	}
	err := i.count(ctx, s, errMayLog, func(before, after tally, n float64) (holds, fails bool) {
		return after.logged-before.logged < n, after.unlogged-before.unlogged < n
	})
	if ctx.Err() != nil {
		return
	}
	switch {
	case err != nil && objects(last.err):
		err = last.err
	case objects(err) && s != scope{op: s.op}:
		i.options.Log.Warn("forwarding some writes, in spite of --direct", "write", s.op, "namespace", s.namespace, "groups", s.groups, "apiserver", i.server.Host, "because", err)
	}
	p.tests.Store(s, auditTest{err, time.Now(), min(max(2*last.wait, recountAfter), longestRecountAfter)})
}
