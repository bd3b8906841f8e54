package statustable

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"example.com/keyspace.git/internal/host/adminapi"
)

// writeCatalog says nothing of a catalog that is well and idle.
func writeCatalog(w io.Writer, c *adminapi.CatalogStatus, all bool) {
	if c == nil {
		return
	}
	say := func(format string, args ...any) { fmt.Fprintf(w, "\n%s.\n", printable(fmt.Sprintf(format, args...))) }
	switch o := c.Operation; {
	case o == nil:
	case o.Failure != "":
		say("`keyspace %s` did not finish: %s", o.Command, o.Failure)
	case o.Blocked:
		say("`keyspace %s` is held up: %s", o.Command, o.Waiting)
	case o.Waiting != "" || o.Step != "":
		say("`keyspace %s` is under way: %s", o.Command, cmp.Or(o.Waiting, o.Step))
	default:
		say("`keyspace %s` is under way", o.Command)
	}
	if len(c.Silent) > 0 {
		say("Supervisors that do not answer: %s", adminapi.Abridge(c.Silent, all))
	}
	for _, t := range c.Troubles {
		say("The supervisor of %s says: %s", t.Machine, t.Says)
	}
	for _, note := range c.Healing.Notes {
		say("Healing: %s", note)
	}
	if c.Problem != "" {
		say("%s", strings.ToUpper(c.Problem[:1])+c.Problem[1:])
	}
}
