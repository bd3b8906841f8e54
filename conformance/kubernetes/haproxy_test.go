package kubernetes

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
)

const haproxyFile = "../../deploy/haproxy.cfg"

func needHAProxy(t *testing.T) {
	_, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("skipped: haproxy is not on the PATH")
	}
}

// startHAProxy runs the shipped file in front of two gateways, and returns its address. It changes only addresses, and what needs root.
func startHAProxy(t *testing.T, gateways ...gateway) (address string) {
	shipped, err := os.ReadFile(haproxyFile)
	must(t, err)
	address = "127.0.0.1:" + freePort(t)
	text := strings.Replace(string(shipped), "bind :6443", "bind "+address, 1)
	for i, g := range gateways {
		checks, err := url.Parse(g.metricsURL)
		must(t, err)
		line := fmt.Sprintf("server gateway-%d ", i+1)
		text = regexp.MustCompile(line+`.*`).ReplaceAllString(text, line+strings.TrimPrefix(g.url, "https://")+" port "+checks.Port())
	}
	runHAProxy(t, text, address)
	return address
}

// runHAProxy takes what needs root out of a configuration, and waits until HAProxy listens at the address.
func runHAProxy(t *testing.T, text, address string) {
	text = regexp.MustCompile(`(?m)^ +(chroot|user|group) .*`).ReplaceAllString(text, "")
	text = strings.Replace(text, "log /dev/log", "log stdout", 1)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "haproxy.cfg"), []byte(text), 0o600))
	startProcess(t, filepath.Join(dir, "haproxy.log"), "haproxy", "-db", "-f", filepath.Join(dir, "haproxy.cfg"))
	eventually(t, patience, "HAProxy to listen", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

// A stopped process closes no connection, like a machine that has lost power. The nodes have client-go's default of 45 s for that.
func (g *gatewayTest) vanishesBehindHAProxy(t *testing.T) {
	needHAProxy(t)
	doomed := g.plane.startGateway(g.plane.apiservers...)
	address := startHAProxy(t, doomed, g.gateway)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var nodes [6]busyNode
	for i := range nodes {
		n, name := &nodes[i], fmt.Sprint("balanced-", i)
		n.Clientset = kubernetes.NewForConfigOrDie(&rest.Config{
			Host: "https://" + address, QPS: -1, Timeout: 10 * time.Second, TLSClientConfig: g.plane.issue("system:node:"+name, "system:nodes"),
		})
		lease := createNode(t, n.Clientset, name)
		running.Go(func() { n.renew(ctx, lease) })
	}
	serving, err := strconv.Atoi(regexp.MustCompile(`serving.* pid=(\d+)`).FindStringSubmatch(doomed.log(t))[1])
	must(t, err)
	for _, pid := range []int{doomed.Pid, serving} { // the parent first, which would replace the other
		must(t, syscall.Kill(pid, syscall.SIGSTOP))
		defer syscall.Kill(pid, syscall.SIGKILL) //nolint:errcheck // it may have ended with its parent
	}
	began := time.Now()
	for i := range nodes {
		renewed := nodes[i].renewed.Load()
		eventually(t, deadAfter/2-time.Since(began), "every node to renew again", func() bool { return nodes[i].renewed.Load() > renewed+1 })
	}
	if time.Since(began) < 3*time.Second {
		t.Error("no node had to wait, so none was on the gateway that vanished")
	}
	t.Log("all renew after", time.Since(began))
}

// A scriptedGateway answers each line with its name, and /readyz with the status that the test sets.
type scriptedGateway struct {
	gateway
	readiness, checks atomic.Int64
}

func startScriptedGateway(t *testing.T, name string) *scriptedGateway {
	g := new(scriptedGateway)
	g.readiness.Store(http.StatusOK)
	probes := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			w.WriteHeader(int(g.readiness.Load()))
			g.checks.Add(1)
		}
	}))
	t.Cleanup(probes.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				for lines := bufio.NewScanner(conn); lines.Scan(); {
					fmt.Fprintln(conn, name)
				}
			}()
		}
	}()
	g.url, g.metricsURL = listener.Addr().String(), probes.URL
	return g
}

// answer sets the status, and waits for more checks than HAProxy needs to take the gateway for down.
func (g *scriptedGateway) answer(t *testing.T, status int64) {
	g.readiness.Store(status)
	before := g.checks.Load()
	eventually(t, patience, "HAProxy's checks", func() bool { return g.checks.Load() >= before+6 })
}

func TestHAProxyLeavesAGatewayThatAnswersItsConnections(t *testing.T) {
	needHAProxy(t)
	t.Parallel()
	a, b := startScriptedGateway(t, "a"), startScriptedGateway(t, "b")
	address := startHAProxy(t, a.gateway, b.gateway)
	nameAt := func(conn net.Conn) string { // or "" if the connection has ended
		must(t, conn.SetDeadline(time.Now().Add(patience)))
		_, _ = io.WriteString(conn, "\n")
		name, _ := bufio.NewReader(conn).ReadString('\n')
		return strings.TrimSpace(name)
	}
	var open []net.Conn
	connect := func(count int) (names string) {
		for range count {
			conn, err := net.Dial("tcp", address)
			must(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			open, names = append(open, conn), names+nameAt(conn)
		}
		return names
	}
	want := func(when, got, pattern string) {
		t.Helper()
		if !regexp.MustCompile("^(" + pattern + ")$").MatchString(got) {
			t.Errorf("%s, connections reach %q, want %s", when, got, pattern)
		}
	}
	want("at first", connect(4), ".*(ab|ba).*")
	a.answer(t, http.StatusNotFound)
	want("while a is full", connect(4), "bbbb")
	a.answer(t, http.StatusOK)
	want("once it has room", connect(2), "aa")
	b.answer(t, http.StatusServiceUnavailable)
	want("while b is not ready", connect(6), "a{6}")
	a.answer(t, http.StatusServiceUnavailable)
	want("while neither is", connect(2), "[ab]{2}")
	for _, conn := range open {
		want("at the end", nameAt(conn), "[ab]")
	}
}
