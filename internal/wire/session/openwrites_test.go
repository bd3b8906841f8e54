package session

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestALateAnswerThatLeavesDoubtAbandonsItsAttempt(t *testing.T) {
	for code, want := range map[shardapi.Code]bool{shardapi.OK: false, shardapi.Unknown: true} {
		ws, permit := newOpenWrites(time.Time{}), shardapi.Permit{Term: 1}
		ws.unanswered[attemptName{nil, 1, 1}] = attempt{permit: permit}
		ws.answeredLate(nil, shardapi.WriteAnswer{Term: 1, Seq: 1, Reply: shardapi.Reply{Code: code}})
		if abandoned := ws.abandoned == permit; abandoned != want || len(ws.unanswered) > 0 {
			t.Errorf("after the code %d, abandoned: %t", code, abandoned)
		}
	}
}
