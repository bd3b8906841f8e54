package resume_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/resume"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

// stepTime divides none of the Watch's times, so its timers never race with a step.
const stepTime = 97 * time.Millisecond

// A caller checks all that it is given against the cluster's history.
type caller struct {
	t *testing.T
	*source
	watch   *resume.Watch
	timeout time.Duration

	began, ended  time.Time
	frames        int
	version       int             // up to which it has every change, or 0
	ofNext        map[string]bool // the objects whose events of the next version it has
	initial       int             // objects that it has yet to get
	placeUnknown  bool
	marksEnd      bool
	unread, held  int
	expired, left bool
	lastSteady    time.Time // when an answer last had lasted, and so any outage began no sooner
	cause         string    // of the end
}

var forms = []string{
	"resourceVersion=10", "resourceVersion=10&sendInitialEvents=false&resourceVersionMatch=NotOlderThan", "resourceVersion=0", "",
	"sendInitialEvents=true&resourceVersionMatch=NotOlderThan&resourceVersion=4", "sendInitialEvents=false&resourceVersionMatch=NotOlderThan",
}

func newCaller(t *testing.T, c *cluster) *caller {
	form := forms[c.random.IntN(len(forms))]
	r := &caller{t: t, source: &source{cluster: c}, marksEnd: strings.Contains(form, "Events=true"), placeUnknown: !strings.Contains(form, "Version=10")}
	if !r.placeUnknown {
		r.version = firstVersion
	} else if !strings.Contains(form, "Events=false") {
		r.initial = initialObjects
	}
	r.ofNext = map[string]bool{}
	uri := "/api/v1/" + c.resource + "?watch=true&" + form
	if c.random.IntN(4) > 0 {
		r.timeout = time.Duration(1+c.random.IntN(300)) * time.Second
		uri += fmt.Sprint("&timeoutSeconds=", r.timeout.Seconds())
	}
	hold := func(bytes int) bool {
		r.held = bytes
		return true
	}
	r.watch = &resume.Watch{Options: resume.Options{URI: uri, Source: r.source, Queue: &resume.Queue{Seats: func() int { return 1 }}, Caller: r, Hold: hold}}
	r.receiver = r.watch
	r.Ask(uri, false)
	return r
}

func (r *caller) Began(status int, _ []h2.Field, _ bool) {
	if !r.began.IsZero() || status != http.StatusOK {
		r.t.Errorf("a second head came, or the status %d", status)
	}
	r.began, r.lastSteady = time.Now(), time.Now()
	if r.version == 0 {
		r.version = r.call.sentUpTo
	}
}

func (r *caller) Received(data []byte, last bool) {
	if last { // which may come on a goroutine of the Watch's
		r.later(func() { r.Received(data, false) })
		r.Failed(nil)
		return
	}
	if !r.ended.IsZero() {
		r.t.Error("bytes came after the end")
	}
	if r.unread += len(data); len(data) > 0 {
		r.check(data)
	}
}

func (r *caller) check(data []byte) {
	encoding, _ := watchstream.EncodingOf(r.mediaType)
	frame, rest, _ := (&watchstream.Splitter{Encoding: encoding}).Next(data)
	event, err := encoding.Read(frame)
	version, _ := strconv.Atoi(string(event.ResourceVersion))
	r.frames++
	switch {
	case err != nil || len(rest) > 0 || r.expired:
		r.t.Errorf("%.80q is not one whole frame, or follows an error", data)
	case event.Type == watch.Error:
		r.expired = true
	case string(event.Name) == "initial":
		r.initial--
		if r.initial < 0 {
			r.t.Error("an initial event came again")
		}
	case r.initial > 0, event.Type == watch.Bookmark && (version != r.version || len(r.ofNext) > 0), event.Type != watch.Bookmark && version != r.version+1:
		r.t.Errorf("%s of version %d came after version %d, with %d initial events to go", event.Type, version, r.version, r.initial)
	case r.ofNext[string(event.Name)]:
		r.t.Errorf("an event of version %d came again", version)
	default:
		r.ofNext[string(event.Name)] = true
		if event.Type == watch.Bookmark || len(r.ofNext) == r.eventsAt(version) {
			r.version = version
			clear(r.ofNext)
		}
		beganWithObjects := r.frames > initialObjects && !r.marksEnd && !strings.Contains(r.watch.URI, "Events=false")
		r.placeUnknown = r.placeUnknown && beganWithObjects && event.Type == watch.Added
	}
}

func (r *caller) Failed(error) {
	now := time.Now()
	r.later(func() { r.justifyEnd(now) })
}

func (r *caller) justifyEnd(at time.Time) {
	if !r.ended.IsZero() {
		r.t.Error("the watch ended twice")
	}
	r.ended = at
	lasted := r.ended.Sub(r.began)
	switch {
	case !r.expired && (len(r.ofNext) > 0 || r.initial > 0 && r.frames > 0 && !r.marksEnd):
		r.t.Error("it ended with no error, where a client that resumes from its last event would miss others")
	case r.left:
		r.cause = "left"
	case r.began.IsZero():
		r.cause = "unanswered"
	case r.frames == 0 && lasted < time.Second:
		r.t.Errorf("it ended after %v with no event, so an informer would list", lasted)
	case r.expired:
		r.cause = "expired"
	case r.timeout > 0 && lasted >= r.timeout-100*time.Millisecond:
		r.cause = "timeout"
	case r.placeUnknown:
		r.cause = "cut before its place was known"
	case r.revoked:
		r.cause = "revoked"
	case r.ended.Sub(r.lastSteady) >= resume.LongestOutage:
		r.cause = "outage"
	default:
		r.t.Errorf("it ended after %v with no cause", lasted)
	}
}

