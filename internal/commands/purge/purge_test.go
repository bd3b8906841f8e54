package purge

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestSteps(t *testing.T) {
	for name, c := range map[string]struct {
		pages, want string // pages and deletes, with spaces between
		fails       bool
	}{
		"one delete for each page":       {pages: "b1,b2,c1 c2", want: "b1-c1 c2-c2"},
		"a key past the range":           {pages: "b1 b2,z", want: "b1-b1", fails: true},
		"a key before the range":         {pages: "a,b1", fails: true},
		"a key that was deleted already": {pages: "b1 b1", want: "b1-b1", fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			pages, deletes := strings.Fields(c.pages), []string{}
			err := Purge{
				List: func(context.Context, shardapi.KeyRange) (keys [][]byte, err error) {
					if len(pages) > 0 {
						keys, pages = bytes.Split([]byte(pages[0]), []byte(",")), pages[1:]
					}
					return keys, nil
				},
				Delete: func(_ context.Context, step shardapi.KeyRange) error {
					deletes = append(deletes, fmt.Sprintf("%s-%s", step.Start, bytes.TrimSuffix(step.End, []byte{0})))
					return nil
				},
			}.Run(t.Context(), shardapi.KeyRange{Start: []byte("b"), End: []byte("d")})
			if got := strings.Join(deletes, " "); got != c.want || (err != nil) != c.fails {
				t.Errorf("deleted %q and returned %v", got, err)
			}
		})
	}
}
