package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/state"
)

const (
	// Less than this is decoded sooner than another thread wakes.
	decodeAheadBytes = 32 << 10
	// A run is one entry, and as many smaller than that as bring it to these limits.
	runBytes, runEntries = 256 << 10, 32
	runsAhead            = 2
)

// A decoder decodes the next runs of entries on other goroutines while the applier runs
// this one. It has work only when entries are waiting, so a lone write never meets it.
type decoder struct {
	upcoming []*raftpb.Entry
	begun    int                          // how many of upcoming are in ready or pending
	ready    []*state.DecodedEntry        // for the first of upcoming
	pending  []chan []*state.DecodedEntry // for the runs after those
	buffers  [runsAhead + 1][runEntries]state.DecodedEntry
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
	if d.begun > 0 {
		if len(d.ready) == 0 {
			d.ready, d.pending = <-d.pending[0], d.pending[1:]
		}
		decoded, d.ready, d.begun = d.ready[0], d.ready[1:], d.begun-1
	} else if d.turn > 0 && len(d.upcoming) == 1 {
		d.turn = 0
		for i := range d.buffers {
			clear(d.buffers[i][1:]) // or they would keep a backlog's memory
		}
	}
	d.upcoming[0], d.upcoming = nil, d.upcoming[1:]
	for len(d.pending) < runsAhead {
		run := nextRun(d.upcoming[d.begun:])
		if len(run) == 0 {
			break
		}
		done := make(chan []*state.DecodedEntry, 1)
		d.turn, d.begun, d.pending = d.turn+1, d.begun+len(run), append(d.pending, done)
		go decode(run, d.buffers[d.turn%len(d.buffers)][:], done)
	}
	return decoded
}

// nextRun returns the data of the first few entries, unless that is too little.
func nextRun(entries []*raftpb.Entry) (run [][]byte) {
	n, bytes := 0, 0
	for ; n < min(len(entries), runEntries) && bytes < runBytes; n++ {
		size := len(entries[n].GetData())
		if n > 0 && size >= decodeAheadBytes {
			break
		}
		bytes += size
	}
	if bytes < decodeAheadBytes && n == len(entries) {
		return nil
	}
	for _, e := range entries[:n] {
		run = append(run, e.GetData())
	}
	return run
}

func decode(run [][]byte, into []state.DecodedEntry, done chan<- []*state.DecodedEntry) {
	decoded := make([]*state.DecodedEntry, len(run))
	for i, entry := range run {
		if len(entry) > 0 && into[i].Decode(entry) == nil { // Apply reports a bad one
			into[i].ParseAll()
			decoded[i] = &into[i]
		}
	}
	done <- decoded
}
