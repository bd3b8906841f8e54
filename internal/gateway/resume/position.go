package resume

import (
	"net/url"
	"strconv"
	"strings"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

// progress is what the events that a caller has been given show of its place in the history.
type progress struct {
	any   bool // it has had an event
	place watchstream.Place
	// A watch may begin with an ADDED for every object, in no order of versions. Any other type shows that those are over.
	// If the caller asked for sendInitialEvents, they are over only with the bookmark that says so.
	notOnlyAdded, initialEventsEnded bool
}

// note reports false for an event that the caller has had.
func (p *progress) note(event watchstream.Event) (isNew bool) {
	p.any = true
	p.notOnlyAdded = p.notOnlyAdded || event.Type != watch.Added
	p.initialEventsEnded = p.initialEventsEnded || event.EndsInitialEvents()
	return p.place.Take(event, versionOf(string(event.ResourceVersion)))
}

func versionOf(text string) uint64 {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0
	}
	return version
}

// A request is a caller's, parsed.
type request struct {
	path  string
	query url.Values
}

func parse(uri string) request {
	path, rawQuery, _ := strings.Cut(uri, "?")
	query, _ := url.ParseQuery(rawQuery) // the apiserver also skips the pairs that do not parse
	return request{path, query}
}

// timeout returns 0 if the caller has left it to the apiserver.
func (r request) timeout() time.Duration {
	seconds, _ := strconv.ParseInt(r.query.Get("timeoutSeconds"), 10, 32) // the apiserver has refused any text that is no number
	return time.Duration(seconds) * time.Second
}

// versionAfter returns the version up to which the caller has had every change, or 0 if that is not known.
func (r request) versionAfter(p progress) uint64 {
	var marksEnd bool
	asked := r.query["sendInitialEvents"]
	_ = runtime.Convert_Slice_string_To_bool(&asked, &marksEnd, nil) // which cannot fail
	switch {
	case marksEnd && !p.initialEventsEnded, r.beginsWithEveryObject() && !p.notOnlyAdded:
		return 0
	case p.place.Partway() && !p.place.Rewinds() && r.ofEvents(): // other objects have no leases, so an apiserver deletes each at a version of its own
		return 0
	case p.any:
		return p.place.ResumeAfter()
	default:
		return r.version()
	}
}

func (r request) version() uint64 { return versionOf(r.query.Get("resourceVersion")) }

// beginsWithEveryObject reports whether the watch has initial events whose end nothing marks.
func (r request) beginsWithEveryObject() bool {
	return r.version() == 0 && !r.query.Has("sendInitialEvents")
}

// rest returns the URI that asks for the changes after a version, until a deadline unless that is zero. It changes the request.
func (r request) rest(version uint64, deadline time.Time) string {
	r.query.Del("sendInitialEvents")
	r.query.Del("resourceVersionMatch")
	r.query.Set("resourceVersion", strconv.FormatUint(version, 10))
	if !deadline.IsZero() {
		seconds := max(1, (time.Until(deadline)+time.Second-1)/time.Second) // rounded up
		r.query.Set("timeoutSeconds", strconv.Itoa(int(seconds)))
	}
	return r.path + "?" + r.query.Encode()
}
