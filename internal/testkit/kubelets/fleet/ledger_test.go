package fleet

import (
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

func TestTheLedgerJudgesAnEvent(t *testing.T) {
	const stored, refused, unknown = record.Stored, record.Refused, record.Unknown
	for name, c := range map[string]struct {
		answers   []record.Outcome // of the create and each patch
		delivered []int32
		listed    int32
		wrong     string
		owed      int64
	}{
		"all is well":                   {[]record.Outcome{stored, refused, stored}, []int32{1, 3}, 3, "", 0},
		"a refused create is absent":    {[]record.Outcome{refused}, nil, 0, "", 0},
		"a patch in doubt lands late":   {[]record.Outcome{stored, unknown, stored}, []int32{1, 3, 2}, 2, "", 0},
		"a patch in doubt never lands":  {[]record.Outcome{stored, unknown}, []int32{1}, 1, "", 0},
		"a create is lost":              {[]record.Outcome{stored}, []int32{1}, 0, "is lost", 0},
		"a patch is lost":               {[]record.Outcome{stored, stored, unknown}, []int32{1, 2}, 1, "is lost", 0},
		"a refused create exists":       {[]record.Outcome{refused}, nil, 1, "refused, and applied", 0},
		"a refused patch is overtaken":  {[]record.Outcome{stored, refused, stored}, []int32{1, 2, 3}, 3, "refused, and applied", 0},
		"a patch is applied twice":      {[]record.Outcome{stored, stored}, []int32{1, 2, 2}, 2, "delivered twice", 0},
		"a write comes from nowhere":    {[]record.Outcome{unknown}, nil, 7, "never sent", 0},
		"the watch passes over a patch": {[]record.Outcome{stored, stored, stored}, []int32{1, 3}, 3, "", 1},
	} {
		l := ledger{node: "node-0", notes: new(notebook)}
		l.answer(l.create(time.Now()), c.answers[0])
		for _, outcome := range c.answers[1:] {
			l.answer(l.repeat(0, time.Now()), outcome)
		}
		for _, count := range c.delivered {
			l.deliver(version{0, count})
		}
		listed := map[int]int32{}
		if c.listed != 0 {
			listed[0] = c.listed
		}
		l.audit(listed)
		wrong := strings.Join(l.notes.take().Wrong, "; ")
		if (wrong == "") != (c.wrong == "") || !strings.Contains(wrong, c.wrong) || l.undelivered() != c.owed {
			t.Errorf("%s: the ledger says %q with %d undelivered, want %q with %d", name, wrong, l.undelivered(), c.wrong, c.owed)
		}
	}
}

func TestAnEventNamesItsWrite(t *testing.T) {
	for _, v := range []version{{0, 1}, {17, 4}, {1 << 30, 900}} {
		for _, load := range []Load{{}, {EventsAPI: true}} {
			if got := versionOf((&node{name: "node-3", load: &load}).event("rollout-0", v)); got != v {
				t.Errorf("the Event of %v names %v", v, got)
			}
		}
	}
}
