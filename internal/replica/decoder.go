package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"keyspace/internal/state"
)

// An entry smaller than this is decoded sooner than another thread wakes.
const decodeAheadBytes = 32 << 10

// A decoder decodes the next entry on another goroutine while the applier runs
// this one. It has work only when entries are waiting, so a lone write never meets it.
type decoder struct {
	upcoming []*raftpb.Entry
	next     chan *state.DecodedEntry // for upcoming[0]; nil if that is not being decoded
	buffers  [2]state.DecodedEntry
	turn     int
}

// expect lists the entries for each of which take will now be called.
func (d *decoder) expect(jobs []applyJob) {
	for _, job := range jobs {
		d.upcoming = append(d.upcoming, job.Entries...)
	}
}

// take returns the next entry, which is good until the next call, or nil if it has not been decoded.
func (d *decoder) take() (decoded *state.DecodedEntry) {
	if d.next != nil {
		decoded, d.next = <-d.next, nil
	}
	d.upcoming[0] = nil
	if d.upcoming = d.upcoming[1:]; len(d.upcoming) > 0 && len(d.upcoming[0].GetData()) >= decodeAheadBytes {
		d.turn, d.next = 1-d.turn, make(chan *state.DecodedEntry, 1)
		go decode(d.upcoming[0].GetData(), &d.buffers[d.turn], d.next)
	}
	return decoded
}

func decode(entry []byte, into *state.DecodedEntry, done chan<- *state.DecodedEntry) {
	defer close(done)
	if into.Decode(entry) == nil { // Apply reports a bad one
		into.ParseAll()
		done <- into
	}
}
