package migrate

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The apiserver keeps Secrets in a second etcd, and the operator has forgotten that.
func TestAnImportLeavesNoResourceInAnEtcdThatWasNotNamed(t *testing.T) {
	t.Parallel()
	const secrets = "/registry/secrets/"
	// Each put is a revision, so the etcds of a case with as many puts in each stand at the same one.
	for name, puts := range map[string]struct{ main, other []string }{
		"the main etcd has none":                {[]string{"pods/ns/a"}, []string{"secrets/ns/a"}},
		"it has one of that name from before":   {[]string{"secrets/ns/a", "pods/ns/a"}, []string{"secrets/ns/b", "secrets/ns/a"}},
		"the other etcd began as a copy of it":  {[]string{"secrets/ns/a"}, []string{"secrets/ns/a", "secrets/ns/b"}},
		"the first Secret has yet to be stored": {[]string{"pods/ns/a"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, small)
			mainAt, otherAt := cluster.StartEtcd(0), cluster.StartEtcd(0)
			main, other := cluster.Dial(nil, mainAt), cluster.Dial(nil, otherAt)
			for client, keys := range map[*clientv3.Client][]string{main: puts.main, other: puts.other} {
				for _, key := range keys {
					must(client.Put(t.Context(), "/registry/"+key, "x"))(t)
				}
			}
			importing := []string{"import", "--from", mainAt, "--cut-over"}
			refuse(t, cluster, "add --kubeconfig", importing...)
			importing = append(importing, startAPIServer(t, standIn{"pods": main, "secrets": other}))
			refuse(t, cluster, "does not keep "+secrets+" in", importing...)

			must(other.Put(t.Context(), secrets+"ns/b", "late"))(t)
			importing = append(importing, "--override", secrets+"="+otherAt)
			refuse(t, cluster, "does not keep "+secrets+" in", append(importing, "--override", secrets+"shop/="+mainAt)...)
			succeed(t, cluster, importing...)
			found := must(cluster.Client("").Get(t.Context(), secrets+"ns/b"))(t).Kvs
			if len(found) != 1 || string(found[0].Value) != "late" {
				t.Errorf("the cluster has %v", found)
			}
		})
	}
}

func TestAnImportRefusesIfTheApiserverDoesNotAnswer(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := startControlPlane(t, cluster, map[string]string{})
	sound := standIn{"pods": cluster.Dial(nil, endpoint)}
	faults := []http.HandlerFunc{
		func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
		func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") },
		func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"kind":"PartialObjectMetadataList"}`) },
	}
	for _, path := range []string{"/apis", "/apiservices", "/api/v1", "/pods"} {
		for _, fault := range faults {
			kubeconfig := startAPIServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, path) {
					fault(w, r)
				} else {
					sound.ServeHTTP(w, r)
				}
			}))
			refuse(t, cluster, "cannot tell whether a resource would be left behind", "import", kubeconfig, "--from", endpoint, "--cut-over")
		}
	}
	succeed(t, cluster, "import", startAPIServer(t, sound), "--from", endpoint, "--cut-over")
}
