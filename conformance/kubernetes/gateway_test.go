package kubernetes

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/rest"
	"k8s.io/streaming/pkg/httpstream"
	"k8s.io/streaming/pkg/httpstream/spdy"

	"example.com/keyspace.git/conformance/harness"
)

// TestGateway has a gateway in front of two apiservers that authorize as a real cluster's do.
func TestGateway(t *testing.T) {
	needKubernetes(t)
	if _, err := exec.LookPath("kubectl"); err != nil {
		t.Skip("skipped: kubectl is not on the PATH")
	}
	t.Parallel()
	g := &gatewayTest{store: harness.Start(t, harness.Options{})}
	g.plane = startAPIServers(t, append(kubeFlags(t, g.store), "--authorization-mode=Node,RBAC", "--enable-admission-plugins=NodeRestriction",
		"--disable-admission-plugins=ServiceAccount", "--requestheader-group-headers=X-Sso-Group")...)
	g.admin = g.plane.issue("root", "system:masters")
	if out := g.kubectl(g.plane.apiservers[0], g.admin, "-n kube-system create rolebinding keyspace-gateway --role extension-apiserver-authentication-reader --user keyspace-gateway"); !strings.Contains(out, "created") {
		t.Fatal(out)
	}
	g.gateway = g.plane.startGateway(g.plane.apiservers...)
	createNamespace(t, g.plane.client(0, adminToken), shop)

	t.Run("KubectlIsTheSameUser", g.kubectlIsTheSameUser)
	t.Run("ForgedHeaders", g.forgedHeaders)
	t.Run("TopAndCap", g.topAndCap)
	t.Run("Streams", g.streams)
	t.Run("VanishesBehindHAProxy", g.vanishesBehindHAProxy)
	t.Run("Faults", g.faults)
}

type gatewayTest struct {
	store   *harness.Cluster
	plane   *controlPlane
	gateway gateway
	admin   rest.TLSClientConfig
}

func (g *gatewayTest) command(server string, as rest.TLSClientConfig, args string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(g.plane.t.Context(), patience)
	g.plane.t.Cleanup(cancel)
	return exec.CommandContext(ctx, "kubectl", append([]string{
		"--kubeconfig=" + os.DevNull, "--cache-dir=" + g.plane.path("cache"), "--server=" + server, "--namespace=" + shop,
		"--certificate-authority=" + g.admin.CAFile, "--client-certificate=" + as.CertFile, "--client-key=" + as.KeyFile,
	}, strings.Fields(args)...)...)
}

// kubectl returns what it prints, which is its error if it fails.
func (g *gatewayTest) kubectl(server string, as rest.TLSClientConfig, args string) string {
	cmd := g.command(server, as, args)
	cmd.Stdin = strings.NewReader("typed\n")
	out, _ := cmd.CombinedOutput()
	return string(out)
}

func (g *gatewayTest) kubectlIsTheSameUser(t *testing.T) {
	node, none := g.plane.issue("system:node:a", "system:nodes"), rest.TLSClientConfig{}
	proxy := rest.TLSClientConfig{CertFile: g.plane.path("gateway/proxy.crt"), KeyFile: g.plane.path("gateway/proxy.key")}
	for _, c := range []struct {
		as         rest.TLSClientConfig
		args, want string
	}{
		{node, "auth whoami", "X509SHA256="},
		{node, "auth whoami --token=" + adminToken, "system:node:a"},
		{node, "get secrets", "Forbidden"},
		{node, "get --raw /api --as=root", "cannot impersonate"},
		{g.admin, "auth whoami --as=bob --as-group=cooks", "cooks"},
		{g.admin, "get namespaces -o yaml", "kube-node-lease"},
		{none, "auth whoami --token=" + kubeletToken, "system:node:any"},
		{none, "get --raw /api --token=wrong", "logged in"},
		{proxy, "get --raw /api/v1/secrets", "logged in"},
		{g.plane.issue("", "system:masters"), "get --raw /api", "logged in"},
	} {
		got, straight := g.kubectl(g.gateway.url, c.as, c.args), g.kubectl(g.plane.apiservers[0], c.as, c.args)
		if got != straight || !strings.Contains(got, c.want) {
			t.Errorf("kubectl %s should say %q. Through the gateway:\n%s\nWithout it:\n%s", c.args, c.want, got, straight)
		}
	}
}

func (g *gatewayTest) forgedHeaders(t *testing.T) {
	for want, config := range map[string]*rest.Config{
		"bob":              {TLSClientConfig: g.plane.issue("bob")},
		"system:node:any":  {TLSClientConfig: rest.TLSClientConfig{CAFile: g.admin.CAFile}, BearerToken: kubeletToken},
		"system:anonymous": {TLSClientConfig: rest.TLSClientConfig{CAFile: g.admin.CAFile}},
	} {
		client, err := rest.HTTPClientFor(config)
		must(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.gateway.url+"/apis/authentication.k8s.io/v1/selfsubjectreviews", strings.NewReader("{}"))
		must(t, err)
		for _, name := range []string{"X-Remote-User", "X-Remote-Group", "X-Sso-Group", "X-Remote-Uid", "X-Remote-Extra-Scopes"} {
			request.Header.Set(name, "forged")
		}
		response, err := client.Do(request)
		must(t, err)
		body, err := io.ReadAll(response.Body)
		must(t, err)
		must(t, response.Body.Close())
		if got := string(body); strings.Contains(got, "forged") || !strings.Contains(got, want) {
			t.Errorf("%s got %s", want, got)
		}
	}
}

