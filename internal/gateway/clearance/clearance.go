// Package clearance decides which writes the gateway may make in an apiserver's place.
//
// Its invariant is that a write is cleared only if, as things stood at most Freshness ago, an apiserver would have authorized it, passed it
// through admission unchanged, logged nothing, and stored it as the gateway does. That holds because each of those needs positive
// evidence that expires, so whatever is unknown, unreadable or late clears nothing:
//
//	inspector.go   asks each apiserver for its version and for what nodes may do, and has its storage probed
//	questions.go   asks it whether it has an authorization webhook, and which kinds of rules it serves
//	plugins.go     finds which authorizers and admission plugins it runs
//	tally.go       checks the operator's word on its audit policy and the order of its authorizers
//	audit.go       keeps which writes its audit policy is known to leave out
//	admission.go   follows namespaces, webhooks, policies and quotas, with mirror.go
//	source.go      finds whether an apiserver's rules are the present ones
//	files.go       reads the audit policy and the encryption configuration
//	bearers.go     asks whose each token is
//
// There are three exceptions. The list of plugins counts for pluginsFreshness, and a token for bearerFreshness. And the probe and the tallies only confirm an apiserver's
// settings, so they count until it loads others or stops answering, or the probe finds a difference, even while a shard is down or full.
package clearance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// Freshness is how long evidence counts.
	Freshness = 5 * time.Second

	askEvery = time.Second
	sumEvery = 50 * time.Millisecond
	// Start waits this long for the first evidence.
	startPatience = 3 * time.Second
)

// An ObjectionError is evidence against a write. Any other error is only a lack of evidence.
type ObjectionError string

func (e ObjectionError) Error() string { return string(e) }

func objects(err error) bool { return errors.As(err, new(ObjectionError)) }

var (
	errUnasked  = errors.New("no answer has come yet")
	errAudited  = errors.New("the audit policy logs them, but for any nodes or namespaces that it exempts")
	errAdmitted = errors.New("a webhook, admission policy or quota may match them, but for any namespaces that it exempts")
)

// Settings are what the operator says.
type Settings struct {
	Resources []Resource
	Files     Files
	// NodeAuthorizerFirst is the operator's word that no authorizer comes before the one named Node.
	NodeAuthorizerFirst bool
	// Unaudited is the operator's word that these writes need no audit. Without it, any audit policy at an apiserver has them forwarded.
	Unaudited bool
}

// Options configures a Clearance.
type Options struct {
	Settings
	APIServers []*upstream.Server
	// Probe has an apiserver create and update an object. It returns an ObjectionError if the gateway would have stored something else.
	Probe func(context.Context, *upstream.Server, schema.GroupResource) error
	// Unanswered reports whether the store holds a resource, such as namespaces, yet neither serves nor denies the gateway's own linearizable read of it.
	Unanswered func(ctx context.Context, resource string) bool
	// Refusal says why the store has lately taken no write of a resource. Those stay cleared, since only the next shows whether that has passed.
	Refusal func(Resource) error
	Log     *slog.Logger
}

// A Clearance is safe for concurrent use.
type Clearance struct {
	// Ops are those of the Resources.
	Ops []Op

	inspectors []*inspector
	admission  *admission
	refusal    func(Resource) error
	files      atomic.Pointer[rules]
	verdicts   [opCount]atomic.Pointer[verdict]
}

// A verdict is the sum of the evidence for an op.
type verdict struct {
	until time.Time
	files *rules // by which it was judged
	usual bool   // such writes are cleared, unless a rule singles out their node or namespace
}

// Start gathers evidence until ctx ends. It fails only if the files are unusable.
func Start(ctx context.Context, o Options) (*Clearance, error) {
	c, first := &Clearance{refusal: o.Refusal}, o.Files.read()
	if c.files.Store(first); first.err != nil {
		return nil, first.err
	}
	for op := range opCount {
		if slices.Contains(o.Resources, op.Resource()) {
			c.Ops = append(c.Ops, op)
		}
	}
	c.admission = followAdmission(ctx, o)
	for _, server := range o.APIServers {
		i := &inspector{options: o, ops: c.Ops, server: server, files: &c.files, namespaces: c.admission.namespaces.source}
		c.inspectors = append(c.inspectors, i)
		go i.run(ctx)
	}
	go func() {
		for pause.For(ctx, askEvery) {
			c.files.Store(o.Files.read())
		}
	}()
	starting, started := context.WithTimeout(ctx, startPatience)
	defer started()
	for slices.ContainsFunc(c.Ops, c.undecided) && pause.For(starting, sumEvery) {
	}
	var reported [opCount]string
	c.publish(&reported, o.Log)
	go func() {
		for pause.For(ctx, sumEvery) {
			c.publish(&reported, o.Log)
		}
	}()
	return c, nil
}

