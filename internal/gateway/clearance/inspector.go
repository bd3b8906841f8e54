package clearance

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	authorization "k8s.io/api/authorization/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/version"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// NodePrefix comes before a node's name in its user's.
const NodePrefix = "system:node:"

// Compared has the releases of Kubernetes with which TestDirect, in conformance/kubernetes, has passed.
var Compared = []string{"1.31", "1.32", "1.33", "1.34", "1.35", "1.36", "1.37"}

const (
	probeEvery   = time.Minute
	probeTimeout = 20 * time.Second
	// An apiserver's metrics take megabytes, so they are read less often than the other evidence, and count for longer.
	pluginsEvery     = 10 * time.Second
	pluginsFreshness = 30 * time.Second
)

var errReloaded = errors.New("it has restarted, or loaded other authorizers or encryption")

// An inspector gathers one apiserver's evidence. It forgets its findings when the apiserver loads other settings, or fails to answer, since it may come back with other flags.
type inspector struct {
	options    Options
	ops        []Op
	server     *upstream.Server
	files      *atomic.Pointer[rules]
	namespaces *source
	policy     atomic.Pointer[auditPolicy] // nil until its metrics have been read. Only other settings replace it

	mu sync.Mutex
	findings
}

type findings struct {
	permitted, plugins [opCount]evidence
	probed, ordered    [opCount]evidence // which do not expire
}

func (i *inspector) evidence(op Op, files *rules) evidence {
	i.mu.Lock()
	defer i.mu.Unlock()
	e, lasting := weakest(i.permitted[op], i.plugins[op]), []evidence{i.probed[op], i.ordered[op]}
	if err := i.policy.Load().fault(op, files, i.options.Unaudited); err != nil {
		lasting = append(lasting, evidence{err: err})
	}
	for _, other := range lasting {
		if other.at.IsZero() {
			e = weakest(e, other)
		}
	}
	if e.err != nil {
		e.err = fmt.Errorf("the apiserver %s: %w", i.server.Host, e.err)
	}
	return e
}

func (i *inspector) run(ctx context.Context) {
	for ; ctx.Err() == nil; pause.For(ctx, askEvery) {
		err := i.follow(ctx)
		i.mu.Lock()
		i.findings = findings{}
		for op := range opCount {
			i.permitted[op].err = err
		}
		i.mu.Unlock()
	}
}

// follow gathers evidence for as long as the apiserver answers.
func (i *inspector) follow(ctx context.Context) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	err := i.ask(ctx)
	if err != nil {
		return err
	}
	err = i.introduce(ctx)
	if err != nil {
		return err
	}
	first := i.learnPlugins(ctx) // before the probes, so that no later change of settings is missed
	if first.err != nil {
		return first.err
	}
	if p := i.policy.Load(); p == nil || p.loaded != first.loaded {
		i.policy.Store(&auditPolicy{loaded: first.loaded, exists: first.auditing, wanted: make(chan scope, mostWanted)})
	}
	probes.Go(func() { end(i.keepReadingPlugins(ctx, first)) })
	probes.Go(func() { i.keepCounting(ctx, first) })
	for _, op := range slices.CompactFunc(slices.Clone(i.ops), func(a, b Op) bool { return a.API() == b.API() }) {
		probes.Go(func() { i.keepProbing(ctx, op) })
	}
	for err == nil && pause.For(ctx, askEvery) {
		err = i.ask(ctx)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// introduce checks the apiserver's kinds of rules. It then feigns each op, so that a policy which logs those is sure to show in the metrics.
func (i *inspector) introduce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := checkAdmissionAPI(ctx, i.server)
	for _, op := range i.ops {
		if err == nil {
			err = i.feign(ctx, 1, scope{op: op})
		}
	}
	return err
}

func (i *inspector) ask(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, Freshness)
	defer cancel()
	began := time.Now()
	var v version.Info
	if err := i.server.Ask(ctx, http.MethodGet, "/version", runtime.ContentTypeJSON, nil, &v); err != nil {
		return err
	}
	if err := checkVersion(v); err != nil {
		return err
	}
	_, behind := i.namespaces.catchUp(ctx, i.server) // one that is cut off from the store goes on granting what has been revoked
	if errors.Is(behind, errOutage) {                // any other that knows better objects
		began, behind = time.Now(), nil
	}
	for _, op := range i.ops {
		err := i.checkPermission(ctx, op)
		if err != nil && !objects(err) {
			return err
		}
		i.mu.Lock()
		i.permitted[op].learn(began, cmp.Or(err, behind))
		i.mu.Unlock()
	}
	return nil
}

