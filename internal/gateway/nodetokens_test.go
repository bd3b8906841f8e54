package gateway

import (
	"net/http"
	"testing"
)

func TestOnlyANodesTokenCountsAsANodeOnceItHasRenewed(t *testing.T) {
	t.Parallel()
	const agent, node = "Bearer agent", "Bearer node-a"
	r := newRig(t)
	a := r.apiserver(nil)
	c := r.start(a).client(nil)
	renew := func(token string) { c.call(http.MethodPatch, leasePath, "{}", "Authorization: "+token).want(t, 200) }
	renew(agent)
	if r.handler.callers.Of(nil, agent).Node {
		t.Fatal("one write of a Lease has made a user a node")
	}
	eventually(t, "the user's token to be reviewed", func() bool { return a.tokenReviews.Load() == 1 })
	eventually(t, "a node's token to count", func() bool {
		renew(agent)
		renew(node)
		return r.handler.callers.Of(nil, node).Node
	})
	if caller := r.handler.callers.Of(nil, agent); caller.Node || !caller.Known || a.tokenReviews.Load() != 2 {
		t.Errorf("after %d reviews, the user is %+v", a.tokenReviews.Load(), caller)
	}
}
