package migrate

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

const pod = "/registry/pods/ns/a"

var podLayouts = map[string]string{"whole": "shards: [pods]", "striped": "shards: [{name: pods, stripes: 2}]"}

// firstHeard returns the first answer to a watch of pod from a revision, given that it is then put.
func firstHeard(t *testing.T, client *clientv3.Client, from int64) clientv3.WatchResponse {
	return firstHeardOf(t, client, pod, from)
}

func firstHeardOf(t *testing.T, client *clientv3.Client, key string, from int64) clientv3.WatchResponse {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	watch := client.Watch(ctx, key, clientv3.WithRev(from))
	must(client.Put(ctx, key, "later"))(t)
	return <-watch
}

func TestAWatchOfEtcdsLastChangeIsToldThatItIsGone(t *testing.T) {
	t.Parallel()
	for name, layout := range podLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, layout)
			endpoint := cluster.StartEtcd(bump)
			old, ours := cluster.Dial(nil, endpoint), cluster.Client("")
			must(old.Put(t.Context(), pod, "x"))(t)
			last := must(old.Delete(t.Context(), pod))(t).Header.Revision
			succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
			if heard := firstHeard(t, ours, last); heard.CompactRevision == 0 {
				t.Errorf("a watch from the deletion at %d heard %v", last, heard.Events)
			}
			if heard := firstHeard(t, ours, last+1); len(heard.Events) == 0 {
				t.Errorf("a watcher that was up to date got the error %v", heard.Err())
			}
		})
	}
}

func TestAWatcherThatHasSeenEtcdsLastRevisionGoesOn(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ cause, layout string }{{"override", "whole"}, {"override", "striped"}, {"leases", "whole"}} {
		t.Run(c.cause+"/"+c.layout, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, podLayouts[c.layout])
			endpoint := cluster.StartEtcd(0)
			old, ours, from := cluster.Dial(nil, endpoint), cluster.Client(""), []string{endpoint}
			if c.cause == "override" {
				from = []string{cluster.StartEtcd(bump), "--override", "/registry/pods/=" + endpoint}
			}
			key := map[string]string{"override": pod, "leases": "/services/a"}[c.cause]
			for id := range clientv3.LeaseID(5) {
				leased(t, old, id+1, 600, fmt.Sprint(key, id))
			}
			last := must(old.Get(t.Context(), key))(t).Header.Revision
			succeed(t, cluster, append([]string{"import", noResources, "--cut-over", "--from"}, from...)...)
			heard := firstHeardOf(t, ours, key, last+1)
			if len(heard.Events) == 0 {
				t.Fatalf("a watcher that was up to date got the error %v", heard.Err())
			}
			if firstHeardOf(t, ours, key, last).CompactRevision == 0 {
				t.Error("a watcher that had missed etcd's last change went on")
			}
			if c.cause == "override" && firstHeardOf(t, ours, "/registry/pods", last+1).CompactRevision == 0 {
				t.Error("a watcher of the main etcd's key went on from the other's revision")
			}
			port := cluster.Client(map[string]string{"override": "pods"}[c.cause])
			must(port.Compact(t.Context(), heard.Events[0].Kv.ModRevision+1))(t)
			if firstHeardOf(t, ours, key, last+1).CompactRevision == 0 {
				t.Error("a watcher went on past a later compaction")
			}
		})
	}
}

func TestReopenGoesPastEtcdsRevisions(t *testing.T) {
	t.Parallel()
	for name, bump := range map[string]int64{"whole": bump, "striped": 3 << 60} { // the second is beyond any restore's
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, podLayouts[name])
			endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
			must(ours.Put(t.Context(), pod, object))(t)
			succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
			seen := must(cluster.Dial(nil, endpoint).Put(t.Context(), pod, "y"))(t).Header.Revision
			succeed(t, cluster, "reopen")
			now := must(ours.Get(t.Context(), pod))(t)
			if now.Header.Revision <= seen || string(now.Kvs[0].Value) != object {
				t.Fatalf("a client has seen revision %d, and the cluster has %v at %d", seen, now.Kvs, now.Header.Revision)
			}
			if heard := firstHeard(t, ours, seen+1); heard.CompactRevision == 0 {
				t.Errorf("a watch from etcd's revision heard %v", heard.Events)
			}
			succeed(t, cluster, "reopen")
			if heard := firstHeard(t, ours, now.Header.Revision+1); len(heard.Events) == 0 {
				t.Errorf("after a second reopen, a watch from a new list got the error %v", heard.Err())
			}
		})
	}
}

