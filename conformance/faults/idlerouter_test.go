package faults

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The cut begins while the router has nothing to send, and lasts longer than requests wait for a leader.
func TestAnIdleRouterCutFromTheLeaderIsServed(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	s := newStage(t, layout{proxied: true, rate: 20})
	s.stopFlood()
	s.load.Abandon()
	const key = "/registry/leases/idle"
	client := s.Dial(nil, s.Endpoints(s.shard)[0])
	watch := client.Watch(clientv3.WithRequireLeader(t.Context()), key)
	time.Sleep(12 * time.Second)
	s.separate([]string{s.leader()}, s.routers[:1])
	select {
	case ended := <-watch:
		t.Errorf("the watch ended: %v", ended.Err())
	case <-time.After(9 * time.Second):
	}
	for _, op := range []clientv3.Op{clientv3.OpGet(key), clientv3.OpPut(key, "")} {
		if _, err := client.Do(t.Context(), op); err != nil {
			t.Error(err)
		}
	}
	s.heal()
}
