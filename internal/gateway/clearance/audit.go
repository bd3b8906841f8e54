package clearance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/authentication/user"
)

const (
	mostWanted          = 256
	mostFeignedTogether = 1024
)

var errUntested = errors.New("its audit policy has not been tested yet")

// A scope is the writes that no audit policy can tell apart, except by the name of their node or object.
type scope struct {
	op        Op
	namespace string         // or "" for that of the op's example
	groups    string         // those that not every node has, each before a newline
	level     auditapi.Level // in the gateway's copy
}

func scopeOf(op Op, node user.Info, namespace string, level auditapi.Level) scope {
	s := scope{op: op, level: level}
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

func (s scope) logged() bool { return s.level != auditapi.LevelNone }

// awaitsItsTest reports whether such writes are forwarded to a ready apiserver until that has first passed. Renewals that the gateway logs are not.
func (s scope) awaitsItsTest() bool { return !s.logged() || s.op.Resource() == Events }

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
	exists bool
	tests  sync.Map // of auditTest, by scope
	// wanted has the scopes of the first writes since the last test that lacked one. So a flood's scope soon has its turn.
	wanted chan scope
	noise  int // how many requests were logged during the last test of several scopes. Only testTogether uses it
}

// An auditTest has no error if the apiserver logs no write of a scope above its level.
type auditTest struct {
	err  error
	at   time.Time
	wait time.Duration // before a failed or inherited one is repeated
	// inherited is a finding's. Such a pass counts until a test under the present settings concludes, or it expires.
	inherited *moment
}

func (t auditTest) due() bool {
	return (t.err != nil || t.inherited != nil) && time.Since(t.at) >= t.wait
}

// successor returns the policy of an apiserver that has loaded its settings anew, and was last seen with the old ones at some moment. p may be nil.
func (p *auditPolicy) successor(exists bool, last moment) *auditPolicy {
	next := &auditPolicy{exists: exists, wanted: make(chan scope, mostWanted)}
	if p == nil || !exists {
		return next
	}
	for s, test := range p.tests.Range {
		if test := test.(auditTest); test.err == nil {
			next.tests.Store(s, auditTest{inherited: cmp.Or(test.inherited, &last)})
		}
	}
	return next
}

func (p *auditPolicy) lastTest(s scope) auditTest {
	if t, ok := p.tests.Load(s); ok {
		return t.(auditTest)
	}
	return auditTest{err: errUntested}
}

// want asks for a test of a scope.
func (p *auditPolicy) want(s scope) {
	if len(p.wanted) == mostWanted {
		return
	}
	s.namespace = strings.Clone(s.namespace)
	select {
	case p.wanted <- s:
	default:
	}
}

// takeWanted returns each scope once. Only one goroutine may call it.
func (p *auditPolicy) takeWanted() (scopes []scope) {
	for range len(p.wanted) {
		if s := <-p.wanted; !slices.Contains(scopes, s) {
			scopes = append(scopes, s)
		}
	}
	return scopes
}

// fault says why the policy may log more of an op than the gateway's copy.
func (p *auditPolicy) fault(op Op, files *rules, goesByItsCopy bool) error {
	s := scope{op: op, level: files.levelAsARule(op)}
	switch {
	case p == nil:
		return errUnasked
	case p.exists && !goesByItsCopy:
		return errAudits
	case files.err != nil:
		return files.err
	case !p.exists || s.level == auditapi.LevelRequestResponse:
		return nil
	case files.audit == nil:
		return errHasPolicy
	case s.awaitsItsTest() || objects(p.lastTest(s).err):
		return p.lastTest(s).err
	default:
		return nil
	}
}

// judgeAudit reports whether the apiserver has shown that it logs no write of a scope above its level, and asks for a test if one is due.
// It blocks them if it has been found to log them, or could get a forwarded one and has not shown that.
func (i *inspector) judgeAudit(s scope) (passes, blocks bool) {
	p, ready := i.policy.Load(), i.server.Ready()
	if p == nil {
		return false, ready
	}
	if !p.exists || s.level == auditapi.LevelRequestResponse {
		return true, false
	}
	last := p.lastTest(s)
	if ready && last.due() {
		p.want(s)
	}
	if last.inherited != nil && i.clock.expired(*last.inherited) {
		return false, ready && s.op.Resource() == Events
	}
	return last.err == nil, last.err != nil && ready && s.awaitsItsTest() || objects(last.err)
}

func (i *inspector) testWanted(ctx context.Context) {
	p := i.policy.Load()
	if wanted := p.takeWanted(); len(wanted) > 0 {
		i.testTogether(ctx, p, wanted)
		i.testPolicy(ctx, wanted[0])
		p.takeWanted() // most of which have just been tested
	}
}

// testTogether passes many untested scopes by one count, or none: if fewer requests are logged than it feigns of each, no scope's are.
// Those must outnumber others' logged requests, so it takes fewer scopes at a busy apiserver. Only testPolicy can tell which scope is logged.
func (i *inspector) testTogether(ctx context.Context, p *auditPolicy, wanted []scope) {
	scopes := slices.DeleteFunc(slices.Clone(wanted), func(s scope) bool {
		last := p.lastTest(s)
		return s.level != wanted[0].level || last.inherited == nil && !errors.Is(last.err, errUntested)
	})
	each := max(fewestFeigned, 2*p.noise)
	if scopes = scopes[:min(len(scopes), mostFeignedTogether/each)]; len(scopes) < 2 {
		p.noise -= p.noise / 4 // so that it tries again
		return
	}
	var err error
	if p.noise, err = i.loggedAmong(ctx, each, scopes); err == nil && p.noise < each {
		for _, s := range scopes {
			p.tests.Store(s, auditTest{})
		}
	}
}

// testPolicy does nothing unless a test is due.
func (i *inspector) testPolicy(ctx context.Context, s scope) {
	p := i.policy.Load()
	last := p.lastTest(s)
	if !last.due() || s.level == auditapi.LevelRequestResponse {
		return
	}
	err := i.count(ctx, s, errMayLog, func(before, after tally, n float64) (holds, fails bool) {
		above, others := after.auditedSince(before, s.level)
		return above < n, others < n
	})
	if ctx.Err() != nil {
		return
	}
	inherited := last.inherited
	if concluded(err) {
		inherited = nil
	}
	switch {
	case inherited != nil, err != nil && objects(last.err):
		err = last.err
	case objects(err) && s != scope{op: s.op, level: s.level}:
		i.options.Log.Warn("forwarding some writes, in spite of --direct", "write", s.op, "namespace", s.namespace, "groups", s.groups, "apiserver", i.server.String(), "because", err)
	}
	p.tests.Store(s, auditTest{err, time.Now(), min(max(2*last.wait, recountAfter), longestRecountAfter), inherited})
}