func TestAWatcherThatAnExportLeavesBehindIsTold(t *testing.T) {
	t.Parallel()
	for name, layout := range podLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, layout)
			endpoint := cluster.StartEtcd(bump)
			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			client, watches := cluster.Client(""), map[int64]clientv3.WatchChan{}
			now := must(client.Get(ctx, pod))(t).Header.Revision
			for _, from := range []int64{0, now + 1, now + 2, now + 10, 2 * bump} {
				watches[from] = client.Watch(ctx, pod, clientv3.WithRev(from), clientv3.WithCreatedNotify())
				<-watches[from]
			}
			succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
			for from, watch := range watches {
				if heard := <-watch; heard.CompactRevision == 0 || heard.CompactRevision >= bump {
					t.Errorf("the watcher from revision %d heard %+v", from, heard)
				}
			}
		})
	}
}

// expectProbes waits for the probes of the pods' port to give a status.
func expectProbes(t *testing.T, cluster *harness.Cluster, want int) {
	t.Helper()
	for _, path := range []string{"/health", "/readyz"} {
		cluster.WaitFor(fmt.Sprint(path, " to give ", want), func(adminapi.Status) bool { return probe(t, cluster.Endpoints("pods")[0], path) == want })
	}
}

func probe(t *testing.T, address, path string) int {
	url := "http://" + strings.TrimPrefix(address, "http://") + path
	reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))(t))
	must(0, err)(t)
	defer reply.Body.Close()
	return reply.StatusCode
}

func TestALoadingClusterSaysNothingOfLeasesAndFailsItsClientsProbes(t *testing.T) {
	t.Parallel()
	for name, layout := range podLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, layout)
			endpoint := cluster.StartEtcd(bump)
			old, ours := cluster.Dial(nil, endpoint), cluster.Client("")
			keyed, bare := must(old.Grant(t.Context(), 600))(t).ID, must(old.Grant(t.Context(), 600))(t).ID
			must(old.Put(t.Context(), pod, "x", clientv3.WithLease(keyed)))(t)
			succeed(t, cluster, "import", noResources, "--from", endpoint)
			for _, client := range []*clientv3.Client{ours, cluster.Client("pods")} {
				for _, id := range []clientv3.LeaseID{keyed, bare} {
					for _, options := range [][]clientv3.LeaseOption{nil, {clientv3.WithAttachedKeys()}} {
						if got, err := client.TimeToLive(t.Context(), id, options...); !isFenced(err) {
							t.Errorf("TimeToLive gives %+v, %v", got, err)
						}
					}
				}
				if got, err := client.Leases(t.Context()); !isFenced(err) {
					t.Errorf("Leases gives %+v, %v", got, err)
				}
			}
			expectProbes(t, cluster, http.StatusServiceUnavailable)
			cluster.WaitFor("a router and a replica to pass the probe that a kubelet relies on", func(s adminapi.Status) bool {
				return probe(t, s.Routers[0].Admin, "/readyz") == http.StatusOK && probe(t, s.Shards[0].Replicas[0].Admin, "/readyz") == http.StatusOK
			})

			succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
			expectProbes(t, cluster, http.StatusOK)
			if got := must(ours.TimeToLive(t.Context(), keyed, clientv3.WithAttachedKeys()))(t); got.TTL < 300 || len(got.Keys) != 1 {
				t.Errorf("after the cutover, TimeToLive gives %+v", got)
			}
		})
	}
}

func TestAnExportedClusterTakesNoWatchAndFailsItsProbes(t *testing.T) {
	t.Parallel()
	for name, layout := range podLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, layout)
			client := cluster.Client("")
			succeed(t, cluster, "export", "--to", cluster.StartEtcd(bump), "--cut-over")
			if _, err := client.Put(t.Context(), pod, "left behind"); !isFenced(err) {
				t.Fatalf("a put gives %v", err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			if heard := <-client.Watch(ctx, pod); heard.CompactRevision == 0 {
				t.Fatalf("a new watcher heard %+v", heard)
			}
			expectProbes(t, cluster, http.StatusServiceUnavailable)

			succeed(t, cluster, "reopen")
			expectProbes(t, cluster, http.StatusOK)
			watch := client.Watch(ctx, pod, clientv3.WithCreatedNotify())
			<-watch
			must(client.Put(t.Context(), pod, "back"))(t)
			if heard := <-watch; len(heard.Events) != 1 {
				t.Errorf("after reopen a watcher heard %+v", heard)
			}
		})
	}
}
