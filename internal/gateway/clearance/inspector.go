package clearance

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	authorization "k8s.io/api/authorization/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/version"
	"k8s.io/apiserver/pkg/authentication/user"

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

// An inspector gathers one apiserver's evidence. It forgets all of it when the apiserver fails to answer, since that may come back with other flags.
type inspector struct {
	options Options
	ops     []Op
	server  *upstream.Server

	mu                         sync.Mutex
	permitted, probed, plugins [opCount]evidence
}

func (i *inspector) evidence(op Op) evidence {
	i.mu.Lock()
	defer i.mu.Unlock()
	e := weakest(i.permitted[op], i.plugins[op])
	if i.probed[op].at.IsZero() {
		e = weakest(e, i.probed[op])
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
		for op := range opCount {
			i.permitted[op], i.probed[op], i.plugins[op] = evidence{err: err}, evidence{}, evidence{}
		}
		i.mu.Unlock()
	}
}

// follow gathers evidence for as long as the apiserver answers.
func (i *inspector) follow(ctx context.Context) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := i.ask(ctx)
	if err != nil {
		return err
	}
	probes.Go(func() { i.keepReadingPlugins(ctx) })
	for _, op := range slices.CompactFunc(slices.Clone(i.ops), func(a, b Op) bool { return a.API() == b.API() }) {
		probes.Go(func() { i.keepProbing(ctx, op.API()) })
	}
	for err == nil && pause.For(ctx, askEvery) {
		err = i.ask(ctx)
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
	for _, op := range i.ops {
		err := i.checkPermission(ctx, op)
		if err != nil && !objects(err) {
			return err
		}
		i.mu.Lock()
		i.permitted[op].learn(began, err)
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
	name, resource := "keyspace-gateway-"+strings.ToLower(rand.Text()), op.API()
	about := authorization.ResourceAttributes{Verb: ops[op].verb, Group: resource.Group, Version: "v1", Resource: resource.Resource, Namespace: name}
	if !op.Creates() {
		about.Name = name
	}
	if op.Resource() == Leases {
		about.Namespace = core.NamespaceNodeLease
	}
	review := authorization.SubjectAccessReview{Spec: authorization.SubjectAccessReviewSpec{
		User: NodePrefix + name, Groups: []string{user.NodesGroup, user.AllAuthenticated}, ResourceAttributes: &about,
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

func (i *inspector) keepProbing(ctx context.Context, api schema.GroupResource) {
	for retry := askEvery / 4; ctx.Err() == nil; {
		began := time.Now()
		err := i.probe(ctx, api)
		i.mu.Lock()
		for op := range opCount {
			if op.API() == api {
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
func (i *inspector) probe(ctx context.Context, api schema.GroupResource) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	stored := i.options.Probe(ctx, i.server, api)
	return errors.Join(stored, i.readPlugins(ctx).check(Resource(api.Resource), i.options.NodeAuthorizerFirst))
}

// keepReadingPlugins is for authorizers, which an apiserver can change without a restart.
func (i *inspector) keepReadingPlugins(ctx context.Context) {
	for ; ctx.Err() == nil; pause.For(ctx, pluginsEvery) {
		began := time.Now()
		found := i.readPlugins(ctx)
		i.mu.Lock()
		for op := range opCount {
			i.plugins[op].learn(began.Add(pluginsFreshness-Freshness), found.check(op.Resource(), i.options.NodeAuthorizerFirst))
		}
		i.mu.Unlock()
	}
}

func (i *inspector) readPlugins(ctx context.Context) plugins {
	ctx, cancel := context.WithTimeout(ctx, pluginsEvery)
	defer cancel()
	metrics, err := i.server.Open(ctx, "/metrics")
	if err != nil {
		return plugins{err: err}
	}
	defer metrics.Close()
	return pluginsIn(metrics)
}
