package kubernetes

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/conformance/harness"
)

// topAndCap runs the manual's commands with the gateway's own kubeconfig.
func (g *gatewayTest) topAndCap(t *testing.T) {
	run := func(command string) (string, error) {
		args := append(strings.Fields(command), "--gateways", strings.TrimPrefix(g.gateway.url, "https://"), "--kubeconfig", g.plane.path("gateway/kubeconfig"))
		out, err := exec.Command(harness.GatewayBinary(t), args...).CombinedOutput()
		return string(out), err
	}
	want := func(command, pattern string) {
		t.Helper()
		out, err := run(command)
		if err != nil || !regexp.MustCompile(pattern).MatchString(out) {
			t.Errorf("%s ended with %v, and lacks %s:\n%s", command, err, pattern, out)
		}
	}
	agent := kubernetes.NewForConfigOrDie(&rest.Config{Host: g.gateway.url, TLSClientConfig: g.plane.issue("agent", "system:masters")}).CoreV1()
	list := func() (status int) {
		agent.RESTClient().Get().Resource("pods").MaxRetries(0).Do(t.Context()).StatusCode(&status)
		return status
	}
	before := list()
	want("cap agent --resource pods --verb list --rate 0", "holds for 15m")
	capped := list()
	_, err := agent.Namespaces().List(t.Context(), metav1.ListOptions{})
	must(t, err)
	want("top --rows 1000", `(?s)COSTLIEST.*agent +pods +list.*MOST REFUSED.*agent +pods +list.*CAPPED.*agent +pods +list +0.0 +1[345]m`)
	want("cap agent --resource pods --verb list --lift", "No gateway has")
	lifted := list()
	if before != 200 || capped != 429 || lifted != 200 {
		t.Errorf("lists got %d, then %d under the cap, and then %d", before, capped, lifted)
	}
	for _, bad := range []string{"cap agent", "cap agent --rate -1", "cap agent --rate 1 --verb lists", "cap agent --rate 1 --for 0s", "cap agent --rate 1 --gateways 127.0.0.1"} {
		out, err := run(bad)
		if err == nil {
			t.Errorf("%s was taken: %s", bad, out)
		}
	}
}
