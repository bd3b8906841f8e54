package readstamps

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAStampIsFoundOnlyInTheReignThatIssuedIt(t *testing.T) {
	table, key, none := new(Table), []byte("/registry/pods/shop/web"), shardapi.ReadStamp{}
	pods, noted := table.Group("cluster", "pods"), shardapi.ReadStamp{History: 7, Term: 3, Stamp: 1000}
	pods.Note(key, noted)
	if got := table.Group("cluster", "pods").Find(key, 7, 3); got != noted {
		t.Errorf("another router found %+v", got)
	}
	for other, got := range map[string]shardapi.ReadStamp{
		"key":     pods.Find([]byte("/registry/pods/shop/db"), 7, 3),
		"term":    pods.Find(key, 7, 4),
		"history": pods.Find(key, 8, 3),
		"group":   table.Group("cluster", "pods-s0").Find(key, 7, 3),
		"cluster": table.Group("restored", "pods").Find(key, 7, 3),
	} {
		if got != none {
			t.Errorf("it was found for another %s: %+v", other, got)
		}
	}

	at, _ := pods.slotOf(key)
	at.stamp.Store(9000) // as by another group's router, which is then paused
	if got := pods.Find(key, 7, 3); got != none {
		t.Errorf("half a note was found: %+v", got)
	}
}
