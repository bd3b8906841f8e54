package migrate

import (
	"context"
	"encoding/json"
	"fmt"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A handover is what a cutover records in the shards, so that a later run need not take its success on trust.
type handover struct {
	Etcds     string  `json:",omitempty"` // their name; empty after a cutover by a release that recorded nothing
	Revisions []int64 `json:",omitempty"` // of each, the main one first

	// These are of the shard that has the record.
	shardapi.Opening
	shardapi.Reopening
}

// handover returns the etcds as they are now.
func (s *etcdSide) handover(ctx context.Context) (handover, error) {
	h := handover{Etcds: s.name()}
	for _, e := range s.all {
		revision, err := e.Revision(ctx)
		if err != nil {
			return h, err
		}
		h.Revisions = append(h.Revisions, revision)
	}
	return h, nil
}

func (h handover) String() string {
	text, _ := json.Marshal(h) // strings and numbers always can be
	return string(text)
}

// read takes what a shard has recorded, if anything.
func (h *handover) read(s *shard, move shardapi.MoveState) error {
	if move.Run.Outcome == "" {
		return nil
	}
	if err := json.Unmarshal([]byte(move.Run.Outcome), h); err != nil {
		return fmt.Errorf("%v: the record of its last cutover: %w", s, err)
	}
	return nil
}
