package upstream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"time"

	authentication "k8s.io/api/authentication/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/awake"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	probeEvery   = 250 * time.Millisecond
	probeTimeout = time.Second
	// Each check costs an apiserver over a millisecond, for every gateway. So one that is well is asked half as often,
	// and is given a head start for all its checks before it is asked for its own alone.
	wellProbeEvery, headStart = 2 * probeEvery, 50 * time.Millisecond
	// An apiserver's own checks wait for nothing. If they take this long, it is short of CPU, and a timeout of the others says nothing of the store.
	slowOwnChecks = probeTimeout / 10
	// An apiserver's belief in the gateway is checked when its health or the credentials change, and this often.
	beliefEvery   = 10 * time.Second
	beliefTimeout = 3 * time.Second

	// The version 0 lets an apiserver answer from its cache, so a gateway can start while the store is down.
	publishedFlags = "/api/v1/namespaces/kube-system/configmaps/extension-apiserver-authentication?resourceVersion=0"
)

// allChecks leaves out only the checks named etcd. Each makes the same read of a shard as its twin named etcd-readiness.
const allChecks = "/readyz?exclude=etcd"

// ownChecks leaves out those that fail at all apiservers together, while Leases may still work. An apiserver ignores a name that it lacks.
var ownChecks = func() string {
	const mostKMSProviders = 16
	excluded := []string{"etcd", "etcd-readiness", "kms-providers"}
	for i := range mostKMSProviders {
		excluded = append(excluded, fmt.Sprint("kms-provider-", i))
	}
	return "/readyz?" + url.Values{"exclude": excluded}.Encode()
}()

// probeUser has no rights but those of everybody.
var probeUser = &user.DefaultInfo{Name: "keyspace-gateway:probe", Groups: []string{"keyspace-gateway:probes"}}

var errBusy = errors.New("it is too slow to answer its readiness checks, or sheds them")

var errDisbelief = errors.New("it does not take the gateway for a front proxy: compare its --requestheader flags with those of `keyspace kube-flags --gateway-ca`")

// A prober keeps one Server's health and belief up to date.
type prober struct {
	server *Server
	log    *slog.Logger

	checked   *transports // with which belief was last found, or nil if it is due
	checkedAt time.Time
	reported  string
}

func (p *prober) run(ctx context.Context) {
	for pause.For(ctx, p.interval()) {
		if err := p.probe(ctx); ctx.Err() == nil {
			p.report(err)
		}
	}
	p.server.transports.Load().retire()
}

func (p *prober) interval() time.Duration {
	if p.server.health.Load() == ready {
		return wellProbeEvery
	}
	return probeEvery
}

func (p *prober) report(err error) {
	switch text := fmt.Sprint(err); {
	case text == p.reported:
	case err == nil:
		p.log.Info("the apiserver is ready")
	case errors.Is(err, errBusy), errors.Is(err, errLate):
		p.log.Warn("the apiserver is busy", "error", err)
	default:
		p.log.Warn("the apiserver is not ready", "error", err)
	}
	p.reported = fmt.Sprint(err)
}

func (p *prober) probe(ctx context.Context) error {
	t, asked := p.server.transports.Load(), time.Now()
	health, err := p.health(ctx, t)
	if health >= storeInDoubt {
		p.server.start.end(asked)
	} else {
		p.server.start.noteFailure(err)
		p.server.troubledAt.Store(new(time.Now()))
	}
	if health >= storeInDoubt && p.server.late.Load() {
		health, err = lateCache, errLate
	}
	if p.server.health.Swap(health) != health {
		p.checked = nil
	}
	if health == silent || p.checked == t && time.Since(p.checkedAt) < beliefEvery {
		return err
	}
	headers, beliefErr := p.belief(ctx, t)
	switch {
	case beliefErr == nil:
		p.server.believes.Store(&headers)
		p.checked, p.checkedAt = t, time.Now()
	case errors.Is(beliefErr, errDisbelief):
		p.server.believes.Store(nil)
	}
	return errors.Join(err, beliefErr)
}

func (p *prober) health(ctx context.Context, t *transports) (int32, error) {
	check := func(path string) (status int, err error) {
		ctx, cancel := awake.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return ask(t.own, p.server.request(ctx, http.MethodGet, path, ""), nil)
	}
	var allStatus int
	var allErr error
	all := make(chan struct{})
	go func() {
		defer close(all)
		allStatus, allErr = check(allChecks)
	}()
	select {
	case <-all:
		if allErr == nil {
			return ready, nil
		}
	case <-time.After(headStart):
	}
	began := time.Now()
	status, err := check(ownChecks)
	ownTook := time.Since(began)
	switch {
	case status == 0:
		return silent, err
	case err != nil:
		return unready, err
	}
	<-all
	if allErr != nil {
		return storeInDoubt, whyInDoubt(allStatus, allErr, ownTook)
	}
	return ready, nil
}

// whyInDoubt takes the failure of all an apiserver's checks, whose status is 0 if there was no answer, and the time in which its own checks passed.
func whyInDoubt(status int, err error, ownTook time.Duration) error {
	if status == 0 && ownTook > slowOwnChecks || status == http.StatusTooManyRequests {
		return errBusy
	}
	return fmt.Errorf("its checks of the store or a KMS: %w", err)
}

// belief asks the apiserver whom it takes a made-up user for, and which headers it would believe.
// One that ignored the headers might take every caller for the gateway.
func (p *prober) belief(ctx context.Context, t *transports) (identity.ProxyHeaders, error) {
	ctx, cancel := awake.WithTimeout(ctx, beliefTimeout)
	defer cancel()
	whoAmI := p.server.request(ctx, http.MethodPost, WhoAmI, "{}")
	identity.Standard.Name(whoAmI, probeUser)
	var review authentication.SelfSubjectReview
	switch status, err := ask(t.proxy.single, whoAmI, &review); {
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return nil, fmt.Errorf("%w: %w", errDisbelief, err)
	case err != nil:
		return nil, err
	}
	if seen := review.Status.UserInfo; seen.Username != probeUser.Name || !slices.Contains(seen.Groups, probeUser.Groups[0]) {
		return nil, errDisbelief
	}
	var flags core.ConfigMap
	if _, err := ask(t.own, p.server.request(ctx, http.MethodGet, publishedFlags, ""), &flags); err != nil {
		return nil, fmt.Errorf("as the kubeconfig's user: %w", err)
	}
	return identity.Published(flags.Data)
}
