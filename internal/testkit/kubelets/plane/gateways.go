package plane

import (
	"context"
	"strings"

	"k8s.io/client-go/rest"
)

func (p *Plane) startGateways(ctx context.Context) error {
	if p.options.Gateways == 0 {
		p.Fronts = p.apiservers
		return nil
	}
	server, err := p.authority.issueFiles(p.path("gateway"), "keyspace-gateway")
	if err != nil {
		return err
	}
	for range p.options.Gateways {
		front, pages := p.takeAddress(), p.takeAddress()
		p.Fronts, p.GatewayPages = append(p.Fronts, front), append(p.GatewayPages, "http://"+pages)
		argv := []string{
			p.options.Gateway, "--listen", front, "--metrics-listen", pages,
			"--kubeconfig", p.kubeconfig(), "--apiservers", "https://" + strings.Join(p.apiservers, ",https://"),
			"--tls-cert-file", server.cert, "--tls-private-key-file", server.key, "--client-ca-file", p.authority.file,
			"--proxy-client-cert-file", p.proxy.cert, "--proxy-client-key-file", p.proxy.key,
		}
		if p.options.Direct != "" {
			argv = append(argv, "--direct", p.options.Direct, "--dir", p.keyspaceDir(), "--audit-policy-file", "none", "--encryption-provider-config", "none")
		}
		if err := p.processes.start(Gateway, append(argv, p.options.GatewayFlags...)...); err != nil {
			return err
		}
	}
	return p.awaitPage(ctx, Gateway, "/readyz", rest.TLSClientConfig{}, p.GatewayPages...)
}
