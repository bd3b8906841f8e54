package clearance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// An apiserver's settings are checked this often, and as soon as it is ready again. That leaves a check most of findingsLast to pass in.
	checkEvery = 10 * time.Second
	// A check that has failed is repeated after this long, and then twice as long each time.
	retryAfter, longestRetryAfter = 250 * time.Millisecond, 4 * time.Second
	// This is long, since an overloaded apiserver's late answer is better than none.
	checkTimeout = 20 * time.Second
)

// An inspector examines one apiserver's settings, which change only when that restarts or reloads a file.
// It then examines them anew, and each earlier finding stands until an answer replaces it, or it ends by the clock.
type inspector struct {
	options Options
	ops     []Op
	server  APIServer
	clock   *clock
	files   *atomic.Pointer[rules]
	policy  atomic.Pointer[auditPolicy] // nil until its metrics have been read. Only other settings replace it

	mu         sync.Mutex
	heardAt    time.Time // when it last answered a check
	readySince time.Time // or zero
	readyAt    moment    // when it last was
	goneAt     time.Time // the last sign of an end after which it has answered
	loadedAt   time.Time // when the check began that found its present settings
	general    finding   // that it runs a compared or accepted release, and answers all the questions
	checkedAt  moment    // when the last check began that general passed
	findings   [opCount]opFindings
}

type opFindings struct {
	permitted, plugins, stored, ordered finding
	reason                              string        // for the permission. It is "" if that comes from the apiserver's flags, and not from a role in the store
	key                                 encryption.ID // for which stored holds
	probedAt                            moment        // when the last probe began that concluded
	unchangedAt                         moment        // when it was last ready, with no sign of a restart since its tests passed
}

// A report sums up an apiserver's findings for an op.
type report struct {
	fault   error
	blocks  bool // it is ready and not known well enough, so no other's findings count either
	reason  string
	heardAt time.Time
}

func (i *inspector) report(op Op, files *rules, key encryption.ID) report {
	i.mu.Lock()
	defer i.mu.Unlock()
	f := &i.findings[op]
	untested := i.policy.Load().fault(op, files, i.options.goesByItsCopy())
	if f.key != key {
		untested = worst(untested, errKeyUntested)
	}
	fault := worst(i.general.fault(), f.permitted.fault(), f.plugins.fault(), f.stored.fault(), f.ordered.fault(), untested)
	blocks := untested != nil && i.server.Ready()
	passed := i.passedAt(f)
	if !i.server.GoneAt().After(passed.wall) && !i.loadedAt.After(passed.wall) {
		f.unchangedAt = i.readyAt
	}
	if lapse := i.clock.lapse(op.Resource(), passed, f.unchangedAt, key); lapse != nil {
		if failure := cmp.Or(i.general.err, f.stored.err, f.plugins.err, f.ordered.err); failure != nil {
			lapse = fmt.Errorf("%w: %w", lapse, failure)
		}
		fault = cmp.Or(fault, lapse)
		// One that is back after a long absence has the usual time for its tests. Renewals go on by another's findings.
		blocks = blocks || op.Resource() == Events && !i.readySince.IsZero() && time.Since(i.readySince) >= findingsLast
	}
	if fault != nil {
		fault = fmt.Errorf("the apiserver %s: %w", i.server, fault)
	}
	return report{fault, blocks, f.reason, i.heardAt}
}

// passedAt returns when the oldest of the tests began on which an op rests. Those that are made once for each loading of the settings are as new as the last check.
func (i *inspector) passedAt(f *opFindings) moment {
	at := earlier(i.checkedAt, f.probedAt)
	for _, inherited := range []*moment{f.plugins.inherited, f.ordered.inherited} {
		if inherited != nil {
			at = earlier(at, *inherited)
		}
	}
	return at
}

