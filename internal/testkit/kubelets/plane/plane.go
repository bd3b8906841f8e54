// Package plane runs a Kubernetes control plane on loopback, with TLS on every connection: a store,
// unmodified apiservers and controller manager, and gateways.
package plane

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"

	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/host"
)

const loopback = "127.0.0.1"

// MostServers is how many apiservers a plane has ports for, and how many gateways.
const MostServers = 32

// Options say what to run. kube-apiserver and kube-controller-manager come from the PATH.
type Options struct {
	Keyspace    string // the store's program
	ClusterFile string // for it, without a tls section; by default the standard layout
	Etcd        string // if set, the program of three etcd clusters that run in Keyspace's place
	Gateway     string // the gateway's program
	Direct      string // its --direct, if any

	APIServers, Gateways         int
	APIServerFlags, GatewayFlags []string
	Manifests                    []string        // files for `kubectl apply`
	CPUs                         map[Role]string // lists for taskset
}

// A Plane is a running control plane. Its methods are not safe for concurrent use, but for NodeTLS.
type Plane struct {
	// Admin reaches the last apiserver directly, as a member of system:masters.
	Admin *kubernetes.Clientset
	// Fronts are the addresses for nodes: the gateways', or the apiservers' if there is no gateway.
	Fronts []string
	// GatewayPages are the URLs under which the gateways serve their metrics and profiles.
	GatewayPages []string

	options    Options
	dir        string
	processes  processes
	nextPort   int
	ports      io.Closer
	authority  *authority
	proxy      pair // by which a gateway passes on who calls
	apiservers []string
}

// Start runs all but the controller manager in dir, and waits until they are ready.
func Start(ctx context.Context, o Options, dir string) (_ *Plane, err error) {
	if err := o.findPrograms(); err != nil {
		return nil, err
	}
	p := &Plane{options: o, dir: dir, processes: processes{dir: dir, cpus: o.CPUs}}
	if p.authority, err = newAuthority("kubernetes", p.path("ca.crt")); err != nil {
		return nil, err
	}
	if p.nextPort, p.ports, err = host.ReservePorts(); err != nil {
		return nil, err
	}
	storeFlags, err := p.startStore(ctx)
	if err == nil {
		err = p.startAPIServers(ctx, storeFlags)
	}
	if err == nil {
		err = p.startGateways(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, p.Stop())
	}
	return p, nil
}

func (o *Options) findPrograms() error {
	store := o.Keyspace
	if o.Etcd != "" {
		store = o.Etcd
	}
	for _, program := range []string{"kube-apiserver", "kube-controller-manager", store} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("docs/kubelet-drill.md says how to install the drill's programs: %w", err)
		}
	}
	return nil
}

// Stop ends every process, and leaves the directory.
func (p *Plane) Stop() error {
	p.processes.stop()
	if p.options.Etcd != "" {
		return p.ports.Close()
	}
	return errors.Join(host.Release(p.keyspaceDir()), p.ports.Close())
}

// NodeTLS issues a kubelet's certificate.
func (p *Plane) NodeTLS(node string) (rest.TLSClientConfig, error) {
	certificate, key, err := p.authority.issue("system:node:"+node, "system:nodes")
	return rest.TLSClientConfig{CAFile: p.authority.file, CertData: certificate, KeyData: key, ServerName: loopback}, err
}

func (p *Plane) path(name string) string { return filepath.Join(p.dir, name) }

func (p *Plane) takePort() string {
	p.nextPort++
	return strconv.Itoa(p.nextPort - 1)
}

func (p *Plane) takeAddress() string { return net.JoinHostPort(loopback, p.takePort()) }

// output runs a command to its end.
func output(ctx context.Context, argv ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w: %q", argv[0], argv[1], err, failed.Stderr)
	}
	return out, err
}
