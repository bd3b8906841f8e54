package plane

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"
)

// Grace is how long the controller manager waits for a node's renewal before it marks the node as not ready.
const Grace = 40 * time.Second

func (p *Plane) adminTLS() rest.TLSClientConfig {
	return rest.TLSClientConfig{CAFile: p.authority.file, CertFile: p.path("admin.crt"), KeyFile: p.path("admin.key")}
}

func (p *Plane) kubeconfig() string { return p.path("kubeconfig") }

// identityFlags makes the certificates that kubeadm would, and returns the apiserver's flags for them.
func (p *Plane) identityFlags() ([]string, error) {
	proxies, err := newAuthority("front-proxy", p.path("front-proxy-ca.crt"))
	if err != nil {
		return nil, err
	}
	if p.proxy, err = proxies.issueFiles(p.path("front-proxy-client"), "front-proxy-client"); err != nil {
		return nil, err
	}
	_, adminErr := p.authority.issueFiles(p.path("admin"), "admin", "system:masters")
	server, err := p.authority.issueFiles(p.path("apiserver"), "kube-apiserver")
	return []string{
		"--tls-cert-file=" + server.cert, "--tls-private-key-file=" + server.key, "--client-ca-file=" + p.authority.file,
		"--requestheader-client-ca-file=" + proxies.file, "--requestheader-allowed-names=front-proxy-client",
		"--requestheader-username-headers=X-Remote-User", "--requestheader-group-headers=X-Remote-Group",
		"--requestheader-extra-headers-prefix=X-Remote-Extra-",
		"--service-account-issuer=drill", "--service-account-key-file=" + server.key, "--service-account-signing-key-file=" + server.key,
		"--authorization-mode=Node,RBAC", "--enable-admission-plugins=NodeRestriction",
	}, errors.Join(adminErr, err)
}

func (p *Plane) startAPIServers(ctx context.Context, storeFlags []string) error {
	identity, err := p.identityFlags()
	if err != nil {
		return err
	}
	for range p.options.APIServers {
		port := p.takePort()
		if err := p.processes.start(APIServer, slices.Concat([]string{
			"kube-apiserver", "--bind-address=" + loopback, "--secure-port=" + port,
			"--advertise-address=" + loopback, "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24",
			// The controller manager would take minutes to lift the taint that this gives each new node.
			"--disable-admission-plugins=TaintNodesByCondition",
		}, identity, storeFlags, p.options.APIServerFlags)...); err != nil {
			return err
		}
		address := net.JoinHostPort(loopback, port)
		p.apiservers = append(p.apiservers, address)
		// One at a time, or they try to create the same built-in objects.
		if err := p.awaitPage(ctx, APIServer, "/readyz", p.adminTLS(), address); err != nil {
			return err
		}
	}
	return p.connectAdmin(ctx)
}

// connectAdmin uses the last apiserver, since a fault strikes the first.
func (p *Plane) connectAdmin(ctx context.Context) (err error) {
	server, files := "https://"+p.apiservers[len(p.apiservers)-1], p.adminTLS()
	if p.Admin, err = kubernetes.NewForConfig(&rest.Config{
		Host: server, TLSClientConfig: files, QPS: -1, DisableCompression: true,
		ContentConfig: rest.ContentConfig{ContentType: runtime.ContentTypeProtobuf},
	}); err != nil {
		return err
	}
	if err := clientcmd.WriteToFile(clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"drill": {Server: server, CertificateAuthority: files.CAFile}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{"admin": {ClientCertificate: files.CertFile, ClientKey: files.KeyFile}},
		Contexts:       map[string]*clientcmdapi.Context{"drill": {Cluster: "drill", AuthInfo: "admin"}},
		CurrentContext: "drill",
	}, p.kubeconfig()); err != nil {
		return err
	}
	for _, manifest := range p.options.Manifests {
		if _, err := output(ctx, "kubectl", "apply", "--kubeconfig", p.kubeconfig(), "--cache-dir", p.path("kubectl"), "--filename", manifest); err != nil {
			return err
		}
	}
	return nil
}

// StartControllers runs the node lifecycle controller, which marks silent nodes as not ready.
func (p *Plane) StartControllers(ctx context.Context) error {
	server, err := p.authority.issueFiles(p.path("controllers"), "kube-controller-manager")
	if err != nil {
		return err
	}
	port := p.takePort()
	if err := p.processes.start(Controllers, "kube-controller-manager", "--kubeconfig="+p.kubeconfig(), "--leader-elect=false",
		"--bind-address="+loopback, "--secure-port="+port, "--tls-cert-file="+server.cert, "--tls-private-key-file="+server.key,
		"--controllers=node-lifecycle-controller", "--node-monitor-grace-period="+Grace.String()); err != nil {
		return err
	}
	return p.awaitPage(ctx, Controllers, "/healthz", rest.TLSClientConfig{CAFile: p.authority.file}, net.JoinHostPort(loopback, port))
}

// awaitPage waits until each of the servers answers a GET of the path.
func (p *Plane) awaitPage(ctx context.Context, role Role, path string, files rest.TLSClientConfig, servers ...string) error {
	for _, server := range servers {
		client, err := kubernetes.NewForConfig(&rest.Config{Host: server, TLSClientConfig: files, QPS: -1, Timeout: 10 * time.Second})
		if err != nil {
			return err
		}
		if err := p.processes.await(ctx, role, func(ctx context.Context) error {
			_, err := client.RESTClient().Get().AbsPath(path).DoRaw(ctx)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
