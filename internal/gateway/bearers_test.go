package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/gateway/upstream"
)

func TestATokenOutlastsThe401OfAStartingAPIServer(t *testing.T) {
	t.Parallel()
	const token = "Bearer node"
	var refuses atomic.Bool
	r := newRig(t)
	a := r.apiserver(func(w http.ResponseWriter, _ *http.Request) {
		if refuses.Load() {
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	listener := makeSeverable(t, a)
	node := r.start(a).client(nil)
	known := func() bool { return r.handler.callers.Of(nil, token).Known }
	node.call("PUT", leasePath, "a", "Authorization: "+token).want(t, 200)
	caller := r.handler.callers.Of(nil, token)
	reviewIsRefused := func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, refused := errors.AsType[*upstream.StatusError](r.apiservers.Review(ctx, caller, otherPath, new(struct{})))
		return refused
	}

	refuses.Store(true)
	a.unready.Store(true)
	listener.sever()
	eventually(t, "a 401 that counts neither for a request nor for a review", func() bool {
		r.handler.callers.Answered(caller, http.StatusOK, true) // in case a probe has timed out, so that the apiserver passed for a busy one
		return node.call("PUT", leasePath, "a", "Authorization: "+token).status == http.StatusUnauthorized && known() && !reviewIsRefused()
	})
	a.unready.Store(false)
	eventually(t, "a ready apiserver's 401 to count", func() bool {
		node.call("PUT", leasePath, "a", "Authorization: "+token)
		return !known() && reviewIsRefused()
	})
}
