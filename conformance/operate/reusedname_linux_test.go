package operate

import (
	"errors"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A new box takes the name of one that is gone, and so gets a certificate of the same name.
func TestAMachineWhoseNameAnotherTakesIsShutOut(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	for _, name := range []string{"a", "b", "c"} {
		g.start(name, "--init")
	}
	g.waitWhole()
	old := credentials(t, g.certs, "peer-a")
	g.wipe("a")
	g.edit("name: a, address: 127.0.0.1", "name: a, address: 127.0.0.2")
	g.prepare()
	g.start("a")
	var said string
	g.waitUntil("a to answer", func() bool {
		out, err := g.Run(g.asOperator("apply", "--force")...)
		said += out
		return err == nil
	})
	expectWords(t, said, `whoever has the old key of a keeps a peer's rights`)
	g.waitWhole()
	g.everywhere(credentials(t, g.certs, "peer-a"), true)

	var open error
	if !letsIn(g.file(), old, false) {
		open = errors.New("the old box's certificate is let in")
	}
	knownbug.Shows(t, "a machine keeps its rights if another takes its certificate's name", open)
}
