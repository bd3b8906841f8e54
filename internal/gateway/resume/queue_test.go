package resume_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"k8s.io/apimachinery/pkg/runtime"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/resume"
)

type heedless struct{}

func (heedless) Began(int, []h2.Field, bool) {}
func (heedless) Received([]byte, bool)       {}
func (heedless) Failed(error)                {}

func TestWatchesResumeAFewAtATimeAndNodesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seats = 2
		queue := &resume.Queue{Seats: func() int { return seats }}
		var sources []*source
		for i := range 7 {
			s := &source{cluster: &cluster{random: rand.New(rand.NewPCG(1, 1)), mediaType: runtime.ContentTypeJSON}}
			w := &resume.Watch{Options: resume.Options{URI: "/?resourceVersion=1", Source: s, Queue: queue, Urgent: i == 6, Caller: heedless{}, Hold: func(int) bool { return true }}}
			defer w.Cancel()
			s.receiver, sources = w, append(sources, s)
			s.Ask(w.URI, false)
			s.step()
			s.fail(io.ErrUnexpectedEOF)
			s.settle()
		}
		want := func(resumed ...int) {
			t.Helper()
			for i, s := range sources {
				s.settle()
				if s.asked > 1 != slices.Contains(resumed, i) {
					t.Errorf("watch %d was asked for %d times, and only %v should have resumed", i, s.asked, resumed)
				}
			}
		}
		want(0, 1)
		sources[0].step()
		want(0, 1, 6)
		time.Sleep(300 * time.Millisecond) // in which the two that hang give up their seats
		want(0, 1, 6, 2, 3)
	})
}
