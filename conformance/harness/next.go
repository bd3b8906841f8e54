package harness

import (
	"fmt"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/internal/wire/version"
)

// NextVersion is the cluster version that the program from Next adds.
const NextVersion = version.Newest + 1

// Forbidden is a value that no Put may have once NextVersion is in force.
const Forbidden = "forbidden"

// nextEdits make the next release of this checkout. Its second rule shows clients nothing,
// but makes the states differ of two replicas that change versions at different writes.
var nextEdits = []edit{
	{"internal/wire/version/version.go", `Oldest Number = \d+\s+Newest Number = \d+`, fmt.Sprintf("Oldest Number = %d; Newest Number = %d", version.Newest, NextVersion)},
	{"internal/replica/state/apply.go", `func \(s \*Store\) run\(c \*shardapi.Command\).*`, fmt.Sprintf(`$0
	if s.version == %d && isKeyValueWrite(c.Op) {
		if r := s.writer.run.request; c.Op == shardapi.OpPut && r != nil && string(r.Ops[0].Value) == %q {
			return outcome{code: shardapi.KeyNotFound, revision: s.revision}
		}
		s.leases.lastSerial++
	}`, NextVersion, Forbidden)},
}

// Next returns the program of a next release, which speaks this one's newest cluster version and NextVersion.
func Next(t testing.TB) string {
	t.Helper()
	return edited(t, "next", nextEdits)
}

// NextOverlay returns the file for the go command's -overlay with which Next built a program.
func NextOverlay(program string) string { return filepath.Join(filepath.Dir(program), overlayFile) }
