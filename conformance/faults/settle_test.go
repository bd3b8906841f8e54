package faults

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// cuttable returns an address that leads to target, and a function that holds its bytes back or lets them go.
func (s *stage) cuttable(target string) (address string, cut func(bool)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	s.t.Cleanup(func() { _ = listener.Close() })
	var p proxy
	p.weather.Store(&weather{})
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if router, err := net.Dial("tcp", target); err == nil {
				go p.carry(direction{}, client, router)
				go p.carry(direction{}, router, client)
			}
		}
	}()
	return listener.Addr().String(), func(on bool) {
		var w weather
		if on {
			w.Cuts = []direction{{}}
		}
		p.weather.Store(&w)
	}
}

// settles has writes fail behind a fault, reads their keys elsewhere, ends the fault, and expects no key to appear.
func (s *stage) settles(name, endpoint string, fault func(on bool), limit func() (context.Context, context.CancelFunc)) {
	const writes = 300
	prefix := fmt.Sprintf("/registry/%s/settle-%s-%d/", s.shard, name, s.load.Now())
	client, elsewhere := s.Dial(nil, endpoint), s.Dial(nil, s.Endpoints(s.shard)[1])
	serves := func() {
		s.eventually("the router takes a write", func() bool {
			_, err := client.Put(s.t.Context(), "/registry/"+s.shard+"/settle/probe", "")
			return err == nil
		})
	}
	count := func() int64 {
		got, err := elsewhere.Get(s.t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		s.must(err)
		return got.Count
	}
	serves()
	fault(true)
	var writing sync.WaitGroup
	for i := range writes {
		writing.Go(func() {
			ctx, cancel := limit()
			defer cancel()
			_, _ = client.Put(ctx, fmt.Sprint(prefix, i), string(make([]byte, 2000)))
		})
	}
	writing.Wait()
	settled := count()
	fault(false)
	serves()
	if later := count(); later != settled {
		s.t.Errorf("%s: a read found %d of the failed writes, and a later one %d", name, settled, later)
	}
}

func TestAReadSettlesWritesThatWaitedInASocket(t *testing.T) {
	play(t, layout{rate: 50}, func(s *stage) {
		timesOut := func() (context.Context, context.CancelFunc) { return context.WithTimeout(s.t.Context(), time.Second) }
		givesUp := func() (context.Context, context.CancelFunc) {
			ctx, cancel := context.WithCancel(s.t.Context())
			time.AfterFunc(time.Second, cancel)
			return ctx, cancel
		}
		router := s.Endpoints(s.shard)[0]
		address, cut := s.cuttable(router)
		s.settles("cut", address, cut, timesOut)
		s.settles("canceled", address, cut, givesUp)
		s.settles("paused", router, func(on bool) {
			if on {
				s.Pause(s.routers[0])
			} else {
				s.signal(syscall.SIGCONT, s.routers[0])
			}
		}, timesOut)
	})
}
