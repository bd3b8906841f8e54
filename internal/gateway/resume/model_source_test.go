package resume_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing/synctest"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

const (
	windowBytes     = 2 << 10
	largestPadding  = 3 * windowBytes
	initialObjects  = 3
	firstVersion    = 10 // of the store, when the model begins. Each later version has eventsAt
	patienceForPing = 10 * time.Second
)

// A cluster is a history, and apiservers that serve it.
type cluster struct {
	random    *rand.Rand
	mediaType string
	resource  string
	newest    int
	servers   [3]server
	revoked   bool
}

type server struct {
	oldest, cached      int // the versions from which, and up to which, it can serve
	dead, frozen, busy  bool
	starting, overloads bool // the first refuses everybody, and the second has more than its share of watches
}

func (s server) ready() bool { return !s.dead && !s.frozen && !s.starting }

func (c *cluster) frame(kind watch.EventType, object runtime.Object) []byte {
	info, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), c.mediaType)
	encoded, _ := runtime.Encode(scheme.Codecs.EncoderForVersion(info.Serializer, core.SchemeGroupVersion), object)
	encoding, _ := watchstream.EncodingOf(c.mediaType)
	if encoding == watchstream.JSON {
		encoded = encoded[:len(encoded)-1] // its line break
	}
	return encoding.AppendFrame(nil, kind, encoded)
}

func object(name string, version int) *core.ConfigMap {
	padding := strings.Repeat("a", []int{0, 10, 300, largestPadding}[version*7%11%4])
	return &core.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: name, ResourceVersion: strconv.Itoa(version)}, Data: map[string]string{"a": padding}}
}

// eventsAt returns how many events have a version. Deletions can share one.
func (c *cluster) eventsAt(version int) int {
	if version%3 != 0 || version <= firstVersion || c.resource != "events" {
		return 1
	}
	return 1 + version%5
}

// A source is the resume.Source of one caller. It only notes what it is asked, and step answers.
type source struct {
	*cluster
	receiver h2.Receiver

	mu  sync.Mutex
	due []func() // what the Watch's own goroutines have asked for

	at      int   // the server that was last asked
	call    *call // or nil
	stopped bool
	asked   int
}

type call struct {
	query       url.Values
	began       time.Time // or zero
	sent, heard time.Time
	interrupted bool
	credit      int
	sentUpTo    int
	unsent      []byte
	ends        bool // after unsent
}

// later leaves a change to the model's goroutine.
func (s *source) later(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due = append(s.due, change)
}

// settle lets the Watch's goroutines finish, and makes their changes.
func (s *source) settle() {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, change := range s.due {
		change()
	}
	s.due = nil
}

func (s *source) Ask(uri string, longestHistory bool) { s.later(func() { s.ask(uri, longestHistory) }) }

func (s *source) ask(uri string, longestHistory bool) {
	if s.call != nil {
		panic("two requests are under way")
	}
	s.asked++
	last := s.at
	s.at = (last + 1) % len(s.servers)
	for i, o := range s.servers {
		chosen := s.servers[s.at]
		if i != last && o.ready() && (!chosen.ready() || longestHistory && o.oldest < chosen.oldest) {
			s.at = i
		}
	}
	parsed, _ := url.Parse(uri)
	s.call = &call{query: parsed.Query(), credit: windowBytes, sent: time.Now(), heard: time.Now(), interrupted: s.stopped}
}

func (s *source) withCall(change func(*call)) {
	if s.call != nil {
		change(s.call)
	}
}

func (s *source) Interrupt()      { s.withCall(func(c *call) { c.interrupted = true }) }
func (s *source) Widen(bytes int) { s.withCall(func(c *call) { c.credit += bytes }) }
func (s *source) Ready() bool     { return s.servers[s.at].ready() }
func (s *source) Shedding() bool  { return s.servers[s.at].overloads }
func (s *source) Shed() bool      { return s.random.IntN(3) == 0 }

func (s *source) Stop() {
	s.later(func() {
		s.stopped = true
		s.Interrupt()
	})
}

