package harness

import (
	"bytes"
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

func writeOverlay(root, dir string, edits []edit) (err error) {
	texts, replace := map[string][]byte{}, map[string]string{}
	for _, edit := range edits {
		source, find := filepath.Join(root, edit.file), regexp.MustCompile(edit.find)
		if texts[source] == nil {
			if texts[source], err = os.ReadFile(source); err != nil {
				return err
			}
		}
		if !find.Match(texts[source]) {
			return fmt.Errorf("%s no longer has %s", edit.file, edit.find)
		}
		texts[source] = find.ReplaceAll(texts[source], []byte(edit.put))
	}
	for source, text := range texts {
		replace[source] = filepath.Join(dir, filepath.Base(source)+".txt")
		if err := writeIfChanged(replace[source], text); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	return writeIfChanged(filepath.Join(dir, overlayFile), overlay)
}

// writeIfChanged leaves alone a file that another test may be compiling.
func writeIfChanged(name string, text []byte) error {
	if old, _ := os.ReadFile(name); bytes.Equal(old, text) {
		return nil
	}
	return os.WriteFile(name, text, 0o600)
}
