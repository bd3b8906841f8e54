package faults

import (
	"context"
	"errors"
	"net/http"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	switches "example.com/keyspace.git/internal/replica/faults"
)

func answersOK(address, path string) bool {
	reply, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + address + path)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

// Every replica answers, but none makes progress.
func TestHealthFollowsProgress(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		client := s.Client(s.shard)
		for _, stall := range []switches.Switch{switches.HangSync, switches.HangApply} {
			s.servesEverywhere()
			status := s.WaitReady()
			for _, id := range s.members {
				s.eventually(id+" is ready", func() bool { return answersOK(harness.Find(status, id).Admin, "/readyz") })
			}
			for _, id := range s.members {
				s.flip(id, stall)
			}
			s.waits("every replica has " + string(stall))
			if harness.Shard(s.Status(), s.shard).Healthy {
				s.t.Errorf("status calls a shard with %s healthy", stall)
			}
			for _, id := range s.members {
				if admin := harness.Find(status, id).Admin; answersOK(admin, "/readyz") {
					s.t.Errorf("%s is ready with %s", id, stall)
				} else if stall == switches.HangSync && !answersOK(admin, "/livez") {
					s.t.Errorf("%s asks for a restart, which would not help its disk", id)
				}
			}
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
			if _, err := client.Get(ctx, "health"); err == nil { // as etcdctl endpoint health does
				s.t.Errorf("the health key is served with %s", stall)
			}
			cancel()
			for _, id := range s.members {
				s.flip(id)
			}
		}
	})
}

func TestStatusDescribesWhatIsDown(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		cast := s.cast()
		s.signal(syscall.SIGSTOP, cast[0], s.routers[0])
		s.kill(cast[1])
		status := s.Status()
		if shard := harness.Shard(status, s.shard); shard.Healthy {
			s.t.Errorf("a shard with one replica is called healthy: %+v", shard)
		}
		if paused, dead := s.replica(cast[0]), s.replica(cast[1]); paused.Role != "down" || paused.PID == 0 || dead.Role != "down" || dead.PID != 0 {
			s.t.Errorf("the paused replica is %+v, and the dead one %+v", paused, dead)
		}
		for _, r := range status.Routers {
			if r.ID == s.routers[0] && r.Up {
				s.t.Errorf("the paused router is %+v", r)
			}
		}
		s.signal(syscall.SIGCONT, cast[0], s.routers[0])
		s.start(cast[1])
	})
}

func TestSwitchesDoNothingInANormalBuild(t *testing.T) {
	play(t, layout{plain: true}, func(s *stage) {
		s.seamlessly(func() {
			for _, id := range s.members {
				s.flip(id, switches.HangSync, switches.SlowSync, switches.FailSync, switches.DiskFull, switches.HangApply)
			}
			for range 3 {
				s.serves()
			}
		})
	})
}

// The override loses writes, so it must issue no revision twice, and make every watcher list afresh.
func TestOverrideMakesClientsRelist(t *testing.T) {
	t.Parallel()
	s := newStage(t, layout{})
	client := s.Client(s.shard)
	put := func(key string) (revision int64) {
		s.eventually("a put succeeds", func() bool {
			reply, err := client.Put(t.Context(), "/registry/leases/"+key, "")
			if err == nil {
				revision = reply.Header.Revision
			}
			return err == nil
		})
		return revision
	}
	kept := put("kept")
	s.eventually("every replica has it", func() bool { return s.replica(s.members[0]).Revision >= kept })
	s.kill(s.members[0])
	lost := put("lost")
	watch := client.Watch(t.Context(), "/registry/leases/after", clientv3.WithRev(lost), clientv3.WithCreatedNotify())
	<-watch
	s.load.Abandon()
	s.kill(s.members[1:]...)
	emptyDisk.prepare(s, s.members[1])()
	s.start(s.members[:2]...)
	s.saysItWaits(s.members[1], s.members[2])
	if out, err := s.Run("recover", "--dir", s.Dir, "--shard", s.shard, "--accept-data-loss"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if after := put("after"); after < lost+1<<20 {
		t.Errorf("revision %d follows the lost %d", after, lost)
	}
	select {
	case response := <-watch:
		if !errors.Is(response.Err(), rpctypes.ErrCompacted) {
			t.Errorf("the open watch goes on: %+v", response)
		}
	case <-time.After(harness.Patience):
		t.Error("the open watch goes quiet")
	}
	s.start(s.members[2])
	s.WaitReady()
	left, err := client.Get(t.Context(), "/registry/leases/k", clientv3.WithRange("/registry/leases/m"))
	if s.must(err); len(left.Kvs) != 1 || left.Kvs[0].ModRevision != kept {
		t.Errorf("want only the kept key, got %v", left.Kvs)
	}
}
