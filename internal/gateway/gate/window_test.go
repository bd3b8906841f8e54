package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// A crowd is senders that each keep one request in a window, or waiting for it.
type crowd struct{ open, served, refused atomic.Int64 }

// send has the senders from first on repeat a request that takes a while, and is answered or not.
func (c *crowd) send(ctx context.Context, w *Window, first, senders uint64, takes time.Duration, answered bool) {
	for i := range senders {
		go func() {
			for ctx.Err() == nil {
				waiting, cancel := context.WithTimeout(ctx, 5*time.Second)
				verdict := make(chan *Pass, 1)
				w.Enter(waiting, first+i, func() {}, func(p *Pass) { verdict <- p })
				pass := <-verdict
				if cancel(); pass == nil {
					c.refused.Add(1)
					continue
				}
				c.open.Add(1)
				time.Sleep(takes)
				c.open.Add(-1)
				c.served.Add(1)
				pass.End(answered)
			}
		}()
	}
}

// withWindow gives a test a window of up to 16 places, and a way to send through it until the returned function is called.
func withWindow(t *testing.T, test func(t *testing.T, send func(first, senders uint64, takes time.Duration, answered bool) (*crowd, func()))) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWindow(16)
		all, end := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer end()
		test(t, func(first, senders uint64, takes time.Duration, answered bool) (*crowd, func()) {
			ctx, stop := context.WithCancel(all)
			c := &crowd{}
			c.send(ctx, w, first, senders, takes, answered)
			return c, stop
		})
	})
}

func TestSendersThatHaveHungLeavePlacesForTheOthers(t *testing.T) {
	for name, answered := range map[string]bool{"and time out": false, "and are answered": true} {
		t.Run(name, func(t *testing.T) {
			withWindow(t, func(t *testing.T, send func(uint64, uint64, time.Duration, bool) (*crowd, func())) {
				_, stop := send(1, 20, 100*time.Millisecond, true)
				time.Sleep(time.Second)
				stop()
				time.Sleep(time.Second)
				pool, _ := send(1, 20, 10*time.Second, answered)
				time.Sleep(2 * time.Minute)
				others, _ := send(100, 20, 100*time.Millisecond, true)
				before := pool.served.Load()
				time.Sleep(time.Minute)
				if others.refused.Load() > 0 || pool.served.Load() == before {
					t.Errorf("%d of the others' requests were refused, and %d of the pool's ended", others.refused.Load(), pool.served.Load()-before)
				}
			})
		})
	}
}

func TestPromptSendersDoNotShutOutNewOnes(t *testing.T) {
	withWindow(t, func(t *testing.T, send func(uint64, uint64, time.Duration, bool) (*crowd, func())) {
		send(1, 100, 100*time.Millisecond, true)
		time.Sleep(10 * time.Second)
		slow, _ := send(1000, 1, hungAfter, true)
		time.Sleep(time.Minute)
		if slow.refused.Load() > 0 {
			t.Errorf("%d of its requests were refused", slow.refused.Load())
		}
	})
}

func TestAnOutageNarrowsAWindowWhoeverSends(t *testing.T) {
	withWindow(t, func(t *testing.T, send func(uint64, uint64, time.Duration, bool) (*crowd, func())) {
		_, stop := send(1, 100, 100*time.Millisecond, true)
		time.Sleep(time.Second)
		stop()
		time.Sleep(time.Second)
		hung, _ := send(1, 200, 10*time.Second, false)
		for range 300 {
			if time.Sleep(time.Second); hung.open.Load() > leastWindow {
				t.Fatalf("%d requests hang", hung.open.Load())
			}
		}
	})
}

func TestOneSendersManyRequestsLeavePlacesForTheOthers(t *testing.T) {
	withWindow(t, func(t *testing.T, send func(uint64, uint64, time.Duration, bool) (*crowd, func())) {
		_, stop := send(1, 1, 100*time.Millisecond, true)
		time.Sleep(time.Second)
		stop()
		time.Sleep(time.Second)
		for range 20 {
			send(1, 1, 10*time.Second, false)
		}
		time.Sleep(time.Second)
		others, _ := send(100, 3, 100*time.Millisecond, true)
		if time.Sleep(time.Minute); others.refused.Load() > 0 {
			t.Errorf("%d of the others' requests were refused", others.refused.Load())
		}
	})
}

func TestSendersThatFailAfterASecondLeavePlacesForTheOthers(t *testing.T) {
	withWindow(t, func(t *testing.T, send func(uint64, uint64, time.Duration, bool) (*crowd, func())) {
		_, stop := send(1, 100, 100*time.Millisecond, true)
		time.Sleep(5 * time.Second)
		stop()
		time.Sleep(time.Second)
		send(1, 80, time.Second, false)
		time.Sleep(2 * time.Minute)
		others, _ := send(81, 3, 100*time.Millisecond, true)
		if time.Sleep(time.Minute); others.refused.Load() > 0 || others.served.Load() < 1000 {
			t.Errorf("%d of the others' requests were refused, and %d served", others.refused.Load(), others.served.Load())
		}
	})
}

func TestOneSlowAnswerDoesNotPutASenderAmongTheHung(t *testing.T) {
	withWindow(t, func(t *testing.T, send func(uint64, uint64, time.Duration, bool) (*crowd, func())) {
		send(1, 80, 10*time.Second, false)
		time.Sleep(10 * time.Minute)
		for _, takes := range []time.Duration{100 * time.Millisecond, 3 * time.Second} {
			_, stop := send(100, 1, takes, true)
			time.Sleep(time.Second)
			stop()
			time.Sleep(5 * time.Second)
		}
		well, _ := send(100, 1, 100*time.Millisecond, true)
		if time.Sleep(time.Minute); well.refused.Load() > 0 {
			t.Errorf("%d of its requests were refused", well.refused.Load())
		}
	})
}

// A thousand nodes post every five minutes, and a webhook begins to hang for every second one. Those then try every 10 s.
func TestAWebhookThatBeginsToHangCostsOtherSendersNothingWhileTheStoreAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWindow(16)
		ctx, end := context.WithTimeout(t.Context(), 5*time.Minute)
		defer end()
		var all sync.WaitGroup
		var open, served atomic.Int64
		post := func(sender uint64, takes time.Duration) (answered bool) {
			waiting, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			underWay, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			verdict := make(chan *Pass, 1)
			w.Enter(waiting, sender, giveUp, func(p *Pass) { verdict <- p })
			pass := <-verdict
			if pass == nil {
				return false
			}
			if open.Add(1) > 16 {
				t.Error("the apiservers hold too many")
			}
			answered = pause.For(underWay, takes) && takes < hungAfter
			open.Add(-1)
			pass.End(answered)
			return answered
		}
		for sender := range uint64(1000) {
			all.Go(func() {
				time.Sleep(time.Duration(sender) * 299 * time.Millisecond)
				if sender%2 == 0 && post(sender+1, 20*time.Millisecond) {
					served.Add(1)
				}
				for sender%2 == 1 && !post(sender+1, 10*time.Second) && pause.For(ctx, 10*time.Second) {
				}
			})
		}
		for pause.For(ctx, 100*time.Millisecond) {
			if w.Stalled() {
				w.StoreAnswers()
			}
		}
		all.Wait()
		if served.Load() != 500 {
			t.Errorf("%d of the 500 other nodes' statuses were served", served.Load())
		}
	})
}
