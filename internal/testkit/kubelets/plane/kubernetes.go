package plane

import (
	"cmp"
	"context"
	"time"

	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
)

func (p *Plane) startAPIServers(ctx context.Context, storeFlags []string) error {
	for i, address := range p.APIServers {
		cpus := p.options.CPUs[APIServer]
		if i >= len(p.ForNodes()) {
			cpus = cmp.Or(p.options.ControlAPIServerCPUs, cpus)
		}
		if err := p.processes.startOn(cpus, APIServer, p.apiserverCommand(address, storeFlags)...); err != nil {
			return err
		}
		// One at a time, or they try to create the same built-in objects.
		if err := p.awaitPage(ctx, APIServer, "/readyz", p.adminTLS(), address.String()); err != nil {
			return err
		}
	}
	for _, manifest := range p.options.Manifests {
		if _, err := output(ctx, "kubectl", "apply", "--kubeconfig", p.kubeconfig(), "--cache-dir", p.path("kubectl"), "--filename", manifest); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plane) startGateways(ctx context.Context) error {
	var pages []string
	for _, address := range p.Gateways {
		if err := p.processes.start(Gateway, p.gatewayCommand(p.options.Gateway, address, "--dir", p.KeyspaceDir())...); err != nil {
			return err
		}
		pages = append(pages, "http://"+address.Next().String())
	}
	return p.awaitPage(ctx, Gateway, "/readyz", rest.TLSClientConfig{}, pages...)
}

// startControllers runs the controller manager, and the scheduler if there will be pods.
func (p *Plane) startControllers(ctx context.Context) error {
	pods := p.options.Pods
	controllers := p.controllersCommand(pods)
	if p.options.AllControllers {
		controllers = append(controllers, "--controllers=*", "--service-account-private-key-file="+p.pair("server").key)
	}
	if err := p.processes.start(Controllers, controllers...); err != nil {
		return err
	}
	if pods {
		argv, err := p.schedulerCommand(true, "")
		if err != nil {
			return err
		}
		if err := p.processes.start(Scheduler, argv...); err != nil {
			return err
		}
	}
	return p.awaitPage(ctx, Controllers, "/healthz", rest.TLSClientConfig{CAFile: p.authority.file}, p.lastAPIServer().Next().String())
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
