package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/usage"
)

func (r *rig) operator(c client, others ...*rig) usage.Gateways {
	gateways := usage.Gateways{Addresses: []string{r.address}, Client: &http.Client{Transport: c}}
	for _, other := range others {
		gateways.Addresses = append(gateways.Addresses, other.address)
	}
	return gateways
}

func TestAnOperatorNamesAndCapsAUserOnAllGatewaysWithNoAPIServer(t *testing.T) {
	t.Parallel()
	first := newRig(t)
	a := first.apiserver(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "pods") })
	first.start(a)
	second := first.another(first.options.Memory)
	operator := first.operator(first.client(issue(first.ca, time.Hour, "root", "system:masters")), second)
	agents := usage.Key{User: "agent", Resource: "pods", Verb: "list"}
	row := func() usage.Row {
		rows := must(operator.Report(t.Context())).Rows
		return rows[slices.IndexFunc(rows, func(row usage.Row) bool { return row.Key == agents })]
	}
	for pod, g := range []*rig{first, second} {
		g.client(nil).call("GET", "/api/v1/pods", "", token("agent", pod)).want(t, 200)
	}
	passed := row()
	a.kill()
	first.await(a, false)
	second.await(a, false)
	for _, key := range []usage.Key{{User: "agent", Verb: "list"}, {User: "system:nodes"}} {
		err := operator.Set(t.Context(), usage.Cap{Key: key, For: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
	}
	for pod, g := range []*rig{first, second} {
		g.client(nil).call("GET", "/api/v1/pods", "", token("agent", pod)).want(t, 429)
		g.node().call("GET", otherPath, "").want(t, 429)
		// These pass the caps, and so find no apiserver.
		g.client(nil).call("GET", "/api/v1/namespaces/shop/pods/a", "", token("agent", pod)).want(t, 503)
		g.node().call("PUT", leasePath, "a").want(t, 503)
	}
	refused := row()
	if passed.Passed == 0 || passed.Bytes == 0 || passed.Busy == 0 || passed.Refused != 0 || refused.Refused == 0 {
		t.Errorf("the agents' row was %+v, and then %+v", passed, refused)
	}
}

func TestOnlyAnOperatorsCertificateSeesUsageOrSetsCaps(t *testing.T) {
	t.Parallel()
	r := before(t, nil)
	for name, caller := range map[string]client{
		"a stranger": r.client(nil), "a node": r.node(), "a user": r.client(issue(r.ca, time.Hour, "bob")),
		"a certificate from elsewhere": r.client(issue(issue(nil, time.Hour, "other"), time.Hour, ownUser, "system:masters")),
	} {
		_, err := r.operator(caller).Report(t.Context())
		if err == nil || r.operator(caller).Set(t.Context(), usage.Cap{Key: usage.Key{User: "a"}, For: time.Hour}) == nil {
			t.Errorf("%s was let in", name)
		}
	}
	r.client(nil).call("GET", usage.Path, "", token(ownUser, 0), "X-Remote-Group: system:masters").want(t, 403)
	own := r.client(issue(r.ca, time.Hour, ownUser))
	own.call("PUT", usage.Path, "{").want(t, 400)
	if len(must(r.operator(own).Report(t.Context())).Caps) != 0 {
		t.Error("a cap was set")
	}
}
