package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"example.com/keyspace.git/internal/wire/codec"
)

// A segment's file is an s2 stream of chunks (package codec): its head as JSON, its state.Moment,
// and for each of the shard's Raft groups that has keys, the answer to a replica.HistoryRequest.
type head struct {
	File    string `json:"file"`
	Setting stamp  `json:"setting"`        // the latest as it was written
	Copy    stamp  `json:"copy,omitempty"` // of the chain's latest finished one, so that its loss shows
	// Alone says that it does not lean on earlier segments for TTL leases or dictionaries. A full copy follows only such a one.
	Alone bool  `json:"alone"`
	Basis basis `json:"basis"`
}

// A basis is what stays the same along a chain.
type basis struct {
	History uint64  `json:"history"`
	Epoch   uint64  `json:"epoch"`
	Stripes int     `json:"stripes"`
	Keys    []byte  `json:"keys"`  // the shardapi.Ownership by the cluster's layout
	Gates   []byte  `json:"gates"` // the shard's own view of that, and its fences
	LeftOut leftOut `json:"left_out"`
}

// keyGroups returns the places, among a shard's own group and then its stripes, of those that have keys.
func (b basis) keyGroups() (first, last int) { return min(b.Stripes, 1), b.Stripes }

// A segmentReader takes the parts of a segment in turn. It may keep none of their bytes.
type segmentReader interface {
	begin(h head, moment []byte) error
	dictionaries(group int, listed []byte)
	events(group int, events []byte) error
}

// skimmer is the segmentReader that only keeps the head.
type skimmer struct{ head }

func (s *skimmer) begin(h head, _ []byte) error { s.head = h; return nil }
func (*skimmer) dictionaries(int, []byte)       {}
func (*skimmer) events(int, []byte) error       { return nil }

func (g segment) read(ctx context.Context, s Storage, into segmentReader) error {
	return readChecked(ctx, s, g.file(), func(r io.Reader) error {
		var h head
		chunk, err := codec.ReadChunk(r, nil)
		if err := cmp.Or(err, json.Unmarshal(chunk, &h)); err != nil {
			return err
		}
		if h.File != g.file() {
			return fmt.Errorf("it was written as %q", h.File)
		}
		if chunk, err = codec.ReadChunk(r, chunk); err == nil {
			err = into.begin(h, chunk)
		}
		for group, last := h.Basis.keyGroups(); group <= last && err == nil; group++ {
			err = readHistory(r, func(listed []byte) { into.dictionaries(group, listed) }, func(events []byte) error { return into.events(group, events) })
		}
		return err
	})
}

// readHistory reads the answer to a replica.HistoryRequest.
func readHistory(r io.Reader, dictionaries func([]byte), events func([]byte) error) error {
	chunk, err := codec.ReadChunk(r, nil)
	if err == nil {
		dictionaries(chunk)
	}
	for err == nil {
		if chunk, err = codec.ReadChunk(r, chunk); err != nil || len(chunk) == 0 {
			break
		}
		err = events(chunk)
	}
	return err
}
