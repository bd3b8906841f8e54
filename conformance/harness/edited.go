package harness

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

const overlayFile = "overlay.json"

// An edit replaces what a regular expression finds in a source file.
type edit struct{ file, find, put string }

// edited returns the program of this checkout with some edits, which it makes in copies beside that program.
func edited(t testing.TB, folder string, edits []edit) string {
	t.Helper()
	name, err := makeProgram(folder, func(root, name string) error {
		if err := writeOverlay(root, filepath.Dir(name), edits); err != nil {
			return err
		}
		return runIn(root, "go", "build", "-buildvcs=false", "-overlay", filepath.Join(filepath.Dir(name), overlayFile), "-o", name, "./cmd/keyspace")
	})
	if err != nil {
		t.Fatal(err)
	}
	return name
}

func writeOverlay(root, dir string, edits []edit) error {
	replace := map[string]string{}
	for _, edit := range edits {
		source, find := filepath.Join(root, edit.file), regexp.MustCompile(edit.find)
		text, err := os.ReadFile(cmp.Or(replace[source], source))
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
	return os.WriteFile(filepath.Join(dir, overlayFile), overlay, 0o600)
}