func (i *inspector) notePresence() presence {
	i.mu.Lock()
	defer i.mu.Unlock()
	if goneAt := i.server.GoneAt(); goneAt.After(i.goneAt) && i.server.Answers() {
		i.goneAt = goneAt
		i.clock.noteStart()
	}
	if i.server.Ready() {
		i.readySince, i.readyAt = cmp.Or(i.readySince, time.Now()), i.clock.now()
		return inTouch
	}
	if i.readySince = (time.Time{}); i.server.Serves() {
		return serving
	}
	return absent
}

func (i *inspector) learn(f *finding, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	f.learn(err, i.server.Ready())
	if concluded(err) || withheld(err) {
		i.heardAt = time.Now()
	}
	if concluded(err) { // one that only refuses the gateway is no contact
		i.clock.noteContact()
	}
}

// repeat makes a check again and again, until ctx ends. The check reports whether it has concluded. early may bring the next one forward.
func (i *inspector) repeat(ctx context.Context, early func() bool, check func(context.Context) bool) {
	for retry := retryAfter; ctx.Err() == nil; {
		checking, cancel := context.WithTimeout(ctx, checkTimeout)
		began := time.Now()
		wasReady, due := i.server.Ready(), began.Add(checkEvery)
		if check(checking) {
			retry = retryAfter
		} else {
			due, retry = time.Now().Add(retry), min(2*retry, longestRetryAfter)
		}
		cancel()
		for pause.For(ctx, retryAfter) && time.Now().Before(due) && !early() {
			ready := i.server.Ready()
			if ready && !wasReady { // it may have restarted
				retry = retryAfter
				break
			}
			wasReady = ready
		}
	}
}

// run examines the apiserver, and begins again whenever that has loaded other settings.
func (i *inspector) run(ctx context.Context) {
	var examined *plugins
	var slowChecks sync.WaitGroup
	endSlowChecks := func() {}
	i.repeat(ctx, func() bool { return false }, func(checking context.Context) bool {
		began := i.clock.now()
		found, err := i.check(checking, examined)
		if err == nil && found != examined {
			endSlowChecks()
			slowChecks.Wait()
			examined = found
			i.takeUp(found, began.wall)
			endSlowChecks = i.startSlowChecks(ctx, &slowChecks, found)
		}
		if err == nil { // only now, so that no pass under earlier settings looks as new as this check
			i.mu.Lock()
			i.checkedAt = began
			i.mu.Unlock()
		}
		i.learn(&i.general, err)
		return concluded(err)
	})
}

// takeUp leaves what has passed under the apiserver's earlier settings to age from when it was last seen with those.
func (i *inspector) takeUp(found *plugins, at time.Time) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.loadedAt = at
	i.policy.Store(i.policy.Load().successor(found.auditing, i.checkedAt))
	for _, op := range i.ops {
		f := &i.findings[op]
		f.plugins.inherit(i.checkedAt)
		f.ordered.inherit(i.checkedAt)
		if objection := found.check(op, i.options.NodeAuthorizerFirst); objects(objection) { // a pass must wait for the probe
			f.plugins.learn(objection, true)
		}
	}
}

// startSlowChecks begins those that can hang while a shard is down, or take long at a busy apiserver.
func (i *inspector) startSlowChecks(ctx context.Context, running *sync.WaitGroup, found *plugins) context.CancelFunc {
	ctx, end := context.WithCancel(ctx)
	running.Go(func() { i.keepCounting(ctx, found) })
	for _, op := range slices.CompactFunc(slices.Clone(i.ops), func(a, b Op) bool { return a.API() == b.API() }) {
		running.Go(func() { i.keepProbing(ctx, op, found.compared) })
	}
	return end
}

