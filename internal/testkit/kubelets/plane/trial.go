package plane

import (
	"fmt"

	"k8s.io/client-go/tools/clientcmd"
)

// KubeconfigForGateway writes a kubeconfig with which an administrator reaches the first gateway, and returns its path.
func (p *Plane) KubeconfigForGateway() (string, error) {
	config, err := clientcmd.LoadFromFile(p.kubeconfig())
	if err != nil {
		return "", err
	}
	for _, cluster := range config.Clusters {
		cluster.Server = fmt.Sprint("https://", p.Gateways[0])
	}
	file := p.kubeconfigOf("gateway-admin")
	return file, clientcmd.WriteToFile(*config, file)
}
