package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is a replica's side of a continuous backup. It keeps nothing for one, so any replica can answer the next request.

// archiveWithin bounds the wait of a replica that is behind, so that another is asked in time.
const archiveWithin = time.Second

// An Addressee is the replica that a request is meant for. Another may have taken its address, after a move or a restore.
type Addressee struct {
	Cluster string `json:"cluster"`
	Replica string `json:"replica"`
}

// A MomentRequest is the body of POST /moment. The answer is a state.Moment at or after the Mark.
type MomentRequest struct {
	Addressee
	Mark
	Archived int64 `json:"archived"` // for the metric: the latest time to which the shard can be restored, in Unix milliseconds, or 0
}

// A HistoryRequest is the body of POST /history. The answer is in chunks: the answer to OpDictionaries,
// then the events of the ranges from one revision through another or somewhat past it, and then an empty one.
type HistoryRequest struct {
	Addressee
	EvenFromLeader bool                `json:"even_from_leader"`
	From           int64               `json:"from"`
	Through        int64               `json:"through"`
	Ranges         []shardapi.KeyRange `json:"ranges"`
	Dictionaries   []packing.ID        `json:"dictionaries"` // that the asker holds
}

// These are in the refusals of a HistoryRequest that no replica will answer, and of one that is for a follower.
const (
	HistoryGone = "the shard no longer holds the changes"
	Leads       = "this replica leads"
)

var errOtherReplica = errors.New("another replica has its address now")

func (c *core) serveMoment(w http.ResponseWriter, r *http.Request) error {
	var request MomentRequest
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		return err
	}
	if request.Addressee != (Addressee{c.Cluster.ID, c.ID}) {
		return errOtherReplica
	}
	if request.Archived != 0 {
		c.metrics.archived.Store(request.Archived)
	}
	if err := c.awaitMark(r.Context(), request.Mark, archiveWithin); err != nil {
		return err
	}
	moment := c.store.Load().Moment()
	if moment.Gates.Loading {
		return errors.New("the shard is being filled by an import or a split")
	}
	_, _ = w.Write(moment.AppendAfter(nil, state.Moment{})) // fails only if the asker has gone
	return nil
}

func (c *core) serveHistory(w http.ResponseWriter, r *http.Request) error {
	var request HistoryRequest
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		return err
	}
	if request.Addressee != (Addressee{c.Cluster.ID, c.ID}) {
		return errOtherReplica
	}
	if !request.EvenFromLeader && c.status().Role == RoleLeader {
		return errors.New(Leads)
	}
	// No two histories have a revision in common but with the same changes, so the replica's own will do.
	if err := c.awaitMark(r.Context(), Mark{History: c.status().History, Revision: request.Through}, archiveWithin); err != nil {
		return err
	}
	store := c.store.Load()
	listed := store.ReadFor(state.Asker{Dictionaries: request.Dictionaries}, shardapi.OpDictionaries, nil, nil)
	pages := historyPages{store: store, request: request, asker: state.Asker{Dictionaries: shardapi.ListedDictionaries(listed.Body)}}
	events, err := pages.next()
	if err != nil {
		return err
	}
	for err = codec.WriteChunk(w, listed.Body); err == nil && len(events) > 0; {
		if err = cmp.Or(http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute)), codec.WriteChunk(w, events)); err == nil {
			events, err = pages.next()
		}
	}
	if err != nil || codec.WriteChunk(w, nil) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

type historyPages struct {
	store   *state.Store
	request HistoryRequest
	asker   state.Asker
	room    []byte
}

// next returns events that are good until its next call, or none at the end.
func (p *historyPages) next() (events []byte, err error) {
	const pageBytes = 1 << 20
	for len(events) == 0 && p.request.From <= p.request.Through {
		body := shardapi.ChangesRequest{From: p.request.From, Ranges: p.request.Ranges, MaxBytes: pageBytes}.Append(nil)
		reply := p.store.ReadFor(p.asker, shardapi.OpChanges, body, p.room)
		if reply.Code == shardapi.Compacted || reply.Code == shardapi.ResponseTooLarge {
			return nil, fmt.Errorf("%s of revision %d, or they are too large to send", HistoryGone, p.request.From)
		}
		changes, err := shardapi.ParseChanges(reply.Body)
		if reply.Code != shardapi.OK || err != nil || changes.Through < p.request.From {
			return nil, errors.New("this replica cannot read its changes just now")
		}
		events, p.room, p.request.From = changes.Events, reply.Body, changes.Through+1
	}
	return events, nil
}
