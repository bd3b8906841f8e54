package clearance

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strconv"
	"sync/atomic"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// The gateway reads the store this often, and takes a shard for down after so long with no answer.
	readEvery, downAfter = 500 * time.Millisecond, time.Second

	catchUpTimeout = 2 * time.Second
	// A consistent list is repeated at the next apiserver, since one may have met a silent router.
	repeatAfter, mostRepeats = 250 * time.Millisecond, 3
)

// errOutage means that neither the gateway nor its apiservers can read the rules. An apiserver would judge a forwarded
// write by its caches, so the gateway goes on judging by those too. See journal/bugs/an-outage-of-the-rules-fails-renewals.md.
var errOutage = errors.New("the shard that holds the rules is down")

// A source is one resource's rules in the store. It tells an apiserver that is cut off from them from their outage.
type source struct {
	path string
	down atomic.Bool // to the gateway's own reads
}

// followSource returns a source that works until ctx ends.
func followSource(ctx context.Context, o Options, at string) *source {
	s := &source{path: at}
	go func() {
		for answered := time.Now(); pause.For(ctx, readEvery); {
			reading, cancel := context.WithTimeout(ctx, downAfter)
			if !o.Unanswered(reading, path.Base(at)) {
				answered = time.Now()
			}
			cancel()
			s.down.Store(time.Since(answered) >= downAfter)
		}
	}()
	return s
}

// A witness is an apiserver whose cache has reached the store's present version.
type witness struct {
	server  *upstream.Server
	version int64
}

// catchUp finds a witness, and gives the first apiserver a head start. It fails at once if that one lacks the resource.
func (s *source) catchUp(ctx context.Context, servers ...*upstream.Server) (witness, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	type answer struct {
		witness
		err error
	}
	answers := make(chan answer, 1+mostRepeats)
	ask := func(server *upstream.Server) {
		version, err := s.presentVersion(ctx, server)
		answers <- answer{witness{server, version}, err}
	}
	go ask(servers[0])
	refused := false
	for repeats, due, failure := 0, time.Tick(repeatAfter), context.DeadlineExceeded; ; {
		select {
		case a := <-answers:
			if failure = a.err; a.err == nil || a.server == servers[0] && notFound(a.err) {
				return a.witness, a.err
			}
			refused = refused || refusal(a.err)
		case <-due:
			if repeats++; repeats > 1 && !refused && s.down.Load() {
				return witness{}, errOutage
			}
			if repeats <= mostRepeats {
				go ask(servers[repeats%len(servers)])
			}
		case <-ctx.Done():
			return witness{}, fmt.Errorf("the present rules cannot be read: %w", failure)
		}
	}
}

// refusal reports whether an apiserver turned the gateway away, which says nothing of its store.
func refusal(err error) bool {
	status, ok := errors.AsType[*upstream.StatusError](err)
	return ok && status.Code < http.StatusInternalServerError && status.Code != http.StatusNotFound
}

// presentVersion makes a consistent list. An apiserver answers that once its cache of the resource has reached the store's version.
func (s *source) presentVersion(ctx context.Context, server *upstream.Server) (int64, error) {
	var list struct{ Metadata metav1.ListMeta }
	if err := server.Ask(ctx, http.MethodGet, s.path+"?limit=1", runtime.ContentTypeJSON, nil, &list); err != nil {
		return 0, err
	}
	return strconv.ParseInt(list.Metadata.ResourceVersion, 10, 64)
}