// disturb makes one fault, or ends one.
func (r *caller) disturb() {
	i := r.random.IntN(len(r.servers))
	s := &r.servers[i]
	switch r.random.IntN(12) {
	case 0, 1:
		s.dead = true
	case 2:
		s.frozen = true
	case 3:
		s.busy = true
	case 4:
		s.overloads = true
	case 5:
		if r.call != nil && r.timeout > 0 && !r.began.IsZero() { // as at a shutdown
			r.call.ends = true
		}
	case 6:
		r.revoked = r.revoked || r.random.IntN(8) == 0
	case 7:
		if r.random.IntN(8) == 0 {
			r.left = true
			r.watch.Cancel()
		}
	default:
		if s.dead {
			if r.at == i && r.call != nil {
				r.step()
			}
			*s = server{oldest: r.newest, cached: r.newest, starting: true}
		} else {
			*s = server{oldest: s.oldest, cached: s.cached}
		}
	}
}

func (r *caller) tick(changes, reads bool) {
	if changes && r.random.IntN(10) == 0 {
		r.newest++
	}
	for i := range r.servers {
		if r.random.IntN(10) == 0 {
			r.servers[i].cached = r.newest
		}
	}
	if r.call != nil && !r.call.began.IsZero() && !r.call.interrupted && time.Since(r.call.began) > 5*time.Second {
		r.lastSteady = time.Now()
	}
	if r.call != nil && r.timeout > 0 {
		seconds, _ := strconv.Atoi(r.call.query.Get("timeoutSeconds"))
		late := r.call.sent.Add(time.Duration(seconds) * time.Second).Sub(r.began.Add(r.timeout))
		if late.Abs() > time.Second+stepTime {
			r.t.Errorf("a request asks to end %v after the caller's timeout", late)
		}
	}
	for range 3 {
		r.step()
	}
	if reads && r.unread > 0 {
		taken := 1 + r.random.IntN(r.unread)
		r.unread -= taken
		r.watch.Taken(taken)
	}
	const largestFrame = largestPadding + 200
	if r.unread > r.asked*(windowBytes+largestFrame) {
		r.t.Errorf("%d bytes are unread after %d requests", r.unread, r.asked)
	}
	time.Sleep(stepTime)
	r.settle()
}

// play returns why the watch ended.
func play(t *testing.T, seed uint64) (cause string, requests int) {
	c := &cluster{random: rand.New(rand.NewPCG(seed, 0)), newest: firstVersion, mediaType: []string{runtime.ContentTypeJSON, runtime.ContentTypeProtobuf}[seed%2]}
	c.resource = []string{"configmaps", "events"}[seed/2%2]
	for i := range c.servers {
		c.servers[i] = server{oldest: 1, cached: firstVersion}
	}
	r := newCaller(t, c)
	r.step()
	c.servers[r.at].dead = c.random.IntN(6) == 0 // before the first event
	faultEvery, reads := 2+c.random.IntN(60), true
	for step := 0; step < 1500 && r.ended.IsZero() && !t.Failed(); step++ {
		if c.random.IntN(faultEvery) == 0 && step < 700 {
			r.disturb()
		}
		reads = reads != (c.random.IntN(50) == 0)
		r.tick(true, reads)
		if r.timeout > 0 && r.asked > 1 && r.ended.IsZero() && time.Since(r.began) > r.timeout+3*time.Second {
			t.Errorf("it has outlasted its timeout of %v", r.timeout)
		}
	}
	for i := range c.servers {
		if c.servers[i].dead && r.at == i {
			r.step()
		}
		c.servers[i] = server{oldest: c.servers[i].oldest, cached: c.newest}
	}
	for step := 0; step < 600 && r.ended.IsZero(); step++ {
		r.tick(false, true)
	}
	if r.ended.IsZero() {
		if r.version != c.newest {
			t.Errorf("with all well, it has version %d of %d", r.version, c.newest)
		}
		r.left = true
		r.watch.Cancel()
	}
	for range 30 {
		r.tick(false, true)
	}
	if r.ended.IsZero() || r.call != nil || r.held != 0 || r.watch.Queue.Stats().Waiting != 0 {
		t.Errorf("it has not ended, or has left a request or %d bytes behind", r.held)
	}
	return r.cause, r.asked
}

func TestACallerSeesOneWatchWhateverTheAPIServersDo(t *testing.T) {
	const seeds = 200
	causes, resumptions := map[string]int{}, 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cause, requests := play(t, seed)
				causes[cause]++
				resumptions += requests - 1
			})
		})
	}
	t.Log(causes, "after", resumptions, "resumptions")
	for _, cause := range []string{"left", "expired", "timeout", "cut before its place was known", "revoked", "outage"} {
		if causes[cause] == 0 {
			t.Errorf("the model never came to the end %q", cause)
		}
	}
}