func checkVersion(v version.Info) error {
	release, emulated := v.Major+"."+strings.TrimSuffix(v.Minor, "+"), v.EmulationMajor+"."+v.EmulationMinor
	if v.EmulationMinor != "" && emulated != release {
		release += " as " + emulated
	}
	if !slices.Contains(Compared, release) {
		return ObjectionError(fmt.Sprintf("it runs Kubernetes %s, and this gateway was compared only with %s", release, strings.Join(Compared, ", ")))
	}
	return nil
}

// checkPermission asks about a node and a namespace whose names nobody can have known. Authorizers other than webhooks
// only ever grant, so what they let this node do, they let every node do, in every namespace. One question thus stands for all the nodes'.
func (i *inspector) checkPermission(ctx context.Context, op Op) error {
	node, namespace, name := op.example()
	review := authorization.SubjectAccessReview{Spec: authorization.SubjectAccessReviewSpec{
		User: node.GetName(), Groups: node.GetGroups(), ResourceAttributes: &authorization.ResourceAttributes{
			Verb: ops[op].verb, Group: op.API().Group, Version: "v1", Resource: op.API().Resource, Namespace: namespace, Name: name,
		},
	}}
	body, err := json.Marshal(review)
	if err == nil {
		err = i.server.Ask(ctx, http.MethodPost, "/apis/authorization.k8s.io/v1/subjectaccessreviews", runtime.ContentTypeJSON, body, &review)
	}
	if err == nil && !review.Status.Allowed {
		return ObjectionError("it does not let every node " + op.String())
	}
	return err
}

// keepProbing serves all ops of an API, given the first.
func (i *inspector) keepProbing(ctx context.Context, first Op) {
	for retry := askEvery / 4; ctx.Err() == nil; {
		began := time.Now()
		err := i.probe(ctx, first)
		i.mu.Lock()
		for op := range opCount {
			if op.API() == first.API() {
				i.probed[op].learn(began, err)
			}
		}
		i.mu.Unlock()
		if err == nil {
			pause.For(ctx, probeEvery)
		} else {
			pause.For(ctx, retry)
			retry = min(2*retry, probeEvery/4)
		}
	}
}

// probe looks for plugins last, since one shows only after a request has passed it.
func (i *inspector) probe(ctx context.Context, first Op) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	stored := i.options.Probe(ctx, i.server, first.API())
	return errors.Join(stored, i.readPlugins(ctx).check(first, i.options.NodeAuthorizerFirst))
}

// keepReadingPlugins returns when the apiserver's settings have changed, as its authorizers and encryption can without a restart.
func (i *inspector) keepReadingPlugins(ctx context.Context, first plugins) error {
	for pause.For(ctx, pluginsEvery) {
		if found := i.learnPlugins(ctx); found.err == nil && found.loaded != first.loaded {
			return errReloaded
		}
	}
	return ctx.Err()
}

func (i *inspector) learnPlugins(ctx context.Context) plugins {
	began := time.Now()
	found := i.readPlugins(ctx)
	i.mu.Lock()
	defer i.mu.Unlock()
	for op := range opCount {
		i.plugins[op].learn(began.Add(pluginsFreshness-Freshness), found.check(op, i.options.NodeAuthorizerFirst))
	}
	return found
}

func (i *inspector) readPlugins(ctx context.Context) plugins {
	ctx, cancel := context.WithTimeout(ctx, pluginsEvery)
	defer cancel()
	metrics, err := i.server.Open(ctx, "/metrics")
	if err != nil {
		return plugins{err: err}
	}
	defer metrics.Close()
	found := pluginsIn(metrics)
	webhook, err := hasWebhook(ctx, i.server)
	if webhook {
		found.authorizers = append(found.authorizers, "Webhook")
	}
	found.err = cmp.Or(found.err, err)
	return found
}
