package faults

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
)

// kube-apiserver 1.38 gets its resource's prefix before every GET. As a key, that belongs to one stripe.
func TestAGetOfAResourcesPrefixNeedsItsStripeOnlyIfThatKeyIsStored(t *testing.T) {
	play(t, layout{stripes: 2, rate: 100}, func(s *stage) {
		prefix, endpoints := "/registry/"+s.shard, s.Endpoints(s.shard)
		owner := topology.StripeOf([]byte(prefix), s.stripes)
		writer, reader := s.Dial(nil, endpoints[0]), s.Dial(nil, endpoints[1])
		get := func(within time.Duration) (*clientv3.GetResponse, error) {
			ctx, cancel := context.WithTimeout(s.t.Context(), within)
			defer cancel()
			return reader.Get(ctx, prefix)
		}
		expect := func(count int64, when string) {
			s.t.Helper()
			found, err := get(harness.Patience)
			if s.must(err); found.Count != count {
				s.t.Fatalf("%s, the get found %d keys", when, found.Count)
			}
		}
		// A stripe says within two reports that it has no such key, and it reports at least four times a second.
		awaitReports := func() {
			for range 3 {
				s.must(s.putWithin(harness.Patience, writer, s.keyIn(owner, "other"), ""))
				time.Sleep(250 * time.Millisecond)
			}
		}

		awaitReports()
		expect(0, "at first")
		s.must(s.putWithin(harness.Patience, writer, prefix, "stored"))
		expect(1, "just after the put")
		leader := s.groups()[owner][0]
		s.kill(leader)
		s.start(leader)
		awaitReports()
		expect(1, "under a new leader")
		_, err := writer.Delete(s.t.Context(), prefix)
		s.must(err)
		expect(0, "just after the delete")

		replicas := s.groups()[owner]
		awaitReports()
		s.kill(replicas...)
		for range 3 {
			written, err := writer.Put(s.t.Context(), s.keyIn(1-owner, "sound"), "")
			s.must(err)
			found, err := get(harness.Patience)
			if s.must(err); found.Count != 0 || found.Header.Revision < written.Header.Revision {
				s.t.Errorf("after a put at revision %d, the get gave %v", written.Header.Revision, found)
			}
		}
		s.start(replicas...)
	})
}
