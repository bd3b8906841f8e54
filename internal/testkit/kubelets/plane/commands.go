package plane

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Grace is how long the controller manager waits for a node's renewal before it marks the node as not ready.
const Grace = 40 * time.Second

func (k *Kit) servingFlags() []string {
	return []string{"--tls-cert-file=" + k.pair("server").cert, "--tls-private-key-file=" + k.pair("server").key}
}

// apiserverCommand takes an address whose host is an IP.
func (k *Kit) apiserverCommand(at Address, storeFlags []string) []string {
	key := k.pair("server").key
	return slices.Concat([]string{
		"kube-apiserver", "--bind-address=" + at.Host, fmt.Sprint("--secure-port=", at.Port),
		"--advertise-address=" + loopback, "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/16",
		"--client-ca-file=" + k.authority.file,
		"--requestheader-client-ca-file=" + k.pair("front-proxy-ca").cert, "--requestheader-allowed-names=front-proxy-client",
		"--requestheader-username-headers=X-Remote-User", "--requestheader-group-headers=X-Remote-Group",
		"--requestheader-extra-headers-prefix=X-Remote-Extra-",
		"--service-account-issuer=drill", "--service-account-key-file=" + key, "--service-account-signing-key-file=" + key,
		"--authorization-mode=Node,RBAC", "--enable-admission-plugins=NodeRestriction",
		// The controller manager would take minutes to lift the taint that this gives each new node.
		"--disable-admission-plugins=TaintNodesByCondition",
	}, k.servingFlags(), storeFlags, k.secureFlags(at), k.APIServerFlags)
}

// gatewayCommand takes the flags by which direct writes would find the store.
func (k *Kit) gatewayCommand(program string, at Address, storeFlags ...string) []string {
	var apiservers []string
	for _, address := range k.ForNodes() {
		apiservers = append(apiservers, "https://"+address.String())
	}
	proxy := k.pair("front-proxy-client")
	argv := []string{
		program, "--listen", at.String(), "--metrics-listen", at.Next().String(), "--kubeconfig", k.kubeconfig(),
		"--lease-apiservers", strings.Join(apiservers[:k.LeaseAPIServers], ","), "--apiservers", strings.Join(apiservers[k.LeaseAPIServers:], ","),
		"--client-ca-file", k.authority.file, "--proxy-client-cert-file", proxy.cert, "--proxy-client-key-file", proxy.key,
	}
	if k.Direct != "" {
		argv = slices.Concat(argv, []string{"--direct", k.Direct, "--audit-policy-file", "none", "--encryption-provider-config", "none"}, k.secureFlags(at), storeFlags)
		for _, host := range k.reservedHosts() {
			argv = append(argv, "--reserved-apiserver-hosts", host)
		}
	}
	return slices.Concat(argv, k.servingFlags(), k.GatewayFlags)
}

// controllerCalls is the limit, a second, of the scheduler and of each controller. With their defaults of 20 to 50, that limit would be all that a drill measured.
const controllerCalls = 1000

// controllersCommand runs the controller that marks silent nodes as not ready, and those that a Deployment behind a Service needs.
// One that is elected ends if it cannot renew its own Lease, so it needs somebody to start it again.
func (k *Kit) controllersCommand(elected bool) []string {
	return append([]string{
		"kube-controller-manager", "--kubeconfig=" + k.kubeconfigOf(controllersUser), "--use-service-account-credentials", fmt.Sprint("--leader-elect=", elected),
		"--bind-address=" + loopback, fmt.Sprint("--secure-port=", k.lastAPIServer().Next().Port),
		"--controllers=node-lifecycle-controller,deployment-controller,replicaset-controller,endpointslice-controller,root-ca-certificate-publisher-controller",
		"--node-monitor-grace-period=" + Grace.String(), fmt.Sprint("--kube-api-qps=", controllerCalls), fmt.Sprint("--kube-api-burst=", 2*controllerCalls),
	}, k.servingFlags()...)
}
