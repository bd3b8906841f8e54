package clearance

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// An apiserver's settings are checked this often, and as soon as it is ready again. A change must be known within 30 s.
	checkEvery = 20 * time.Second
	// A check that has failed is repeated after this long, and then twice as long each time.
	retryAfter = 250 * time.Millisecond
	// This is long, since an overloaded apiserver's late answer is better than none.
	checkTimeout = 20 * time.Second
)

// An inspector examines one apiserver's settings, which change only when that restarts or reloads a file.
// It then examines them anew, and each earlier finding stands until an answer replaces it.
type inspector struct {
	options Options
	ops     []Op
	server  APIServer
	files   *atomic.Pointer[rules]
	policy  atomic.Pointer[auditPolicy] // nil until its metrics have been read. Only other settings replace it

	mu          sync.Mutex
	heardAt     time.Time // when it last answered a check
	concludedAt time.Time // when it last gave a check the evidence that it asked for
	general     finding   // that it runs a compared or accepted release, and answers all the questions
	findings    [opCount]opFindings
}

type opFindings struct {
	permitted, plugins, stored, ordered finding
	reason                              string  // for the permission. It is "" if that comes from the apiserver's flags, and not from a role in the store
	key                                 keyTest // for which stored holds
}

// A report sums up an apiserver's findings for an op.
type report struct {
	fault    error
	untested bool // its audit policy or its key
	reason   string
	heardAt  time.Time
}

func (i *inspector) report(op Op, files *rules, key encryption.ID) report {
	i.mu.Lock()
	defer i.mu.Unlock()
	f := &i.findings[op]
	untested := worst(i.policy.Load().fault(op, files, i.options.goesByItsCopy()), f.key.fault(op.Resource(), key, i.server.Ready()))
	fault := worst(i.general.fault(), f.permitted.fault(), f.plugins.fault(), f.stored.fault(), f.ordered.fault(), untested)
	if fault != nil {
		fault = fmt.Errorf("the apiserver %s: %w", i.server, fault)
	}
	return report{fault, untested != nil, f.reason, i.heardAt}
}

func (i *inspector) learn(f *finding, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	f.learn(err, i.server.Ready())
	if concluded(err) || withheld(err) {
		i.heardAt = time.Now()
	}
	if concluded(err) {
		i.concludedAt = time.Now()
	}
}

// lastContact is now, if the apiserver is ready. One that only refuses the gateway is no contact.
func (i *inspector) lastContact() time.Time {
	if i.server.Ready() {
		return time.Now()
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.concludedAt
}

// repeat makes a check again and again, until ctx ends. The check reports whether it has concluded. early may bring the next one forward.
func (i *inspector) repeat(ctx context.Context, early func() bool, check func(context.Context) bool) {
	for retry := retryAfter; ctx.Err() == nil; {
		checking, cancel := context.WithTimeout(ctx, checkTimeout)
		wasReady, due := i.server.Ready(), time.Now().Add(checkEvery)
		if check(checking) {
			retry = retryAfter
		} else {
			due, retry = time.Now().Add(retry), min(2*retry, checkEvery)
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
		found, err := i.check(checking, examined)
		i.learn(&i.general, err)
		if err != nil || found == examined {
			return concluded(err)
		}
		endSlowChecks()
		slowChecks.Wait()
		examined = found
		i.policy.Store(i.policy.Load().successor(found.auditing))
		for _, op := range i.ops {
			objection := found.check(op, i.options.NodeAuthorizerFirst)
			if objects(objection) { // a pass must wait for the probe
				i.learn(&i.findings[op].plugins, objection)
			}
		}
		endSlowChecks = i.startSlowChecks(ctx, &slowChecks, found)
		return true
	})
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
	for _, op := range i.ops { // so that an audit policy which logs them is sure to show in the metrics
		if err == nil {
			err = i.feign(ctx, 1, scope{op: op})
		}
	}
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

func (i *inspector) checkPermissions(ctx context.Context) error {
	for _, op := range i.ops {
		reason, err := checkPermission(ctx, i.server, op)
		if !concluded(err) {
			return err
		}
		i.mu.Lock()
		i.findings[op].reason = reason
		i.findings[op].permitted.learn(err, true)
		i.mu.Unlock()
	}
	return nil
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
	var began time.Time
	keyIsDue := func() bool { return presentKey().ID() != key.ID() || key != nil && time.Since(began) >= probeKeyEvery }
	i.repeat(ctx, keyIsDue, func(ctx context.Context) bool {
		key, began = presentKey(), time.Now()
		stored := i.options.Probe(ctx, i.server, first.API())
		if stored == nil && !nodesRulesKnown {
			stored = i.options.ProbeAsNode(ctx, i.server, first.API())
			nodesRulesKnown = stored == nil
		}
		if presentKey() != key { // the probe may have used either
			return false
		}
		if hasStatus(stored, http.StatusInternalServerError) { // a write gets 500 while its shard is down or full
			stored = errors.New(stored.Error())
		}
		if concluded(stored) && !pluginsKnown { // a plugin shows only after a request has passed it
			err := readPlugins(ctx, i.server).check(first, i.options.NodeAuthorizerFirst)
			learn(func(f *opFindings) *finding { return &f.plugins }, err)
			pluginsKnown = concluded(err)
		}
		// A rule for the probe's namespace may refuse it later. That says nothing of the settings which it has already shown.
		if concluded(stored) || !probed {
			learn(func(f *opFindings) *finding { return &f.stored }, stored)
		}
		if concluded(stored) { // only now, so that no verdict joins this key to an earlier pass
			i.learnKey(first, keyTest{key.ID(), began})
		}
		probed = probed || concluded(stored)
		return concluded(stored) && pluginsKnown
	})
}

// learnKey serves all ops of an API, given one.
func (i *inspector) learnKey(one Op, tested keyTest) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, op := range i.ops {
		if op.API() == one.API() {
			i.findings[op].key = tested
		}
	}
}
