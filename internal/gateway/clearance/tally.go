package clearance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	auditapi "k8s.io/apiserver/pkg/apis/audit"

	"example.com/keyspace.git/internal/wire/pause"
)

// No API shows an apiserver's audit policy, or the order of its authorizers. The operator states both, and the gateway checks
// the statement against the apiserver's counters. If it feigns n requests, and a counter rises by less than n, then that counter
// does not count such requests, whatever else the apiserver has served meanwhile. See journal/checking-the-operators-word.md.

const (
	// A busy apiserver needs more requests, since they must outnumber the others that it counts.
	fewestFeigned, mostFeigned = 8, 2048
	feignedAtOnce              = 32 // or an eighth of them
	leastContrasts             = 3
	recountAfter               = 10 * time.Second // and twice as long each time
	longestRecountAfter        = 10 * time.Minute

	errAudits    = ObjectionError("it has an audit policy, and the gateway has no audit log: name one in --audit-log-path or --audit-webhook-config-file, or if the nodes' Events and Leases need no audit, give the gateway --direct-unaudited")
	errHasPolicy = ObjectionError("it has an audit policy: give the gateway a copy, in --audit-policy-file")
	errMayLog    = ObjectionError("it seems to log these writes at a higher level than the gateway's --audit-policy-file: copy the policy that it runs with")
	errMayAsk    = ObjectionError("it seems to ask a webhook before its Node authorizer, unlike the gateway's --authorization-mode")
)

var errUncounted = fmt.Errorf("%w, since its metrics do not count what its audit policy leaves out", errNoEvidence)

var errReloaded = errors.New("it has restarted, or loaded other authorizers")

var errTooBusy = errors.New("it serves too many other requests for a test of its audit policy or authorizers, which the gateway will repeat")

var (
	auditSeries = regexp.MustCompile(`^apiserver_audit_level_total\{level="(\w+)"\} (\S+)`)
	askedSeries = regexp.MustCompile(`^apiserver_authorization_(?:webhook_evaluations_total|match_condition_evaluation_seconds_count)\{.*\} (\S+)`)
)

// A tally is how many requests an apiserver's audit policy has given each level, and how many it has put to authorization webhooks.
type tally struct {
	audited map[auditapi.Level]float64
	asked   float64
}

// add takes a line of the metrics.
func (t *tally) add(line []byte) {
	value := func(text []byte) float64 {
		n, _ := strconv.ParseFloat(string(text), 64) // which Prometheus' client has written
		return n
	}
	if found := auditSeries.FindSubmatch(line); found != nil {
		t.audited[auditapi.Level(found[1])] += value(found[2])
	} else if found := askedSeries.FindSubmatch(line); found != nil {
		t.asked += value(found[1])
	}
}

// auditedSince returns how many requests were given more than a level, and how many were not. An unknown level counts as more.
func (t tally) auditedSince(before tally, level auditapi.Level) (above, others float64) {
	for given, n := range t.audited {
		if n -= before.audited[given]; given == auditapi.LevelNone || auditapi.LevelNone.Less(given) && level.GreaterOrEqual(given) {
			others += n
		} else {
			above += n
		}
	}
	return above, others
}

// keepCounting checks each statement until it has held. It then holds until the apiserver loads other settings.
func (i *inspector) keepCounting(ctx context.Context, found *plugins) {
	due, wait := time.Now().Add(recountAfter), recountAfter
	var tried, held [opCount]bool
	for alive := true; alive; alive = pause.For(ctx, askEvery) {
		again := time.Now().After(due)
		if again {
			wait = min(2*wait, longestRecountAfter)
			due = time.Now().Add(wait)
		}
		for _, op := range i.ops {
			if held[op] || tried[op] && !again || i.restsOnOrder(op, found) && !i.server.Ready() {
				continue
			}
			err := i.checkOrder(ctx, op, found)
			tried[op], held[op] = true, err == nil
			for _, other := range i.ops { // a wrong order counts against every op that has not passed its own test
				if other == op || objects(err) && other.OfKubelets() && !held[other] {
					i.learnOrder(other, err)
				}
			}
		}
		for _, op := range i.ops {
			files := i.files.Load()
			if i.server.Ready() && found.auditing && i.options.goesByItsCopy() && files.audit != nil {
				i.testPolicy(ctx, scope{op: op, level: files.levelAsARule(op)})
			}
		}
		i.testWanted(ctx)
	}
}

