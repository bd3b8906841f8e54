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
type Place struct {
	version uint64
	partway bool
	had     []uint64 // the events of version, hashed
	repeats []uint64 // those that the present answer brings again, sorted
}

// Partway reports whether more events of the last one's version may follow.
func (p *Place) Partway() bool { return p.partway }

// Complete returns the version up to which the reader has had every event, or 0 if its last event had none.
func (p *Place) Complete() uint64 {
	if p.partway {
		return p.version - 1
	}
	return p.version
}

// Rewind comes before a new answer, which must be of the events after Complete.
func (p *Place) Rewind() {
	p.repeats = nil
	if p.partway {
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
	p.partway = version != 0 && (p.partway || event.Type == watch.Deleted)
	return true
}

// identity tells apart the events of one version, whatever their order.
func (e Event) identity() uint64 {
	if len(e.Name) == 0 { // a table
		return maphash.Bytes(seed, e.Object)
	}
	return maphash.Comparable(seed, [2]uint64{maphash.Bytes(seed, e.Namespace), maphash.Bytes(seed, e.Name)})
}
