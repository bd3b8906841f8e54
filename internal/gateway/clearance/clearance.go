// Package clearance decides which writes the gateway may make in an apiserver's place.
//
// A write is cleared only if an apiserver would authorize it, pass it through admission unchanged, and log and store it as the
// gateway does. Each of those needs positive evidence, and none of it needs an apiserver to be well. There are two kinds.
//
// Rules can change at any time, so their evidence counts only for Freshness. The gateway reads them itself:
//
//	admission.go   namespaces, webhooks, policies and quotas
//	roles.go       ClusterRoles, if an op is granted by one
//	mirror.go      keeps each of those current, from the store
//	source.go      finds whether the apiservers keep it in that store
//	watcher.go     asks the apiservers while the store cannot serve
//	policyfile.go  the copy of the audit policy
//
// An apiserver's settings change only when it restarts or reloads a file. A finding ends 30 s after the last test that passed,
// unless no apiserver serves anybody. One apiserver must have passed, and none may be objected to:
//
//	inspector.go   examines one apiserver, and has its storage probed
//	finding.go     tells an objection from silence
//	releases.go    knows which releases of Kubernetes it may run
//	questions.go   asks what nodes may do, and which kinds of rules it serves
//	plugins.go     finds which authorizers and admission plugins it runs
//	tally.go       checks the operator's word on its audit policy and the order of its authorizers
//	audit.go       keeps which writes its audit policy is known to leave out
//	keys.go        keeps which key it is known to encrypt with
//	bearers.go     asks whose each token is
//	clock.go       ends the findings, and knows what the apiservers' own Leases show
//	stalls.go      knows when the gateway itself did not run
//
// Findings are kept only in memory, so a gateway that starts while no apiserver answers clears nothing. See journal/renewals-without-apiservers.md.
package clearance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/audit"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// Freshness is how long evidence about the rules counts.
	Freshness = 5 * time.Second

	// An apiserver that is not ready no longer counts once another has answered this much later than it did. So one that has left
	// for good neither vouches nor objects. While all are silent, no time passes by this measure.
	leftAfter = time.Minute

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
	errAudited  = errors.New("the audit policy logs them, but for any nodes or namespaces that it exempts: give the gateway --audit-log-path or --audit-webhook-config-file")
	errAdmitted = errors.New("a webhook, admission policy or quota may match them, but for any namespaces that it exempts")
)

// Settings are what the operator says.
type Settings struct {
	Resources []Resource
	// AuditPolicy names a copy of the apiservers' file, or is None.
	AuditPolicy string
	// Audits says that the gateway logs the writes that its AuditPolicy asks for.
	Audits bool
	// NodeAuthorizerFirst is the operator's word that no authorizer comes before the one named Node.
	NodeAuthorizerFirst bool
	// Unaudited is the operator's word that these writes need no audit. Without it or Audits, any audit policy at an apiserver has them forwarded.
	Unaudited bool
	// AcceptedRelease is "" or has passed CheckAcceptable. It is the operator's word that this release may be judged by the tests alone.
	AcceptedRelease string
	// ReservedHosts are the host names of the machines whose apiservers serve only the control plane.
	ReservedHosts []string
}

// goesByItsCopy reports whether the gateway may write directly beside an apiserver that has an audit policy.
func (s Settings) goesByItsCopy() bool { return s.Audits || s.Unaudited }

// Options configures a Clearance.
type Options struct {
	Settings
	APIServers []APIServer
	Store      Store
	Keys       *encryption.Keyring
	// Probe has an apiserver create and update an object. It returns an ObjectionError if the gateway would have stored something else, given its present key.
	Probe func(context.Context, APIServer, schema.GroupResource) error
	// ProbeAsNode is Probe as a made-up node, with more shapes, and with writes that must be refused. It is used only on the AcceptedRelease.
	ProbeAsNode func(context.Context, APIServer, schema.GroupResource) error
	// Refusal says why the store has lately taken no write of a resource. Those stay cleared, since only the next shows whether that has passed.
	Refusal func(Resource) error
	Log     *slog.Logger
}

// A Clearance is safe for concurrent use.
type Clearance struct {
	// Ops are those of the Resources.
	Ops []Op

	inspectors []*inspector
	clock      *clock
	admission  *admission
	roles      func() *roles // which are followed from the first call on
	refusal    func(Resource) error
	keys       *encryption.Keyring
	audits     bool
	files      atomic.Pointer[rules]
	verdicts   [opCount]atomic.Pointer[verdict]
}

// A verdict is the sum of the evidence for an op.
type verdict struct {
	until time.Time
	files *rules // by which it was judged
	fault error  // nil if such writes are cleared, unless a rule singles out their node or namespace
	grant
}

// A grant is what the apiservers' findings say of the writes that they clear.
type grant struct {
	key    *encryption.Key // that they were tested with
	reason string          // that the authorizers give. Only a role gives one
	passed []*inspector
}

// Terms are how a write that is cleared must be made.
type Terms struct {
	Key   *encryption.Key
	Audit audit.RequestAuditConfig
	// Reason is the one that an apiserver's authorizers would give for allowing it.
	Reason string
}

