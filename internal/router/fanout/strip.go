package fanout

import (
	"slices"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A connection keeps a list of the parts of a large response. Leaving out prev_kv cuts each event in
// two, so every stream would hold a long list for a large revision. Runs of largeRunBytes, which only such a
// revision makes, are therefore sent from one copy of their page that all watchers share.
const largeRunBytes = 256 << 10

// strippedFor returns a run of the same events, from a page without prev_kv if the run is large and w wants none.
func (r run) strippedFor(w *watcher) run {
	p := r.page
	if r.size() < largeRunBytes || w.wantsPrev(r.last()) || !slices.ContainsFunc(p.marks[r.lo:r.hi], func(m mark) bool { return m.hasPrev }) {
		return r
	}
	p.stripping.Do(func() {
		p.stripped = p.strip()
		w.hub.mu.Lock()
		defer w.hub.mu.Unlock()
		if p.keeper != nil {
			p.bytes += p.stripped.bytes
			p.keeper.bytes += p.stripped.bytes
		}
	})
	return run{p.stripped, r.lo, r.hi}
}

// wantsPrev reports whether the watcher gets prev_kv with a revision's events.
func (w *watcher) wantsPrev(revision int64) bool {
	return w.interest.name.prevKV && (!w.startsAtCompaction || revision != w.start)
}

func (p *page) strip() *page {
	var events []byte
	bare := &page{marks: slices.Clone(p.marks)}
	for i := range bare.marks {
		raw, _ := p.stretch(int32(i), int32(i+1))
		e, _, _ := etcdwire.NextEvent(raw) // newPage has parsed it once
		events = append(e.AppendHeadWithoutPrev(events), e.KV...)
		bare.marks[i] = mark{revision: e.Revision, end: uint32(len(events)), endInPiece: uint32(len(events)), deleted: e.Deleted}
	}
	bare.pieces = shardapi.Pieces{Events: [][]byte{events}, Blocks: []*shardapi.Block{{Memory: events}}}
	bare.bytes = int64(cap(events)) + bare.indexBytes()
	return bare
}
