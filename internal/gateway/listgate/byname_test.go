package listgate

import (
	"errors"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// An apiserver reads one key for a name in a namespace. For a name in all namespaces it looks through every object.
func TestAListByNameInAllNamespacesTakesAListsTurn(t *testing.T) {
	formOf := func(path, field string) Form {
		_, form := ShapeOf(false, path, "fieldSelector="+field+"%3Da", "")
		return form
	}
	if formOf("/api/v1/events", "reason") != List || formOf("/api/v1/namespaces/shop/events", "metadata.name") != Ungated {
		t.Error("a list by another field takes no list's turn, or a read of one object does")
	}
	var ungated error
	if form := formOf("/api/v1/events", "metadata.name"); form == Ungated {
		ungated = errors.New("it counts as a read of one object")
	} else if form != List {
		t.Errorf("it has the form %d", form)
	}
	knownbug.Shows(t, "a list by name in all namespaces passes the gate for lists", ungated)
}
