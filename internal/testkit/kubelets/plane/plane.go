// Package plane runs a Kubernetes control plane on loopback, with TLS on every connection: a store,
// unmodified apiservers, controller manager and scheduler, and gateways. It also prepares one for separate machines.
package plane

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/mockkms"
)

const loopback = "127.0.0.1"

// MostServers is how many apiservers a plane has ports for, and how many gateways.
const MostServers = 32

// Options say what to run. Kubernetes' programs come from the PATH.
type Options struct {
	Keyspace    string // the store's program
	ClusterFile string // for it, without a tls section; by default the standard layout
	Etcd        string // if set, the program of three etcd clusters that run in Keyspace's place
	Gateway     string // the gateway's program
	Flags
	// Audit is the level at which the nodes' requests are logged, and Encrypt the provider for Events and Leases. Each may be "".
	Audit, Encrypt string

	APIServers, Gateways          int
	Pods                          bool  // there will be some
	AllControllers                bool  // and not only those that a rollout needs
	APIServerMemory, SmallGateway int64 // in bytes
	NodesWithTokens               []string
	Manifests                     []string        // files for `kubectl apply`
	CPUs                          map[Role]string // lists for taskset
	ControlAPIServerCPUs          string          // if those apiservers have other cores than the rest
}

// A Plane is a running control plane. Until Stop, it is safe for concurrent use.
type Plane struct {
	*Kit
	options     Options
	processes   processes
	nextPort    int
	ports       io.Closer
	kms         *mockkms.Plugin // or nil
	recorder    record.Recorder
	keeping     sync.WaitGroup
	stopKeeping context.CancelFunc
}

// Start runs the servers in dir, and waits until they are ready.
func Start(ctx context.Context, o Options, dir string) (_ *Plane, err error) {
	if err := o.findPrograms(); err != nil {
		return nil, err
	}
	p := &Plane{options: o, processes: processes{dir: dir, cpus: o.CPUs}}
	kept, stopKeeping := context.WithCancel(ctx)
	p.stopKeeping = stopKeeping
	if p.nextPort, p.ports, err = host.ReservePorts(); err != nil {
		return nil, err
	}
	if p.Kit, err = newKit(Servers{p.takeAddresses(o.APIServers), p.takeAddresses(o.Gateways), o.Flags}, dir); err != nil {
		return nil, errors.Join(err, p.ports.Close())
	}
	storeFlags, err := p.startStore(ctx)
	if err == nil {
		err = errors.Join(p.issueTokens(o.NodesWithTokens), p.secure())
	}
	if err == nil {
		p.leaseStore = leaseAccess(storeFlags)
		err = p.startAPIServers(ctx, storeFlags)
	}
	if err == nil {
		err = p.startGateways(ctx)
	}
	if err == nil {
		err = p.startControllers(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, p.Stop())
	}
	p.keeping.Go(func() { p.keep(kept) })
	return p, nil
}

// Take returns what has befallen the servers since the last call.
func (p *Plane) Take() record.Sample { return p.recorder.Take() }

func (o *Options) findPrograms() error {
	store := o.Keyspace
	if o.Etcd != "" {
		store = o.Etcd
	}
	for _, program := range []string{"kube-apiserver", "kube-controller-manager", "kube-scheduler", store} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("docs/kubelet-drill.md says how to install the drill's programs: %w", err)
		}
	}
	return nil
}

// Stop ends every process, and leaves the directory.
func (p *Plane) Stop() error {
	p.stopKeeping()
	p.keeping.Wait()
	p.processes.stop()
	if p.kms != nil {
		p.kms.Close()
	}
	if p.options.Etcd != "" {
		return p.ports.Close()
	}
	return errors.Join(host.Release(p.KeyspaceDir()), p.ports.Close())
}

// takeAddresses leaves the next port after each free.
func (p *Plane) takeAddresses(count int) (taken []Address) {
	for range count {
		taken, p.nextPort = append(taken, Address{loopback, p.nextPort}), p.nextPort+2
	}
	return taken
}

// output runs a command to its end.
func output(ctx context.Context, argv ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w: %q", argv[0], argv[1], err, failed.Stderr)
	}
	return out, err
}
