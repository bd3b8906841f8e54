package plane

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"
)

// An Address is where a server listens. A gateway has its pages on the next port, and so has the controller manager beside the last apiserver.
type Address struct {
	Host string
	Port int
}

// ParseAddress reads HOST:PORT.
func ParseAddress(text string) (Address, error) {
	host, digits, _ := net.SplitHostPort(text) // which leaves both empty if it fails
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || host == "" || port == 0 {
		return Address{}, fmt.Errorf("%q is not HOST:PORT", text)
	}
	return Address{host, int(port)}, nil
}

func (a Address) String() string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port)) }

// Next returns the next port on the same host.
func (a Address) Next() Address { return Address{a.Host, a.Port + 1} }

// Servers say where a control plane runs, and with which flags.
type Servers struct {
	APIServers, Gateways []Address
	Flags
}

// Flags are those of the servers that a drill lets its user choose.
type Flags struct {
	Direct                       string // the gateways' --direct, if any
	LeaseAPIServers              int    // how many of the first apiservers the gateways keep for Leases
	ControlAPIServers            int    // how many of the last ones no node reaches
	APIServerFlags, GatewayFlags []string
}

// ForNodes returns the apiservers that are not kept for the control plane.
func (s Servers) ForNodes() []Address { return s.APIServers[:len(s.APIServers)-s.ControlAPIServers] }

// ForOperator returns the apiserver that an administrator's kubeconfig names: one that is kept for the control plane, or else the given one.
func (s Servers) ForOperator(shared Address) Address {
	if s.ControlAPIServers == 0 {
		return shared
	}
	return s.APIServers[len(s.APIServers)-1]
}

// reservedHosts returns the machines that run only apiservers for the control plane. Apiservers on one machine
// share their own Lease, so a gateway must not pass over that of a machine which also serves nodes.
func (s Servers) reservedHosts() (hosts []string) {
	for _, reserved := range s.APIServers[len(s.ForNodes()):] {
		servesNodes := slices.ContainsFunc(s.ForNodes(), func(a Address) bool { return a.Host == reserved.Host })
		if !servesNodes {
			hosts = append(hosts, reserved.Host)
		}
	}
	return hosts
}

// Check says why the flags do not fit so many servers.
func (f Flags) Check(apiservers, gateways int) error {
	switch {
	case (f.Direct != "" || f.LeaseAPIServers != 0) && gateways == 0:
		return errors.New("direct writes and apiservers for Leases need a gateway")
	case f.LeaseAPIServers < 0 || f.LeaseAPIServers >= apiservers:
		return fmt.Errorf("of %d apiservers, 0 to %d can be kept for Leases", apiservers, apiservers-1)
	case f.ControlAPIServers < 0 || f.ControlAPIServers >= apiservers-f.LeaseAPIServers:
		return fmt.Errorf("of %d apiservers, 0 to %d can be kept for the control plane", apiservers, apiservers-f.LeaseAPIServers-1)
	}
	return nil
}

// A Kit is a directory with the certificates that kubeadm would make for some Servers, and an administrator's kubeconfig. It is safe for concurrent use.
type Kit struct {
	Servers
	dir        string
	authority  *authority
	leaseStore storeAccess
	tokens     map[string]string // by node

	auditPolicy, encryption string // files, or ""
}

func newKit(servers Servers, dir string) (_ *Kit, err error) {
	k := &Kit{Servers: servers, dir: dir}
	if k.authority, err = newAuthority("kubernetes", k.pair("ca")); err != nil {
		return nil, err
	}
	proxies, err := newAuthority("front-proxy", k.pair("front-proxy-ca"))
	if err != nil {
		return nil, err
	}
	hosts := []string{loopback}
	for _, address := range slices.Concat(k.APIServers, k.Gateways) {
		hosts = append(hosts, address.Host)
	}
	return k, errors.Join(
		proxies.issueFiles(k.pair("front-proxy-client"), holder{name: "front-proxy-client"}),
		k.authority.issueFiles(k.pair("server"), holder{name: "server", hosts: hosts}),
		k.makeUser(adminUser, holder{name: "admin", groups: []string{"system:masters"}}),
		k.makeUser(controllersUser, holder{name: "system:kube-controller-manager"}),
		k.makeUser(schedulerUser, holder{name: "system:kube-scheduler"}),
	)
}

// These name the files of the users that have a kubeconfig.
const adminUser, controllersUser, schedulerUser = "admin", "controllers", "scheduler"

func (k *Kit) makeUser(user string, h holder) error {
	files := k.pair(user)
	return errors.Join(k.authority.issueFiles(files, h), clientcmd.WriteToFile(clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"drill": {Server: "https://" + k.lastAPIServer().String(), CertificateAuthority: filepath.Base(k.authority.file)}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{user: {ClientCertificate: filepath.Base(files.cert), ClientKey: filepath.Base(files.key)}},
		Contexts:       map[string]*clientcmdapi.Context{"drill": {Cluster: "drill", AuthInfo: user}},
		CurrentContext: "drill",
	}, k.kubeconfigOf(user)))
}

// lastAPIServer is the controller manager's, since a fault strikes the first.
func (k *Kit) lastAPIServer() Address { return k.APIServers[len(k.APIServers)-1] }

// Fronts returns the addresses for nodes, by the servers' names: the gateways', or the apiservers' if there is no gateway.
func (k *Kit) Fronts() map[string]string {
	role, addresses := Gateway, k.Gateways
	if len(addresses) == 0 {
		role, addresses = APIServer, k.ForNodes()
	}
	fronts := map[string]string{}
	for i, address := range addresses {
		fronts[role.numbered(i)] = address.String()
	}
	return fronts
}

// Admin reaches an apiserver directly, as a member of system:masters.
func (k *Kit) Admin(apiserver Address) (*kubernetes.Clientset, error) {
	return kubernetes.NewForConfig(clientConfig(apiserver, k.adminTLS()))
}

// User issues a certificate with no groups, and returns what its holder needs to reach an apiserver, or another while that is down.
func (k *Kit) User(name string, apiserver Address) (_ *rest.Config, err error) {
	files := rest.TLSClientConfig{CAFile: k.authority.file, ServerName: loopback}
	files.CertData, files.KeyData, err = k.authority.issue(holder{name: name})
	config := clientConfig(apiserver, files)
	config.Dial = k.dialAnyAPIServer
	return config, err
}

func clientConfig(apiserver Address, files rest.TLSClientConfig) *rest.Config {
	return &rest.Config{
		Host: "https://" + apiserver.String(), TLSClientConfig: files, QPS: -1, DisableCompression: true,
		ContentConfig: rest.ContentConfig{ContentType: runtime.ContentTypeProtobuf},
	}
}

func (k *Kit) adminTLS() rest.TLSClientConfig {
	return rest.TLSClientConfig{CAFile: k.authority.file, CertFile: k.pair(adminUser).cert, KeyFile: k.pair(adminUser).key}
}

func (k *Kit) path(name string) string { return filepath.Join(k.dir, name) }

func (k *Kit) pair(name string) pair { return pair{k.path(name + ".crt"), k.path(name + ".key")} }

func (k *Kit) kubeconfig() string { return k.kubeconfigOf(adminUser) }

func (k *Kit) kubeconfigOf(user string) string {
	if user == adminUser {
		return k.path("kubeconfig")
	}
	return k.path(user + ".kubeconfig")
}
