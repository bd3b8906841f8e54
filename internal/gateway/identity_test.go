package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/room"
)

// tellIdentity answers with all that an apiserver could take a caller's identity from.
func tellIdentity(w http.ResponseWriter, r *http.Request) {
	fmt.Fprintf(w, "[%s]", certificateName(r))
	for _, name := range []string{"X-Remote-User", "X-Remote-Group", "X-Remote-Uid", "X-Remote-Extra-Scopes", "Authorization", "Impersonate-User"} {
		for _, value := range r.Header[name] {
			fmt.Fprint(w, " ", value)
		}
	}
	if certificateName(r) != "" {
		fmt.Fprint(w, r.Header.Get("X-Sso-User"))
	}
}

func TestAnAPIServerTakesACallerForWhoItIs(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := before(t, tellIdentity)
		const node, refused = "[proxy] system:node:a system:nodes", `"reason":"Unauthorized"`
		forged := []string{"X-Remote-User: root", "x-remote-group: system:masters", "X-Remote-Uid: 0", "X-Remote-Extra-Scopes: all", "X-SSO-User: root"}
		foreign := issue(r.proxyCA, time.Hour, "root", "system:masters")
		for name, c := range map[string]struct {
			id           *tls.Certificate
			header, want string
		}{
			"a certificate":               {r.nodeID, "A: b", node},
			"a certificate and a token":   {r.nodeID, "Authorization: Bearer x", node},
			"impersonation":               {r.nodeID, "Impersonate-User: bob", node + " bob"},
			"a token":                     {nil, "Authorization: Bearer x", "[] Bearer x"},
			"nothing":                     {nil, "A: b", "[]"},
			"a certificate with no name":  {issue(r.ca, time.Hour, "", "system:masters"), "A: b", refused},
			"a foreign certificate":       {foreign, "A: b", refused},
			"a foreign one and a token":   {foreign, "Authorization: Bearer y", "[] Bearer y"},
			"an expired certificate":      {issue(r.ca, -time.Minute, "bob"), "A: b", refused},
			"a group that ends in spaces": {issue(r.ca, time.Hour, "bob", "system:masters "), "A: b", refused},
		} {
			client := speaking(r.client(c.id))
			for _, call := range [][2]string{{"GET", watchPath}, {"GET", otherPath}, {"PUT", leasePath}, {"POST", eventPath}} {
				got := client.call(call[0], call[1], "", append(forged, c.header)...).body
				if got != c.want && (c.want != refused || !strings.Contains(got, refused)) {
					t.Errorf("%s, at %s: got %q, want %q", name, call[1], got, c.want)
				}
			}
		}
	})
}

func TestACallerCannotHaveItsNameDroppedAsAHopsHeader(t *testing.T) {
	node := before(t, tellIdentity).node()
	node.ForceAttemptHTTP2 = false
	if got := node.call("GET", otherPath, "", "Connection: X-Remote-User, X-Remote-Group").body; got != "[proxy] system:node:a system:nodes" {
		t.Fatal(got)
	}
}

func TestAnAPIServerThatIgnoresTheHeadersGetsOnlyTokens(t *testing.T) {
	r := newRig(t)
	a := r.apiserver(tellIdentity)
	a.ignoresProxies.Store(true)
	r.start(a)
	r.node().call("GET", otherPath, "").want(t, 503)
	r.client(nil).call("GET", "/readyz", "").want(t, 503)
	r.client(nil).call("GET", otherPath, "", "Authorization: Bearer x").want(t, 200)
	a.ignoresProxies.Store(false)
	r.await(a, true)
	r.node().call("GET", otherPath, "").want(t, 200)
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := before(t, hang)
		id := issue(r.ca, 4*time.Second, "bob")
		bob := speaking(r.client(id))
		_, _ = io.ReadAll(bob.open(watchPath))
		if late := time.Since(id.Leaf.NotAfter); late < 0 || late > patience {
			t.Fatalf("the watch ended %v after the certificate", late)
		}
		bob.call("GET", otherPath, "").want(t, 401)
	})
}

