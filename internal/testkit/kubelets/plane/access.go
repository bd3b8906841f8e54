package plane

import (
	"cmp"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"k8s.io/client-go/rest"
)

// A storeAccess is how an apiserver reaches the store's Leases.
type storeAccess struct {
	endpoints []string
	prefix    string
	files     rest.TLSClientConfig
}

// leaseAccess reads an apiserver's flags.
func leaseAccess(flags []string) storeAccess {
	values := map[string]string{}
	for _, flag := range flags {
		name, value, _ := strings.Cut(strings.TrimPrefix(flag, "--etcd-"), "=")
		values[name] = value
	}
	endpoints := strings.Split(values["servers"], ",")
	for override := range strings.SplitSeq(values["servers-overrides"], ",") {
		if urls, ok := strings.CutPrefix(override, "coordination.k8s.io/leases#"); ok {
			endpoints = strings.Split(urls, ";")
		}
	}
	return storeAccess{endpoints, cmp.Or(values["prefix"], "/registry"), rest.TLSClientConfig{CAFile: values["cafile"], CertFile: values["certfile"], KeyFile: values["keyfile"]}}
}

// LeaseStore returns a client of the store that has the Leases, which the caller must close, and Kubernetes' prefix there.
func (k *Kit) LeaseStore() (client *clientv3.Client, prefix string, err error) {
	secured, err := rest.TLSConfigFor(&rest.Config{TLSClientConfig: k.leaseStore.files})
	if err != nil {
		return nil, "", err
	}
	client, err = clientv3.New(clientv3.Config{Endpoints: k.leaseStore.endpoints, TLS: secured, Logger: zap.NewNop(), DialKeepAliveTime: 30 * time.Second, DialKeepAliveTimeout: 10 * time.Second})
	return client, k.leaseStore.prefix, err
}
