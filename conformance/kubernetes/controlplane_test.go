package kubernetes

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"

	"example.com/keyspace.git/conformance/harness"
)

// patience is how long anything may take on a busy machine.
const patience = 2 * time.Minute

// The bearer tokens. A kubelet's requests go through priority and fairness, and an administrator's do not.
const (
	adminToken   = "admin"
	kubeletToken = "kubelet"
	tokenFile    = adminToken + ",admin,1,system:masters\n" + kubeletToken + ",system:node:any,2,system:nodes\n"
)

// A controlPlane is unmodified Kubernetes servers on loopback.
type controlPlane struct {
	t          *testing.T
	dir        string
	apiservers []string   // URLs, which are those of gateways if there are any
	ownFlags   [][]string // of each apiserver
	processes  []*os.Process

	gatewayFlags   []string // beside those of the static pod
	gatewayProgram string   // or "" for this checkout's
}

func needKubernetes(t *testing.T) {
	for _, program := range []string{"kube-apiserver", "kube-controller-manager", "kube-scheduler"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("skipped: %s is not on the PATH (docs/kubernetes.md says how to install it)", program)
		}
	}
}

// stores has each store by the --etcd-servers flag that names it.
var stores sync.Map

func kubeFlags(t *testing.T, store *harness.Cluster, args ...string) []string {
	out, err := store.Run(append([]string{"kube-flags", "--dir", store.Dir}, args...)...)
	if err != nil {
		t.Fatalf("kube-flags: %v\n%s", err, out)
	}
	flags := slices.DeleteFunc(strings.Split(out, "\n"), func(line string) bool { return !strings.HasPrefix(line, "--") })
	stores.Store(flags[0], store)
	return flags
}

// startControlPlane starts two apiservers with the given flags, and waits until they are ready.
func startControlPlane(t *testing.T, flags ...string) *controlPlane {
	p := startAPIServers(t, flags...)
	for _, flag := range flags {
		if store, ok := stores.Load(flag); ok && *directGateways {
			p.gatewayFlags = directFlags(store.(*harness.Cluster), "none", "none")
		}
	}
	if *throughGateways || *directGateways {
		p.goThroughGateways()
	}
	return p
}

func startAPIServers(t *testing.T, flags ...string) *controlPlane {
	p := &controlPlane{t: t, dir: t.TempDir()}
	certificates := p.makeCertificates()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(t, err)
	keyFile := p.write("accounts.key", pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
	tokens := p.write("tokens.csv", []byte(tokenFile))
	for i := range 2 {
		port := freePort(t)
		p.apiservers = append(p.apiservers, "https://127.0.0.1:"+port)
		p.ownFlags = append(p.ownFlags, append([]string{
			"--bind-address=127.0.0.1", "--secure-port=" + port,
			fmt.Sprint("--advertise-address=192.0.2.", i+1), // only published; it may not be loopback
			"--service-cluster-ip-range=10.0.0.0/24", "--token-auth-file=" + tokens,
			"--service-account-issuer=test", "--service-account-key-file=" + keyFile,
			"--service-account-signing-key-file=" + keyFile,
		}, certificates...))
		p.startAPIServer(i, flags)
		// One at a time, or both try to create the same built-in objects.
		eventually(t, patience, "an apiserver to be ready", func() bool { return p.probe(i, "/readyz") == nil })
	}
	return p
}

func (p *controlPlane) startAPIServer(i int, flags []string) {
	log := filepath.Join(p.dir, fmt.Sprint("apiserver-", len(p.processes), ".log"))
	p.processes = append(p.processes, startProcess(p.t, log, "kube-apiserver", slices.Concat(p.ownFlags[i], flags)...))
}

// restart kills the apiservers, starts them at the same addresses with other flags, and waits until they are ready.
func (p *controlPlane) restart(flags ...string) {
	for _, running := range p.processes[len(p.processes)-len(p.apiservers):] {
		must(p.t, running.Kill())
		_, err := running.Wait()
		must(p.t, err)
	}
	for i := range p.apiservers {
		p.startAPIServer(i, flags)
	}
	for i := range p.apiservers {
		eventually(p.t, patience, "an apiserver to be ready", func() bool { return p.probe(i, "/readyz") == nil })
	}
}

// start runs the controller manager or the scheduler against the first apiserver.
func (p *controlPlane) start(program string, flags ...string) {
	kubeconfig := filepath.Join(p.dir, "kubeconfig")
	must(p.t, clientcmd.WriteToFile(clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"test": {Server: p.apiservers[0], InsecureSkipTLSVerify: true}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{"test": {Token: adminToken}},
		Contexts:       map[string]*clientcmdapi.Context{"test": {Cluster: "test", AuthInfo: "test"}},
		CurrentContext: "test",
	}, kubeconfig+program))
	startProcess(p.t, filepath.Join(p.dir, program+".log"), program,
		append([]string{"--kubeconfig=" + kubeconfig + program, "--secure-port=0"}, flags...)...)
}

func (p *controlPlane) config(apiserver int, token string) *rest.Config {
	return &rest.Config{
		Host: p.apiservers[apiserver], BearerToken: token, QPS: -1,
		TLSClientConfig: rest.TLSClientConfig{Insecure: true}, WarningHandler: rest.NoWarnings{},
	}
}

func (p *controlPlane) client(apiserver int, token string) *kubernetes.Clientset {
	config := p.config(apiserver, token)
	config.ContentType = "application/vnd.kubernetes.protobuf"
	config.Dial = new(net.Dialer).DialContext // keeps client-go from sharing the connection
	return kubernetes.NewForConfigOrDie(config)
}

func (p *controlPlane) get(apiserver int, path string) ([]byte, error) {
	client := kubernetes.NewForConfigOrDie(p.config(apiserver, adminToken))
	return client.RESTClient().Get().AbsPath(path).Timeout(15 * time.Second).DoRaw(p.t.Context())
}

func (p *controlPlane) probe(apiserver int, path string) error {
	_, err := p.get(apiserver, path)
	return err
}

// metric sums an apiserver metric over the apiservers, and over the series whose labels contain all the given texts.
func (p *controlPlane) metric(name string, labels ...string) (sum float64) {
	for i := range p.apiservers {
		text, err := p.get(i, "/metrics")
		must(p.t, err)
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, name+"{") && !slices.ContainsFunc(labels, func(l string) bool { return !strings.Contains(line, l) }) {
				fields := strings.Fields(line)
				v, err := strconv.ParseFloat(fields[len(fields)-1], 64)
				must(p.t, err)
				sum += v
			}
		}
	}
	return sum
}

func (p *controlPlane) write(name string, content []byte) string {
	path := filepath.Join(p.dir, name)
	must(p.t, os.WriteFile(path, content, 0o600))
	return path
}

// startProcess runs a program until the test ends, and shows the end of its log if the test has failed.
func startProcess(t *testing.T, logFile, program string, args ...string) *os.Process {
	log, err := os.Create(logFile)
	must(t, err)
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGKILL)
		_, _ = cmd.Wait(), log.Close()
		if text, err := os.ReadFile(logFile); err == nil && t.Failed() {
			t.Logf("%s ends:\n%s", filepath.Base(logFile), text[max(len(text)-3000, 0):])
		}
	})
	return cmd.Process
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, within time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(within); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", within, what)
		}
	}
}
