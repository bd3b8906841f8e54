package watchstream

import (
	"hash/maphash"
	"slices"

	"k8s.io/apimachinery/pkg/watch"
)

var seed = maphash.MakeSeed()

// A Place is how far the reader of a watch has come, over any number of answers. It is not safe for concurrent use.
//
// An apiserver writes one object at a time. But the store deletes many at one version, when a lease of Events ends or a range is deleted.
// So a deletion's version is complete only once a later one, or a bookmark, has come.
// Until then the reader rewinds, if it can: it asks for that version again, and drops the events that it knows by their names.
type Place struct {
	version uint64
	partway bool
	forgone bool     // the rewind
	had     []uint64 // the events of version, hashed
	repeats []uint64 // those that the present answer brings again, sorted
}

// Partway reports whether more events of the last one's version may follow.
func (p *Place) Partway() bool { return p.partway }

// Rewinds reports whether the next answer is to bring the last event's version again.
func (p *Place) Rewinds() bool { return p.partway && !p.forgone }

// ForgoRewind is for when no apiserver has the version before the last event's. It holds until a later version comes.
func (p *Place) ForgoRewind() { p.forgone = true }

// ResumeAfter returns the version after which the next answer is to begin, or 0 if the last event had none.
func (p *Place) ResumeAfter() uint64 {
	if p.Rewinds() {
		return p.version - 1
	}
	return p.version
}

// Rewind comes before a new answer, which must be of the events after ResumeAfter.
func (p *Place) Rewind() {
	p.repeats = nil
	if p.Rewinds() {
		p.repeats = slices.Sorted(slices.Values(p.had))
	}
}

// Take notes an event other than an error, with its version or 0. It reports false if the reader has had it from an earlier answer.
func (p *Place) Take(event Event, version uint64) (isNew bool) {
	if event.Type == watch.Bookmark && p.partway && version < p.version {
		return false
	}
	if version != p.version || version == 0 {
		*p = Place{version: version}
	}
	if event.Type == watch.Bookmark {
		p.partway = false
		return true
	}
	id := event.identity()
	if _, repeated := slices.BinarySearch(p.repeats, id); repeated {
		return false
	}
	p.had = append(p.had, id)
	p.forgone = p.forgone || len(event.Name) == 0 // a table, whose bytes also differ from one answer to the next
	p.partway = version != 0 && (p.partway || event.Type == watch.Deleted)
	return true
}

// identity tells apart the events of one version, whatever their order.
func (e Event) identity() uint64 {
	return maphash.Comparable(seed, [2]uint64{maphash.Bytes(seed, e.Namespace), maphash.Bytes(seed, e.Name)})
}