func TestCertificatesAreReloaded(t *testing.T) {
	t.Parallel()
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if tellIdentity(w, r); r.URL.RawQuery != "" {
			hang(w, r)
		}
	})
	files, watch := r.options.Files, r.node().open(watchPath)
	ended := make(chan struct{})
	go func() {
		_, _ = io.ReadAll(watch)
		close(ended)
	}()

	r.write(files.Key, []byte("half a key"))
	time.Sleep(reloadEvery * 3 / 2)
	r.node().call("GET", otherPath, "").want(t, 200)

	r.save(issue(r.ca, time.Hour, "new gateway"), files.Cert, files.Key)
	r.save(issue(r.proxyCA, time.Hour, "new proxy"), files.ProxyCert, files.ProxyKey)
	eventually(t, "the new certificates", func() bool {
		conn := must(tls.Dial("tcp", r.address, r.node().TLSClientConfig))
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Subject.CommonName == "new gateway" && strings.HasPrefix(r.node().call("PUT", leasePath, "").body, "[new proxy]")
	})
	select {
	case <-ended:
		t.Fatal("new certificates ended a watch")
	default:
	}

	next := issue(nil, time.Hour, "next")
	r.save(next, files.ClientCA, "")
	select {
	case <-ended:
	case <-time.After(patience):
		t.Fatal("a watch has outlived the trust in its authority")
	}
	r.node().call("GET", otherPath, "").want(t, 401)
	r.client(issue(next, time.Hour, "bob")).call("GET", otherPath, "").want(t, 200)
}

func TestBadTokensShareNoConnection(t *testing.T) {
	r := newRig(t)
	a := r.apiserver(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto, r.RemoteAddr) })
	c := r.start(a).client(nil)
	first := c.call("GET", watchPath, "", "Authorization: Bearer good").body
	second := c.call("GET", watchPath, "", "Authorization: Bearer good").body // which is known by now, and so is relayed
	c.call("GET", watchPath, "", "Authorization: Bearer bad").want(t, 401)
	if third := c.call("GET", watchPath, "", "Authorization: Bearer good").body; !strings.HasPrefix(first, "HTTP/2") || !strings.HasPrefix(second, "HTTP/2") || third != second {
		t.Fatalf("a good token's watches came by %s, %s and %s", first, second, third)
	}
}

func TestNewTokensWatchesHoldNoFiles(t *testing.T) {
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			hang(w, r)
		}
	})
	for files := int64(1 << 30); files > 0; files /= 2 {
		r.handler.room.Take(room.Claim{Files: files})
	}
	r.handler.room.Give(room.Claim{Files: 1})
	c := r.client(nil)
	for i := range 3 {
		token := fmt.Sprint("Authorization: Bearer node-", i)
		c.open(watchPath, token)
		c.call("PUT", leasePath, "", token).want(t, 200)
	}
	c.call("GET", otherPath, "").want(t, 200)
}

func TestARefusedCertificateIsJudgedAgain(t *testing.T) {
	t.Parallel()
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r, next := before(t, tellIdentity), issue(nil, time.Hour, "next")
		bob, withToken := speaking(r.client(issue(next, time.Hour, "bob"))), speaking(r.client(issue(next, time.Hour, "bob")))
		bob.call("GET", otherPath, "").want(t, 401)
		eventually(t, "the 401 to end its connection", func() bool { return r.front.Connections() == 0 })
		withToken.call("GET", otherPath, "", "Authorization: Bearer good").want(t, 200)
		r.save(next, r.options.Files.ClientCA, "")
		eventually(t, "the certificate to count", func() bool {
			return bob.call("GET", otherPath, "").status == 200 && strings.Contains(withToken.call("GET", otherPath, "", "Authorization: Bearer good").body, "bob")
		})
	})
}
