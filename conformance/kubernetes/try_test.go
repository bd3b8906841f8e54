package kubernetes

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

func TestOneCommandRunsAClusterForKubectl(t *testing.T) {
	needKubernetes(t)
	if _, err := exec.LookPath("kubectl"); err != nil {
		t.Skip("skipped: kubectl is not on the PATH")
	}
	t.Parallel()
	try := exec.Command(harness.GatewayBinary(t), "try", "--keyspace", harness.Binary(t, false))
	var failure strings.Builder
	try.Stderr = &failure
	out, err := try.StdoutPipe()
	must(t, err)
	must(t, try.Start())
	var printed string
	t.Cleanup(func() {
		_ = try.Process.Signal(os.Interrupt) // it may have failed, which Wait tells
		if err := try.Wait(); err != nil {
			t.Errorf("try ended with %v: %s", err, &failure)
		}
		if _, err := os.Stat(filepath.Dir(printedAfter("KUBECONFIG=", printed))); err == nil {
			t.Error("the directory is left")
		}
	})
	for lines := bufio.NewReader(out); !strings.Contains(printed, "/metrics"); {
		line, err := lines.ReadString('\n')
		if printed += line; err == io.EOF {
			t.Fatalf("try printed only %q", printed)
		}
	}
	cache := t.TempDir()
	for _, args := range []string{
		"create namespace shop",
		"create deployment web --namespace shop --image nginx",
		"wait deployment/web --namespace shop --for jsonpath={.status.replicas}=1 --timeout 2m",
		"delete namespace shop --timeout 2m",
	} {
		kubectl := exec.Command("kubectl", append(strings.Fields(args), "--cache-dir", cache, "--kubeconfig", printedAfter("KUBECONFIG=", printed))...)
		if said, err := kubectl.CombinedOutput(); err != nil {
			t.Fatalf("kubectl %s: %v: %s", args, err, said)
		}
	}
	metrics := page(strings.TrimSuffix(printedAfter("metrics at ", printed), "."))
	if !regexp.MustCompile(`requests_total\{kind="other",outcome="forwarded"\} [1-9]`).MatchString(metrics) {
		t.Errorf("kubectl has not called the gateway:\n%s", metrics)
	}
}

func printedAfter(label, text string) string {
	_, rest, _ := strings.Cut(text, label)
	value, _, _ := strings.Cut(rest, "\n")
	return value
}
