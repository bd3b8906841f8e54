package replica_test

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The test speaks for the stripes, which have logged nothing. So the snapshot is all range deletes, and has no key.
func TestAnIdleOrderingGroupSavesNoSnapshots(t *testing.T) {
	const stripes = 4
	cluster, err := topology.Parse([]byte("id: test\nshards: [{name: default, stripes: 4}]"))
	if err != nil {
		t.Fatal(err)
	}
	s := startShardIn(t, 8<<20, cluster)
	do := func(op shardapi.Op, body []byte) shardapi.Code {
		return s.client.Do(t.Context(), op, body, admission.Ticket{Level: admission.System, Cost: admission.Cost(len(body))}).Code
	}
	key, random := make([]byte, shardapi.PageBytes/2), rand.NewChaCha8([32]byte{})
	for range 6 {
		_, _ = random.Read(key)
		deletion, _ := proto.Marshal(&etcdserverpb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}})
		s.await("a range delete", func() bool {
			var reports sync.WaitGroup
			for stripe := range stripes {
				reports.Go(func() { do(shardapi.OpReport, shardapi.Report{Stripe: stripe}.Append(nil)) })
			}
			reports.Wait()
			code := do(shardapi.OpDeleteAcross, deletion)
			return code == shardapi.OK || code == shardapi.Unknown
		})
	}
	saved := func() string {
		names, _ := filepath.Glob(filepath.Join(s.dataDir(s.replicas()[0]), "*.snap"))
		return strings.Join(names, " ")
	}
	founding := saved()
	s.await("a snapshot", func() bool {
		s.put("refused", key) // only to lengthen the log
		time.Sleep(50 * time.Millisecond)
		return saved() != founding
	})
	last, since := saved(), time.Now()
	s.await("an end of the snapshots", func() bool {
		if name := saved(); name != last {
			last, since = name, time.Now()
		}
		return time.Since(since) > 4*time.Second
	})
}
