package faults

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	switches "example.com/keyspace.git/internal/replica/faults"
)

// threeDisks are machines with an address each, since replicas at one address share their room.
const threeDisks = "[{name: a, address: 127.0.0.1}, {name: b, address: 127.0.0.2}, {name: c, address: 127.0.0.3}]"

// replicasOn returns the shard's replicas on one machine.
func (s *stage) replicasOn(machine string) (ids []string) {
	for _, r := range harness.Shard(s.Status(), s.shard).AllReplicas() {
		if r.Machine == machine {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// outgrowDiskOf kills replicas, and writes more log than the small disk that they then get has room for. The keys take a tenth of that.
// It returns the revision that they must reach.
func (s *stage) outgrowDiskOf(late []string) (revision int64) {
	const keys, writes, valueBytes = 32, 320, 512 << 10
	s.stopFlood() // whose keys would soon outgrow the disk
	client := s.Client(s.shard)
	s.kill(late...)
	for i := range writes {
		s.putRandom(client, fmt.Sprint("ballast/", i%keys), valueBytes)
	}
	for _, id := range late {
		s.flip(id, switches.SmallDisk)
	}
	s.eventually("a get succeeds", func() bool {
		got, err := client.Get(s.t.Context(), "/registry/"+s.shard+"/ballast/0")
		if err == nil {
			revision = got.Header.Revision
		}
		return err == nil
	})
	return revision
}

// catchUpInService requires that replicas reach a revision with their logs open throughout, and that the shard then takes a write.
func (s *stage) catchUpInService(late []string, revision int64) {
	s.WaitFor("the replicas to catch up", func(status adminapi.Status) bool {
		return !slices.ContainsFunc(harness.Shard(status, s.shard).AllReplicas(), func(r adminapi.ReplicaStatus) bool {
			return slices.Contains(late, r.ID) && (!r.Voting() || r.Revision < revision)
		})
	})
	s.t.Logf("%v: caught up", s.now())
	client := s.Client(s.shard)
	s.eventually("a quiet writer is served", func() bool { // busy ones are refused for a small disk that the quorum needs
		return s.putWithin(5*time.Second, client, "/registry/"+s.shard+"/quiet/key", "value") == nil
	})
	for _, id := range late {
		if log := s.Log(id); strings.Contains(log, "out of service") {
			s.t.Errorf("%s dropped out:\n%s", id, log)
		}
		s.flip(id)
	}
}

// The only compaction comes once it has run short, and so lies at the end of the log that it has missed.
func TestAFollowerReturnsToATightDisk(t *testing.T) {
	play(t, layout{shard: "events", machines: threeDisks, keepsHistory: true, long: true}, func(s *stage) {
		late := s.replicasOn("c")
		revision := s.outgrowDiskOf(late)
		s.start(late...)
		s.eventually("it runs short", func() bool { return regexp.MustCompile("no room|no space").MatchString(s.Log(late[0])) })
		s.eventually("history is compacted", func() bool {
			_, err := s.Client(s.shard).Compact(t.Context(), revision)
			return err == nil || errors.Is(err, rpctypes.ErrCompacted)
		})
		s.catchUpInService(late, revision)
	})
}

// Another machine dies as it returns, and nothing but its shortage compacts the history.
func TestTheQuorumNeedsStripesOnOneTightDisk(t *testing.T) {
	play(t, layout{shard: "events", stripes: 2, machines: threeDisks, keepsHistory: true, long: true}, func(s *stage) {
		late, dead := s.replicasOn("c"), s.replicasOn("b")
		revision := s.outgrowDiskOf(late)
		s.kill(dead...)
		s.start(late...)
		s.catchUpInService(late, revision)
		s.start(dead...)
	})
}
