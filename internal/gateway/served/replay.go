package served

import (
	"net/url"
	"strconv"
)

// An apiserver looks through all of a resource's changes since a watch's version, even for a watch of one object, and even if that is cancelled at once.
// From about this many on, that costs it more than the request does. See journal/reconnecting-nodes.md.
const leastReplay = 256

// WithoutReplay returns the query of a resumed watch with a feed's present version in place of its own, if that spares an apiserver many changes.
// Only Feed.Resume may then answer the caller, since the apiserver would skip those.
func (s *Server) WithoutReplay(read Read, rawQuery string) (_ string, ok bool) {
	if read.Version == 0 || read.InitialEvents {
		return "", false
	}
	f := s.openFeed(read.selection)
	if f == nil {
		return "", false
	}
	version, ok := f.versionFarAfter(read)
	if !ok {
		return "", false
	}
	query, _ := url.ParseQuery(rawQuery) // ReadOf has parsed it
	query.Set("resourceVersion", strconv.FormatUint(version, 10))
	return query.Encode(), true
}

func (f *Feed) versionFarAfter(read Read) (version uint64, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.takesLocked(read.Version) || !f.log.CanJoin(read.object, read.Version) {
		return 0, false
	}
	return f.log.Version(), f.log.ChangesAfter(read.Version) >= leastReplay
}