// learnOrder keeps an apiserver that is too busy for the test from passing by its earlier settings. That is still no objection.
func (i *inspector) learnOrder(op Op, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	ordered := &i.findings[op].ordered
	ordered.learn(err, true)
	ordered.passed = ordered.passed && !errors.Is(err, errTooBusy)
}

func (i *inspector) restsOnOrder(op Op, p *plugins) bool {
	return i.options.NodeAuthorizerFirst && op.OfKubelets() && slices.Contains(p.authorizers, "Webhook")
}

func (i *inspector) checkOrder(ctx context.Context, op Op, p *plugins) error {
	if !i.restsOnOrder(op, p) {
		return nil
	}
	return i.count(ctx, scope{op: op}, errMayAsk, func(before, after tally, n float64) (holds, fails bool) {
		return after.asked-before.asked < n, after.asked == 0
	})
}

// count feigns ever more requests between two tallies, until judge finds that a statement holds or fails.
//
// Where other requests hide that, it takes a contrast: a tally over a longer time with nothing feigned. A counter that then
// rises by less than half as much is the one that counts the feigned requests. That must happen several times in a row.
func (i *inspector) count(ctx context.Context, s scope, objection ObjectionError, judge func(before, after tally, n float64) (holds, fails bool)) error {
	readAt := time.Now()
	last := i.readTally(ctx)
	recount := func(n int) (holds, fails bool) {
		before := last
		readAt = time.Now()
		if last = i.readTally(ctx); last.loaded != before.loaded {
			last.err = cmp.Or(last.err, errReloaded)
		}
		if last.err != nil {
			return false, false
		}
		return judge(before.tally, last.tally, float64(n))
	}
	var inFavor, against streak
	for n := fewestFeigned; n <= mostFeigned && last.err == nil; n *= 4 {
		began := readAt
		if err := i.feign(ctx, n, s); err != nil {
			return err
		}
		if holds, fails := recount(n); fails {
			return objection
		} else if holds || last.err != nil {
			return last.err
		}
		took := time.Since(began)
		pause.For(ctx, took+rand.N(took+1)) // at random, so that no other gateway keeps step
		holdsWithout, failsWithout := recount(n / 2)
		if inFavor.add(failsWithout && !holdsWithout) {
			return nil
		}
		if against.add(holdsWithout && !failsWithout) {
			return objection
		}
	}
	return cmp.Or(last.err, errTooBusy)
}

func (i *inspector) readTally(ctx context.Context) plugins {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return readMetrics(ctx, i.server, "/metrics")
}

// A streak is how many contrasts in a row have agreed.
type streak int

func (s *streak) add(agrees bool) (enough bool) {
	if *s++; !agrees {
		*s = 0
	}
	return *s == leastContrasts
}

// loggedAmong feigns n requests of each scope, and returns how many requests of anybody's were logged above the scopes' level meanwhile.
func (i *inspector) loggedAmong(ctx context.Context, n int, scopes []scope) (int, error) {
	before := i.readTally(ctx)
	if before.err != nil {
		return 0, before.err
	}
	if err := i.feign(ctx, n, scopes...); err != nil {
		return 0, err
	}
	after := i.readTally(ctx)
	if after.loaded != before.loaded {
		return 0, cmp.Or(after.err, errReloaded)
	}
	above, others := after.auditedSince(before.tally, scopes[0].level)
	if after.err == nil && above+others < float64(n*len(scopes)) {
		return 0, errUncounted
	}
	return int(above), after.err
}

// feign sends n requests of each scope. It makes up another node for each, so that no cache answers in a webhook's place.
func (i *inspector) feign(ctx context.Context, n int, scopes ...scope) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(max(feignedAtOnce, n/8))
	for _, s := range slices.Repeat(scopes, n) {
		all.Go(func() error {
			op, root := s.op, "/api"
			if group := op.API().Group; group != "" {
				root = "/apis/" + group
			}
			node, namespace, name := s.example()
			return i.server.Feign(ctx, node, ops[op].method, path.Join(root, "v1/namespaces", namespace, string(op.Resource()), name))
		})
	}
	return all.Wait()
}