// Start gathers evidence until ctx ends. It fails only if the audit policy is unusable.
func Start(ctx context.Context, o Options) (*Clearance, error) {
	c, first := &Clearance{refusal: o.Refusal, keys: o.Keys, audits: o.Audits}, readRules(o.AuditPolicy)
	if c.files.Store(first); first.err != nil {
		return nil, first.err
	}
	for op := range opCount {
		if slices.Contains(o.Resources, op.Resource()) {
			c.Ops = append(c.Ops, op)
		}
	}
	c.clock = startClock(ctx, o)
	c.admission = followAdmission(ctx, o)
	c.roles = sync.OnceValue(func() *roles { return followRoles(ctx, o) })
	for _, server := range o.APIServers {
		i := &inspector{options: o, ops: c.Ops, server: server, clock: c.clock, files: &c.files}
		c.inspectors = append(c.inspectors, i)
		go i.run(ctx)
	}
	go func() {
		for pause.For(ctx, askEvery) {
			c.files.Store(readRules(o.AuditPolicy))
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
func (c *Clearance) Clears(op Op, node user.Info, namespace, name string) (_ Terms, cleared bool) {
	v := c.verdicts[op].Load()
	if !v.inForce() || !c.admission.ignores(op, namespace) {
		return Terms{}, false
	}
	terms := Terms{Key: v.key, Audit: v.files.auditOf(op, node, namespace, name), Reason: v.reason}
	s := scopeOf(op, node, namespace, terms.Audit.Level)
	if s.logged() && !c.audits {
		return Terms{}, false
	}
	shown, blocked := s.logged(), false // a write that the gateway logs can do without a test while no apiserver answers
	for _, i := range c.inspectors {
		passes, blocks := i.judgeAudit(s)
		shown, blocked = shown || passes && slices.Contains(v.passed, i), blocked || blocks
	}
	if !shown && c.audits { // a renewal cannot wait for a test, so it is logged instead
		terms.Audit.Level = auditapi.LevelMetadata
	}
	return terms, !blocked && (shown || op.Resource() == Leases)
}

// InForce reports whether the evidence that all writes of a kind need is there.
func (c *Clearance) InForce(op Op) bool { return c.verdicts[op].Load().inForce() }

// ClearsAsARule reports whether writes of a kind are cleared, but for those of any nodes or namespaces that a rule singles out.
func (c *Clearance) ClearsAsARule(op Op) bool {
	v := c.verdicts[op].Load()
	return v.inForce() && v.fault == nil
}

// GoesByLastRules reports whether nobody can show the present rules, as in their shard's outage. A gateway that started now would clear nothing.
func (c *Clearance) GoesByLastRules() bool { return c.admission.evidence(Events).fault() != nil }

// WhyForwarded is nil if writes of a kind were cleared as a rule at the last verdict. conclusive is false while evidence is only lacking.
func (c *Clearance) WhyForwarded(op Op) (conclusive bool, reason error) {
	v := c.verdicts[op].Load()
	return v.inForce() || objects(v.fault), v.fault
}

func (v *verdict) inForce() bool { return v != nil && time.Until(v.until) > 0 }

// obstacle says why an op is forwarded as a rule, though its evidence is there.
func (c *Clearance) obstacle(op Op, files *rules) error {
	switch {
	case !c.audits && files.levelAsARule(op) != auditapi.LevelNone:
		return errAudited
	case !c.admission.ignoresAsARule(op):
		return errAdmitted
	default:
		return c.refusal(op.Resource())
	}
}

func (c *Clearance) undecided(op Op) bool {
	sum, _ := c.sum(op, c.files.Load())
	err := sum.fault()
	return err != nil && !objects(err)
}

// publish sums the evidence up in verdicts, and logs each change.
func (c *Clearance) publish(reported *[opCount]string, log *slog.Logger) {
	apiservers := absent
	for _, i := range c.inspectors {
		apiservers = max(apiservers, i.notePresence())
	}
	c.clock.advance(apiservers)
	for _, op := range c.Ops {
		files := c.files.Load()
		sum, granted := c.sum(op, files)
		err := cmp.Or(sum.fault(), c.obstacle(op, files))
		c.verdicts[op].Store(&verdict{sum.at.Add(Freshness), files, err, granted})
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

// sum returns the weakest evidence for an op.
func (c *Clearance) sum(op Op, files *rules) (evidence, grant) {
	key, err := c.keys.Key(op.Resource().WithGroup())
	if err != nil {
		return evidence{err: ObjectionError(err.Error())}, grant{}
	}
	granted, fault := c.judgeAPIServers(op, files, key.ID())
	granted.key = key
	switch {
	case fault != nil:
		return weakest(files.evidence(), evidence{err: fault}), grant{}
	case granted.reason != "":
		return weakest(files.evidence(), c.admission.evidence(op.Resource()), c.roles().evidence(op)), granted
	default:
		return weakest(files.evidence(), c.admission.evidence(op.Resource())), granted
	}
}

// judgeAPIServers goes by those that have not left. One must have passed, none may be objected to, and each that is ready must have had its audit policy and its key tested.
func (c *Clearance) judgeAPIServers(op Op, files *rules, key encryption.ID) (grant, error) {
	reports := make([]report, len(c.inspectors))
	for n, i := range c.inspectors {
		reports[n] = i.report(op, files, key)
	}
	lastHeard := slices.MaxFunc(reports, func(a, b report) int { return a.heardAt.Compare(b.heardAt) }).heardAt
	granted, faults := grant{}, []error(nil)
	var blocking error
	for n, i := range c.inspectors {
		r := reports[n]
		if !i.server.Ready() && lastHeard.Sub(r.heardAt) > leftAfter {
			continue
		}
		if objects(r.fault) || r.blocks {
			blocking = worst(blocking, r.fault)
		}
		if r.fault == nil {
			granted.passed = append(granted.passed, i)
		}
		granted.reason, faults = cmp.Or(granted.reason, r.reason), append(faults, r.fault)
	}
	if len(granted.passed) > 0 {
		return granted, blocking
	}
	return granted, worst(faults...)
}

// evidence says when something was last known to be in order, and what has gone wrong since.
type evidence struct {
	at  time.Time
	err error
}

// learn takes the result of a check that began at the given time.
func (e *evidence) learn(began time.Time, err error) {
	e.err = err
	if err == nil {
		e.at = began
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