// echoKubelet serves a pod whose commands and ports send back what they get, and whose log never ends.
func echoKubelet(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, "/containerLogs/") {
		fmt.Fprintln(w, "logged")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
		return
	}
	if _, err := httpstream.Handshake(r, w, []string{"v4.channel.k8s.io", "portforward.k8s.io"}); err != nil {
		return
	}
	opened := make(chan httpstream.Stream, 8)
	conn := spdy.NewResponseUpgrader().UpgradeResponse(w, r, func(s httpstream.Stream, replied <-chan struct{}) error {
		go func() {
			<-replied
			opened <- s
		}()
		return nil
	})
	defer conn.Close()
	count, in, out := 2, core.StreamTypeData, core.StreamTypeData
	if strings.HasPrefix(r.URL.Path, "/exec/") {
		count, in, out = 4, core.StreamTypeStdin, core.StreamTypeStdout
	}
	streams := map[string]httpstream.Stream{}
	for range count {
		s := <-opened
		streams[s.Headers().Get(core.StreamType)] = s
	}
	_, _ = io.Copy(streams[out], streams[in])
	for _, s := range streams {
		s.Close()
	}
	<-conn.CloseChan()
}

func (g *gatewayTest) streams(t *testing.T) {
	kubelet := httptest.NewTLSServer(http.HandlerFunc(echoKubelet))
	defer kubelet.Config.Close()
	admin := g.plane.client(0, adminToken).CoreV1()
	_, err := admin.Nodes().Create(t.Context(), &core.Node{ObjectMeta: named("echo"), Status: core.NodeStatus{
		Addresses:       []core.NodeAddress{{Type: core.NodeInternalIP, Address: "127.0.0.1"}},
		DaemonEndpoints: core.NodeDaemonEndpoints{KubeletEndpoint: core.DaemonEndpoint{Port: int32(kubelet.Listener.Addr().(*net.TCPAddr).Port)}},
	}}, metav1.CreateOptions{})
	must(t, err)
	pod, err := admin.Pods(shop).Create(t.Context(), &core.Pod{ObjectMeta: named("echo"), Spec: core.PodSpec{NodeName: "echo", Containers: []core.Container{{Name: "a", Image: "a"}}}}, metav1.CreateOptions{})
	must(t, err)
	pod.Status.Phase = core.PodRunning
	_, err = admin.Pods(shop).UpdateStatus(t.Context(), pod, metav1.UpdateOptions{})
	must(t, err)

	firstLine := func(cmd *exec.Cmd) string {
		out, err := cmd.StdoutPipe()
		must(t, err)
		cmd.Stdin, cmd.Stderr = strings.NewReader("typed\n"), cmd.Stdout
		must(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		line, _ := bufio.NewReader(out).ReadString('\n')
		return line
	}
	if got := firstLine(g.command(g.gateway.url, g.admin, "logs -f echo")); got != "logged\n" {
		t.Errorf("logs printed %q", got)
	}
	for _, websockets := range []string{"true", "false"} {
		port := freePort(t)
		run, forward := g.command(g.gateway.url, g.admin, "exec -i echo -- cat"), g.command(g.gateway.url, g.admin, "port-forward --address=127.0.0.1 echo "+port+":80")
		run.Env = append(os.Environ(), "KUBECTL_REMOTE_COMMAND_WEBSOCKETS="+websockets, "KUBECTL_PORT_FORWARD_WEBSOCKETS="+websockets)
		forward.Env = slices.Clone(run.Env)
		if got := firstLine(run); got != "typed\n" {
			t.Errorf("with websockets %s, exec printed %q", websockets, got)
		}
		t.Log(firstLine(forward))
		conn, err := net.Dial("tcp", "127.0.0.1:"+port)
		must(t, err)
		fmt.Fprintln(conn, "sent")
		if got, err := bufio.NewReader(conn).ReadString('\n'); got != "sent\n" {
			t.Errorf("with websockets %s, a forwarded port gave %q, %v", websockets, got, err)
		}
		conn.Close()
	}
}

func (g *gatewayTest) alerts(t *testing.T) {
	alerts, err := os.ReadFile("../../deploy/gateway-alerts.yaml")
	must(t, err)
	must(t, yaml.UnmarshalStrict(alerts, new(any)))
	dashboard, err := os.ReadFile("../../deploy/grafana-dashboard.json")
	must(t, err)
	selector := regexp.MustCompile(`(keyspace_gateway_\w+)(\{[^}]*\})?`)
	exported, selectors := page(g.gateway.metricsURL), selector.FindAllStringSubmatch(string(alerts)+strings.ReplaceAll(string(dashboard), `\"`, `"`), -1)
	if len(selectors) < 30 {
		t.Fatalf("only %d metrics were found", len(selectors))
	}
	for _, selector := range selectors {
		wanted := []string{""}
		for _, label := range regexp.MustCompile(`(\w+)!?=~?"([^"]*)"`).FindAllStringSubmatch(selector[2], -1) {
			for value := range strings.SplitSeq(label[2], "|") {
				wanted = append(wanted, fmt.Sprintf("%s=%q", label[1], value))
			}
		}
		for _, label := range wanted {
			if !regexp.MustCompile(`(?m)^` + selector[1] + `\b.*` + label).MatchString(exported) {
				t.Errorf("no %s %s is exported", selector[1], label)
			}
		}
	}
}