func (s *source) OtherReady() bool {
	return slices.ContainsFunc(s.servers[:s.at], server.ready) || slices.ContainsFunc(s.servers[s.at+1:], server.ready)
}

func (s *source) OtherReturning() bool { return !s.Ready() }

// step lets the answer go on a little. As on a real connection, some of it can still come after an interruption.
func (s *source) step() {
	s.settle()
	defer s.settle()
	c, at := s.call, s.servers[s.at]
	switch {
	case c == nil:
	case c.interrupted && s.random.IntN(2) == 0:
		s.fail(context.Canceled)
	case at.dead, at.frozen && time.Since(c.heard) > patienceForPing:
		s.fail(io.ErrUnexpectedEOF)
	case at.frozen:
	case c.began.IsZero():
		s.begin(c, at)
	default:
		s.send(c, at)
	}
}

func (s *source) fail(err error) {
	s.call = nil
	s.receiver.Failed(err)
}

func (s *source) begin(c *call, at server) {
	status := http.StatusOK
	c.began = time.Now()
	c.sentUpTo, _ = strconv.Atoi(c.query.Get("resourceVersion"))
	marksEnd := c.query.Get("sendInitialEvents") == "true"
	switch {
	case c.query.Has("resourceVersionMatch") != c.query.Has("sendInitialEvents"):
		panic(fmt.Sprint("an apiserver would refuse ", c.query))
	case at.busy:
		status, c.ends, c.unsent = http.StatusTooManyRequests, true, []byte("busy\n")
	case at.starting || s.revoked:
		status, c.ends, c.unsent = http.StatusForbidden, true, []byte("forbidden\n")
	case marksEnd || c.sentUpTo == 0 && !c.query.Has("sendInitialEvents"):
		c.sentUpTo = at.cached
		for i := range initialObjects {
			c.unsent = append(c.unsent, s.frame(watch.Added, object("initial", []int{5, 9, 2}[i]))...)
		}
		if marksEnd {
			end := object("", at.cached)
			end.Annotations = map[string]string{metav1.InitialEventsAnnotationKey: "true"}
			c.unsent = append(c.unsent, s.frame(watch.Bookmark, end)...)
		}
	case c.sentUpTo == 0:
		c.sentUpTo = at.cached
	case c.sentUpTo < at.oldest:
		c.ends, c.unsent = true, s.frame(watch.Error, &apierrors.NewResourceExpired("too old resource version").ErrStatus)
	}
	s.receiver.Began(status, []h2.Field{{Name: "content-type", Value: s.mediaType}}, false)
}

func (s *source) send(c *call, at server) {
	c.heard = time.Now()
	for ; c.sentUpTo < at.cached && !c.ends; c.sentUpTo++ {
		kind := []watch.EventType{watch.Added, watch.Modified, watch.Deleted}[c.sentUpTo%3]
		events := s.eventsAt(c.sentUpTo + 1)
		for i := range events { // in an order of this apiserver's own
			c.unsent = append(c.unsent, s.frame(kind, object(fmt.Sprint("changed-", (i+s.at)%events), c.sentUpTo+1))...)
		}
	}
	if !c.ends && s.random.IntN(40) == 0 {
		c.unsent = append(c.unsent, s.frame(watch.Bookmark, object("", at.cached))...)
	}
	seconds, _ := strconv.Atoi(c.query.Get("timeoutSeconds"))
	if seconds > 0 && time.Since(c.began) >= time.Duration(seconds)*time.Second {
		c.ends = true
	}
	piece := slices.Clone(c.unsent[:min(len(c.unsent), c.credit, 1+s.random.IntN(windowBytes))])
	c.unsent, c.credit = c.unsent[len(piece):], c.credit-len(piece)
	last := c.ends && len(c.unsent) == 0
	if last {
		s.call = nil
	}
	if last || len(piece) > 0 {
		s.receiver.Received(piece, last)
		clear(piece) // which was lent
	}
}
