package gateway

import (
	"net/http"
	"testing"
	"time"
)

func TestOnePodsLeakedClientsKeepOutNoNodeOperatorOrOtherPod(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := newRig(t)
		r.options.Memory = 32 << 20
		r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery != "" {
				hang(w, r)
			}
		}))
		const leaking = "Authorization: Bearer leaking"
		r.client(nil).call("GET", otherPath, "", leaking).want(t, 200)
		for range r.front.MostConnections + 1 {
			c := r.client(nil)
			if response, err := c.RoundTrip(c.request("GET", watchPath+"&resourceVersion=1", nil, leaking)); err == nil {
				defer response.Body.Close()
			}
		}
		speaking(r.node()).call("PUT", leasePath, "a").want(t, 200)
		speaking(r.client(issue(r.ca, time.Hour, "admin"))).call("GET", otherPath, "").want(t, 200)
		speaking(r.client(nil)).call("GET", otherPath, "", "Authorization: Bearer another").want(t, 200)
	})
}
