package clearance

import (
	"context"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/wire/pause"
)

// No API shows an apiserver's audit policy, or the order of its authorizers. The operator states both, and the gateway checks
// the statement against the apiserver's counters. If it feigns n requests, and a counter rises by less than n, then that counter
// does not count such requests, whatever else the apiserver has served meanwhile. See journal/checking-the-operators-word.md.

const (
	// A busy apiserver needs more requests, since they must outnumber the others that it counts.
	fewestFeigned, mostFeigned = 8, 2048
	feignedAtOnce              = 32
	recountAfter               = 10 * time.Second // and twice as long each time
	longestRecountAfter        = 10 * time.Minute

	errHasPolicy = ObjectionError("it has an audit policy: give the gateway a copy, in --audit-policy-file")
	errMayLog    = ObjectionError("it seems to log these writes, unlike the gateway's --audit-policy-file: copy the policy that it runs with")
	errMayAsk    = ObjectionError("it seems to ask a webhook before its Node authorizer, unlike the gateway's --authorization-mode")
)

var (
	auditSeries = regexp.MustCompile(`^apiserver_audit_level_total\{level="(\w+)"\} (\S+)`)
	askedSeries = regexp.MustCompile(`^apiserver_authorization_(?:webhook_evaluations_total|match_condition_evaluation_seconds_count)\{.*\} (\S+)`)
)

// A tally is how many requests an apiserver's audit policy has logged and passed over, and how many it has put to authorization webhooks.
type tally struct{ logged, unlogged, asked float64 }

// add takes a line of the metrics.
func (t *tally) add(line []byte) {
	value := func(text []byte) float64 {
		n, _ := strconv.ParseFloat(string(text), 64) // which Prometheus' client has written
		return n
	}
	if found := auditSeries.FindSubmatch(line); found != nil && string(found[1]) == "None" {
		t.unlogged += value(found[2])
	} else if found != nil {
		t.logged += value(found[2])
	} else if found := askedSeries.FindSubmatch(line); found != nil {
		t.asked += value(found[1])
	}
}

// keepCounting checks each statement until it has held. It then holds until the apiserver loads other settings.
func (i *inspector) keepCounting(ctx context.Context, first plugins) {
	due, wait := time.Now().Add(recountAfter), recountAfter
	for alive := true; alive; alive = pause.For(ctx, askEvery) {
		again := time.Now().After(due)
		if again {
			wait = min(2*wait, longestRecountAfter)
			due = time.Now().Add(wait)
		}
		settle := func(e *evidence, check func() error) { // nobody else writes e meanwhile
			if e.at.IsZero() && (e.err == nil || again) {
				err := check()
				i.mu.Lock()
				defer i.mu.Unlock()
				e.learn(time.Now(), err)
			}
		}
		for _, op := range i.ops {
			if !i.server.Ready() {
				break
			}
			settle(&i.ordered[op], func() error { return i.checkOrder(ctx, op, first) })
			if files := i.files.Load(); first.hasPolicy() && files.audit != nil && !files.auditsAsARule(op) {
				settle(&i.unlogged[op], func() error { return i.checkUnlogged(ctx, op) })
			}
		}
	}
}

func (t tally) hasPolicy() bool { return t.logged+t.unlogged > 0 }

func (i *inspector) checkUnlogged(ctx context.Context, op Op) error {
	return i.count(ctx, op, errMayLog, func(before, after tally, n float64) (holds, fails bool) {
		return after.logged-before.logged < n, after.unlogged-before.unlogged < n
	})
}

func (i *inspector) checkOrder(ctx context.Context, op Op, p plugins) error {
	if !i.options.NodeAuthorizerFirst || !op.OfKubelets() || !slices.Contains(p.authorizers, "Webhook") {
		return nil // nothing rests on the order
	}
	return i.count(ctx, op, errMayAsk, func(before, after tally, n float64) (holds, fails bool) {
		return after.asked-before.asked < n, after.asked == 0
	})
}

// count feigns ever more requests between two tallies, until judge finds that a statement holds or fails. It objects unless it holds.
func (i *inspector) count(ctx context.Context, op Op, objection ObjectionError, judge func(before, after tally, n float64) (holds, fails bool)) error {
	before := i.readPlugins(ctx)
	if before.err != nil {
		return before.err
	}
	for n := fewestFeigned; n <= mostFeigned; n *= 4 {
		if err := i.feign(ctx, op, n); err != nil {
			return err
		}
		after := i.readPlugins(ctx)
		if after.err != nil {
			return after.err
		}
		switch holds, fails := judge(before.tally, after.tally, float64(n)); {
		case after.loaded != before.loaded:
			return errReloaded
		case fails:
			return objection
		case holds:
			return nil
		}
		before = after
	}
	return objection
}

// feign makes up another node for each request, so that no cache answers in a webhook's place.
func (i *inspector) feign(ctx context.Context, op Op, n int) error {
	root := "/api"
	if group := op.API().Group; group != "" {
		root = "/apis/" + group
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(feignedAtOnce)
	for range n {
		all.Go(func() error {
			node, namespace, name := op.example()
			return i.server.Feign(ctx, node, ops[op].method, path.Join(root, "v1/namespaces", namespace, string(op.Resource()), name))
		})
	}
	return all.Wait()
}
