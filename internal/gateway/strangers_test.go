package gateway

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/room"
)

func TestStrangersWhoFillTheirRoomStopNoNewToken(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := before(t, nil)
		for bytes := r.options.Memory; bytes > 0; bytes /= 2 {
			r.handler.room.Take(room.Claim{Bytes: bytes})
		}
		c := speaking(r.client(nil))
		c.call("GET", otherPath, "").want(t, 429)
		c.call("PUT", leasePath, "a", "Authorization: Bearer node").want(t, 200)
		c.call("GET", otherPath, "", "Authorization: Bearer user").want(t, 200)
	})
}

func TestStrangersConnectionsGiveWayToANodes(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.options.Memory = 8 << 20
	r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			hang(w, r)
		}
	}))
	defer r.client(nil).open(watchPath, "Authorization: Bearer good").Close()
	for range r.front.MostConnections - 1 {
		conn := must(tls.Dial("tcp", r.address, &tls.Config{RootCAs: r.node().TLSClientConfig.RootCAs, NextProtos: []string{"h2"}}))
		t.Cleanup(func() { conn.Close() })
	}
	eventually(t, "a node to renew", func() bool { return r.node().call("PUT", leasePath, "a").status == 200 })
	if r.handler.watches.open.Load() != 1 {
		t.Error("a good token's connection gave way")
	}
}

func TestRefusalsThatAreNotReadTakeRoom(t *testing.T) {
	r := newRig(t)
	r.options.Memory = 32 << 20
	deaf := r.start(r.apiserver(nil)).client(issue(nil, time.Hour, "unknown"))
	deaf.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	response, err := deaf.RoundTrip(deaf.request("POST", eventPath, strings.NewReader("a")))
	if err != nil {
		t.Fatal(err)
	}
	if response.StatusCode != http.StatusUnauthorized || r.handler.room.Full() == 0 {
		t.Errorf("an unread %d holds %v of the room", response.StatusCode, r.handler.room.Full())
	}
	response.Body.Close()
	eventually(t, "the room to be free", func() bool { return r.handler.room.Full() == 0 })
}

func TestAStrangerWhoseListsNeverArriveStopsNoNodesList(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.options.Memory = 64 << 20
	r.start(r.apiserver(nil))
	stranger := r.client(nil)
	stranger.call("GET", "/api", "").want(t, 200)
	var lists sync.WaitGroup
	t.Cleanup(lists.Wait)
	var refused atomic.Int64
	for range 200 {
		body, unwritten := io.Pipe()
		defer unwritten.Close()
		list := stranger.request("GET", "/api/v1/pods", body)
		list.ContentLength = 1
		lists.Go(func() {
			if stranger.do(list).status == http.StatusTooManyRequests {
				refused.Add(1)
			}
		})
	}
	eventually(t, "the stranger to have all that it can", func() bool { return refused.Load() > 0 })
	r.node().call("GET", "/api/v1/namespaces/shop/configmaps?fieldSelector=metadata.name%3Dkube-root-ca.crt", "").want(t, 200)
}

func TestACallerWaitsWhileACrowdsHandshakesFillTheGateway(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.options.Memory = 8 << 20
	r.start(r.apiserver(func(http.ResponseWriter, *http.Request) {}))
	var crowd []net.Conn
	for range r.front.MostConnections {
		crowd = append(crowd, must(net.Dial("tcp", r.address)))
	}
	eventually(t, "a full gateway", func() bool { return r.front.Connections() == int64(len(crowd)) })
	time.AfterFunc(200*time.Millisecond, func() {
		for _, conn := range crowd {
			conn.Close()
		}
	})
	r.node().call("PUT", leasePath, "a").want(t, 200)
}
