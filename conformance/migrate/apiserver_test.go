package migrate

import (
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// noResources is the --kubeconfig flag of an apiserver that stores nothing, for tests whose keys are no real objects.
var noResources string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "migrate")
	if err != nil {
		log.Fatal(err)
	}
	server := httptest.NewServer(standIn{})
	noResources, err = kubeconfigFlag(dir, server.URL)
	if err != nil {
		log.Fatal(err)
	}
	m.Run()
	server.Close()
	_ = os.RemoveAll(dir)
}

func kubeconfigFlag(dir, server string) (string, error) {
	const config = "{current-context: a, contexts: [{name: a, context: {cluster: a}}], clusters: [{name: a, cluster: {server: %q}}]}"
	file := filepath.Join(dir, "kubeconfig")
	return "--kubeconfig=" + file, os.WriteFile(file, fmt.Appendf(nil, config, server), 0o600)
}

// startAPIServer returns the --kubeconfig flag of a server.
func startAPIServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return must(kubeconfigFlag(t.TempDir(), server.URL))(t)
}

// A standIn is as much of kube-apiserver as an import calls. It has the etcd of each of its resources, which are all in the core group.
// The tests of Kubernetes make the same calls to a real one.
type standIn map[string]*clientv3.Client

func (s standIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	type fields = map[string]any
	var answer fields
	var items []fields
	switch r.URL.Path {
	case "/apis":
		answer = fields{"kind": "APIGroupList", "groups": []fields{{"versions": []fields{{"groupVersion": "metrics.k8s.io/v1beta1"}}}}}
	case "/apis/apiregistration.k8s.io/v1/apiservices":
		answer = fields{"kind": "APIServiceList", "items": []fields{{"spec": fields{"group": "metrics.k8s.io", "version": "v1beta1", "service": fields{}}}}}
	case "/apis/metrics.k8s.io/v1beta1": // an aggregated server that is down must stop no import
		w.WriteHeader(http.StatusServiceUnavailable)
	case "/api/v1":
		for name := range s {
			items = append(items, fields{"name": name, "verbs": []string{"list", "watch"}})
		}
		answer = fields{"kind": "APIResourceList", "resources": items}
	default:
		name := strings.TrimPrefix(r.URL.Path, "/api/v1/")
		prefix := "/registry/" + name + "/"
		found, err := s[name].Get(r.Context(), prefix, clientv3.WithPrefix(), clientv3.WithLimit(1))
		if err != nil {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		for _, kv := range found.Kvs {
			namespace, name, _ := strings.Cut(strings.TrimPrefix(string(kv.Key), prefix), "/")
			items = append(items, fields{"metadata": fields{"namespace": namespace, "name": name, "resourceVersion": fmt.Sprint(kv.ModRevision)}})
		}
		answer = fields{"kind": "PartialObjectMetadataList", "metadata": fields{"resourceVersion": fmt.Sprint(found.Header.Revision)}, "items": items}
	}
	_ = json.NewEncoder(w).Encode(answer) // the command may have hung up
}
