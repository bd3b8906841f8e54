package upstream

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/awake"
	"example.com/keyspace.git/internal/wire/pause"
)

// An apiserver whose cache of pods has fallen behind passes all its checks. But its nodes hear of no new pod, and it forbids them what their new pods need.
// So each is asked for a version that another had a round ago. It waits 3 s for its cache, and then answers 504. See journal/an-apiserver-that-lags.md.
const (
	lateRound, lateTimeout = 2 * time.Second, 6 * time.Second
	// podProbe is a list of one pod, which need not exist.
	podProbe = "/api/v1/namespaces/kube-public/pods?fieldSelector=metadata.name%3Dkeyspace-gateway-probe"
)

var errLate = errors.New("its cache of pods is over 5 s behind another apiserver's")

// A cacheLag counts the rounds in a row in which an apiserver's cache was behind.
type cacheLag struct {
	server *Server
	rounds int
}

// keepFindingLate returns when ctx ends.
func (s *Set) keepFindingLate(ctx context.Context) {
	var lags []cacheLag
	for _, server := range s.servers {
		if server.General {
			lags = append(lags, cacheLag{server: server})
		}
	}
	var newest uint64
	for began := time.Now(); len(lags) > 1 && pause.For(ctx, lateRound-time.Since(began)); {
		began = time.Now()
		reached := make([]uint64, len(lags))
		var asks sync.WaitGroup
		for i := range lags {
			asks.Go(func() { reached[i] = lags[i].ask(ctx, newest) })
		}
		asks.Wait()
		newest = slices.Max(reached) // which may go back, after a restore
		s.podChurn.note(time.Now(), newest)
		shunLatest(lags)
	}
}

// ask returns the version of the apiserver's cache if that has reached the given one, or else 0.
func (l *cacheLag) ask(ctx context.Context, version uint64) (reached uint64) {
	if !l.server.Ready() {
		l.rounds = 0
		return 0
	}
	ctx, cancel := awake.WithTimeout(ctx, lateTimeout)
	defer cancel()
	var list struct{ Metadata metav1.ListMeta }
	err := l.server.Ask(ctx, http.MethodGet, podProbe+"&resourceVersionMatch=NotOlderThan&resourceVersion="+strconv.FormatUint(version, 10), "", nil, &list)
	switch refusal, refused := errors.AsType[*StatusError](err); {
	case refused && (refusal.Code == http.StatusGatewayTimeout || refusal.NoCache):
		l.rounds++
	case refused, err == nil: // without the right to ask, none is late
		l.rounds = 0
	}
	reached, _ = strconv.ParseUint(list.Metadata.ResourceVersion, 10, 64)
	return reached
}

// shunLatest marks those that have been behind for longest, and only about a quarter of all. The rest could not carry more.
// If most are behind, the load is to blame, and it marks none: a watch that moves has its new apiserver read through every change since its version.
func shunLatest(lags []cacheLag) {
	slices.SortFunc(lags, func(a, b cacheLag) int { return cmp.Or(b.rounds-a.rounds, cmp.Compare(a.server.Host, b.server.Host)) })
	mostAreBehind := lags[len(lags)/2].rounds > 0
	for i, l := range lags {
		l.server.late.Store(!mostAreBehind && l.rounds > 0 && i < (len(lags)+2)/4)
	}
}

// PodCacheLag returns how far one apiserver's cache of pods is behind the store, or about longest if it is further behind.
// It times a consistent read, which an apiserver holds until its cache has caught up. The apiserver is any of those that nodes are sent to.
func (s *Set) PodCacheLag(ctx context.Context, longest time.Duration) (lag time.Duration, known bool) {
	for _, i := range rand.Perm(len(s.servers)) {
		if server := s.servers[i]; server.General && server.Ready() && !server.late.Load() {
			began := time.Now()
			asking, cancel := awake.WithTimeout(ctx, longest)
			defer cancel()
			err := server.Ask(asking, http.MethodGet, podProbe, "", nil, new(struct{}))
			return time.Since(began), err == nil || asking.Err() != nil && ctx.Err() == nil
		}
	}
	return 0, false
}