// Clears reports whether the gateway may make a node's write. name is "" for a create.
func (c *Clearance) Clears(op Op, node user.Info, namespace, name string) bool {
	v := c.verdicts[op].Load()
	return v.inForce() && c.admission.ignores(op, namespace) && !v.files.audits(op, node, namespace, name) &&
		!slices.ContainsFunc(c.inspectors, func(i *inspector) bool { return i.mayLog(op, node, namespace) })
}

// InForce reports whether the evidence that all writes of a kind need is there.
func (c *Clearance) InForce(op Op) bool { return c.verdicts[op].Load().inForce() }

// ClearsAsARule reports whether writes of a kind are cleared, but for those of any nodes or namespaces that a rule singles out.
func (c *Clearance) ClearsAsARule(op Op) bool {
	v := c.verdicts[op].Load()
	return v.inForce() && v.usual
}

func (v *verdict) inForce() bool { return v != nil && time.Until(v.until) > 0 }

// obstacle says why an op is forwarded as a rule, though its evidence is there.
func (c *Clearance) obstacle(op Op, files *rules) error {
	switch {
	case files.auditsAsARule(op):
		return errAudited
	case !c.admission.ignoresAsARule(op):
		return errAdmitted
	default:
		return c.refusal(op.Resource())
	}
}

func (c *Clearance) undecided(op Op) bool {
	err := c.sum(op, c.files.Load()).fault()
	return err != nil && !objects(err)
}

// publish sums the evidence up in verdicts, and logs each change.
func (c *Clearance) publish(reported *[opCount]string, log *slog.Logger) {
	for _, op := range c.Ops {
		files := c.files.Load()
		sum := c.sum(op, files)
		err := cmp.Or(sum.fault(), c.obstacle(op, files))
		c.verdicts[op].Store(&verdict{sum.at.Add(Freshness), files, err == nil})
		switch {
		case fmt.Sprint(err) == reported[op]:
		case err == nil:
			log.Info("writing directly", "write", op)
		case op.OfKubelets():
			log.Warn("forwarding, in spite of --direct", "write", op, "because", err)
		default:
			log.Info("forwarding", "write", op, "because", err)
		}
		reported[op] = fmt.Sprint(err)
	}
}

// sum returns the weakest evidence for an op. Of the apiservers, one must vouch for it, none may object, and each that is ready must have had its audit policy tested.
func (c *Clearance) sum(op Op, files *rules) evidence {
	var best evidence
	all := []evidence{files.evidence(op)}
	for n, i := range c.inspectors {
		e := i.evidence(op, files)
		if objects(e.err) {
			return weakest(files.evidence(op), e)
		}
		if i.server.Ready() && i.policy.Load().fault(op, files, i.options.Unaudited) != nil {
			all = append(all, e)
		}
		if n == 0 || e.at.After(best.at) {
			best = e
		}
	}
	return weakest(append(all, best, c.admission.evidence())...)
}

// evidence says when something was last known to be in order, and what has gone wrong since.
type evidence struct {
	at  time.Time
	err error
}

// learn takes the result of a check that began at the given time. An objection stands until a check passes.
func (e *evidence) learn(began time.Time, err error) {
	switch {
	case err == nil:
		*e = evidence{at: began}
	case objects(err):
		*e = evidence{err: err}
	case !objects(e.err):
		e.err = err
	}
}

// fault says why the evidence does not count.
func (e evidence) fault() error {
	if time.Since(e.at) < Freshness {
		return nil
	}
	return cmp.Or(e.err, errUnasked)
}

// weakest returns the first objection, or else the oldest evidence.
func weakest(all ...evidence) evidence {
	weak := all[0]
	for _, e := range all {
		if objects(e.err) {
			return e
		}
		if e.at.Before(weak.at) || e.at.Equal(weak.at) && weak.err == nil {
			weak = e
		}
	}
	return weak
}
