package plane

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/trust"
)

const serversFile = "servers.json"

// Prepare fills dir with all that a control plane on separate machines needs, also the store's cluster file and certificates. Every machine gets a copy.
func Prepare(ctx context.Context, servers Servers, keyspace, clusterFile, dir string) error {
	if err := servers.Check(len(servers.APIServers), len(servers.Gateways)); err != nil {
		return err
	}
	k, err := newKit(servers, dir)
	if err != nil {
		return err
	}
	if err := k.prepareKeyspace(ctx, keyspace, clusterFile); err != nil {
		return err
	}
	if _, err := output(ctx, keyspace, "plan", k.clusterFile()); err != nil { // which gives the cluster its id
		return err
	}
	text, err := json.Marshal(servers)
	if err != nil {
		return err
	}
	return os.WriteFile(k.path(serversFile), text, 0o600)
}

// Open reads a directory that Prepare has filled.
func Open(dir string) (_ *Kit, err error) {
	k := new(Kit)
	if k.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(k.path(serversFile))
	if err != nil {
		return nil, fmt.Errorf("`keyspace-gateway drill prepare` makes the directory: %w", err)
	}
	if json.Unmarshal(text, &k.Servers) != nil || k.Check(len(k.APIServers), len(k.Gateways)) != nil {
		return nil, fmt.Errorf("%s does not name a drill's servers", k.path(serversFile))
	}
	cluster, err := topology.Load(k.clusterFile())
	if err != nil {
		return nil, err
	}
	endpoints := cluster.Endpoints(cluster.Owner([]byte(cluster.EtcdPrefix + "leases/")))
	if len(endpoints) == 0 {
		endpoints = cluster.Endpoints(nil)
	}
	client := trust.Files(k.storeCerts(), trust.Client, storeClient)
	k.leaseStore = storeAccess{endpoints, cluster.EtcdPrefix, rest.TLSClientConfig{CAFile: client.CA, CertFile: client.Cert, KeyFile: client.Key}}
	k.authority, err = openAuthority(k.pair("ca"))
	return k, err
}

// Command returns the command line of the server with a name such as apiserver-1, gateway-2 or controllers.
func (k *Kit) Command(ctx context.Context, name, keyspace, gateway string) ([]string, error) {
	store := func(role trust.Role, user string) []string {
		files := trust.Files(k.storeCerts(), role, user)
		return []string{"--config", k.clusterFile(), "--cert", files.Cert, "--key", files.Key}
	}
	for i, address := range k.Gateways {
		if name == Gateway.numbered(i) {
			return k.gatewayCommand(gateway, address, store(trust.Client, storeClient)...), nil
		}
	}
	for i, address := range k.APIServers {
		if name == APIServer.numbered(i) {
			return k.apiserverOnMachine(ctx, address, keyspace, store(trust.Admin, "operator"))
		}
	}
	switch Role(name) {
	case Controllers:
		return k.controllersCommand(false), nil
	case Scheduler:
		return k.schedulerCommand(false, withoutScores)
	}
	return nil, fmt.Errorf("the drill has %d apiservers, %d gateways, the controllers and the scheduler, so %q is none of its servers: name one as in apiserver-1", len(k.APIServers), len(k.Gateways), name)
}

// apiserverOnMachine uses the routers of the store's machine that has the same host, if there is one.
func (k *Kit) apiserverOnMachine(ctx context.Context, at Address, keyspace string, store []string) ([]string, error) {
	cluster, err := topology.Load(k.clusterFile())
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(cluster.Machines, func(m *topology.Machine) bool { return m.Host == at.Host }); i >= 0 {
		store = append(store, "--machine", cluster.Machines[i].Name)
	}
	ip, err := net.ResolveIPAddr("ip", at.Host)
	if err != nil {
		return nil, err
	}
	flags, err := k.keyspaceFlags(ctx, keyspace, store...)
	return k.apiserverCommand(Address{ip.String(), at.Port}, flags), err
}
