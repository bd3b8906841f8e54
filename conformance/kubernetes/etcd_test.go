package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// etcdBackend is the best that etcd offers: Events in a cluster of their own.
func etcdBackend(t *testing.T) backend {
	main, _ := startEtcd(t)
	events, members := startEtcd(t)
	return backend{
		flags: []string{
			"--etcd-servers=http://" + strings.Join(main, ",http://"),
			"--etcd-servers-overrides=/events#http://" + strings.Join(events, ";http://"),
		},
		eventEndpoints: events,
		loseQuorum: func() {
			for _, member := range members[1:] {
				must(t, member.Signal(syscall.SIGSTOP))
			}
		},
	}
}

func startEtcd(t *testing.T) (endpoints []string, members []*os.Process) {
	var peers []string
	for i := range 3 {
		peers = append(peers, fmt.Sprintf("m%d=http://127.0.0.1:%s", i, freePort(t)))
	}
	for _, peer := range peers {
		name, peerURL, _ := strings.Cut(peer, "=")
		dir, endpoint := t.TempDir(), "127.0.0.1:"+freePort(t)
		endpoints = append(endpoints, endpoint)
		members = append(members, startProcess(t, filepath.Join(dir, "etcd.log"), "etcd",
			"--name="+name, "--data-dir="+filepath.Join(dir, "data"), "--initial-cluster="+strings.Join(peers, ","),
			"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL,
			"--listen-client-urls=http://"+endpoint, "--advertise-client-urls=http://"+endpoint,
			"--quota-backend-bytes=8589934592", "--log-level=error"))
	}
	return endpoints, members
}