// check returns the same plugins that it is given, unless the apiserver has loaded other settings.
//
// The metrics cost an apiserver as much as a hundred small requests. So they are read only if something else shows a change,
// or while the order of the authorizers matters, since nothing else shows that those have been reloaded.
func (i *inspector) check(ctx context.Context, examined *plugins) (*plugins, error) {
	compared, err := checkRelease(ctx, i.server, i.options.AcceptedRelease)
	if err != nil {
		return nil, err
	}
	err = i.checkPermissions(ctx)
	if err != nil {
		return nil, err
	}
	if examined != nil && examined.compared != compared { // it was replaced between two questions of the last check
		examined = nil
	}
	if examined != nil {
		same, err := unchanged(ctx, i.server, examined)
		if same || err != nil {
			return examined, err
		}
	}
	err = checkAdmissionAPI(ctx, i.server)
	if err != nil {
		return nil, err
	}
	err = i.forEachOp(func(op Op) error { // so that an audit policy which logs them is sure to show in the metrics
		err := i.feign(ctx, 1, scope{op: op})
		if hasStatus(err, http.StatusTooManyRequests) { // it has passed the audit by then: see DefaultBuildHandlerChain in k8s.io/apiserver
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	found := readPlugins(ctx, i.server)
	found.compared = compared
	if examined != nil && found.loaded == examined.loaded && found.auditing == examined.auditing {
		return examined, found.err
	}
	return &found, found.err
}

// forEachOp makes its calls at once, so that a slow apiserver can still pass in time.
func (i *inspector) forEachOp(check func(Op) error) error {
	var all errgroup.Group
	for _, op := range i.ops {
		all.Go(func() error { return check(op) })
	}
	return all.Wait()
}

func (i *inspector) checkPermissions(ctx context.Context) error {
	return i.forEachOp(func(op Op) error {
		reason, err := checkPermission(ctx, i.server, op)
		if !concluded(err) {
			return err
		}
		i.mu.Lock()
		defer i.mu.Unlock()
		i.findings[op].reason = reason
		i.findings[op].permitted.learn(err, true)
		return nil
	})
}

// keepProbing serves all ops of an API, given the first. It goes on because an apiserver can reload its encryption.
// A release that was not compared must also pass the probe as a node. Once is enough, since that tests what is compiled into the apiserver.
func (i *inspector) keepProbing(ctx context.Context, first Op, compared bool) {
	learn := func(of func(*opFindings) *finding, err error) {
		for _, op := range i.ops {
			if op.API() == first.API() {
				i.learn(of(&i.findings[op]), err)
			}
		}
	}
	probed, pluginsKnown, nodesRulesKnown := false, false, compared
	presentKey := func() *encryption.Key {
		key, _ := i.options.Keys.Key(first.Resource().WithGroup()) // the probe fails with the same error
		return key
	}
	var key *encryption.Key
	var began moment
	keyIsDue := func() bool {
		return presentKey().ID() != key.ID() || key != nil && time.Since(began.wall) >= probeKeyEvery
	}
	i.repeat(ctx, keyIsDue, func(ctx context.Context) bool {
		key, began = presentKey(), i.clock.now()
		stored := i.options.Probe(ctx, i.server, first.API())
		if stored == nil && !nodesRulesKnown {
			stored = i.options.ProbeAsNode(ctx, i.server, first.API())
			nodesRulesKnown = stored == nil
		}
		if presentKey() != key { // the probe may have used either
			return false
		}
		// A write gets 500 while its shard is down or full, and a rule for the probe's namespace may refuse it later. Neither is an objection, nor a pass.
		if hasStatus(stored, http.StatusInternalServerError) || probed && !concluded(stored) {
			stored = errors.New(stored.Error())
		}
		if concluded(stored) && !pluginsKnown { // a plugin shows only after a request has passed it
			err := readPlugins(ctx, i.server).check(first, i.options.NodeAuthorizerFirst)
			learn(func(f *opFindings) *finding { return &f.plugins }, err)
			pluginsKnown = concluded(err)
		}
		learn(func(f *opFindings) *finding { return &f.stored }, stored)
		if concluded(stored) { // only now, so that no verdict joins this key to an earlier pass
			i.learnKey(first, key.ID(), began)
		}
		probed = probed || concluded(stored)
		return concluded(stored) && pluginsKnown
	})
}

// learnKey serves all ops of an API, given one.
func (i *inspector) learnKey(one Op, key encryption.ID, probedAt moment) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, op := range i.ops {
		if op.API() == one.API() {
			i.findings[op].key, i.findings[op].probedAt = key, probedAt
		}
	}
}
