package harness

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/keyspace.git/internal/wire/version"
)

// NextVersion is the cluster version that the program from Next adds.
const NextVersion = version.Newest + 1

// Forbidden is a value that no Put may have once NextVersion is in force.
const Forbidden = "forbidden"

// nextEdits make the next release of this checkout. Its second rule shows clients nothing,
// but makes the states differ of two replicas that change versions at different writes.
var nextEdits = []struct{ file, find, put string }{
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
	name, err := makeProgram("next", func(root, name string) error {
		if err := writeNextOverlay(root, filepath.Dir(name)); err != nil {
			return err
		}
		return runIn(root, "go", "build", "-buildvcs=false", "-overlay", NextOverlay(name), "-o", name, "./cmd/keyspace")
	})
	if err != nil {
		t.Fatal(err)
	}
	return name
}

// NextOverlay returns the file for the go command's -overlay with which Next built a program.
func NextOverlay(program string) string { return filepath.Join(filepath.Dir(program), "overlay.json") }

func writeNextOverlay(root, dir string) error {
	replace := map[string]string{}
	for _, edit := range nextEdits {
		source, find := filepath.Join(root, edit.file), regexp.MustCompile(edit.find)
		text, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		if !find.Match(text) {
			return fmt.Errorf("%s no longer has %s", edit.file, edit.find)
		}
		replace[source] = filepath.Join(dir, filepath.Base(source)+".txt")
		if err := os.WriteFile(replace[source], find.ReplaceAll(text, []byte(edit.put)), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600)
}
