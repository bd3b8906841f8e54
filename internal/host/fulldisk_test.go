package host

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileThatCannotBeReplacedPassesOnlyIfItIsUnchanged(t *testing.T) {
	d := dir(t.TempDir())
	name := filepath.Join(string(d), strings.Repeat("n", 255)) // its temporary file's name is too long
	if err := os.WriteFile(name, []byte("same"), privateFile); err != nil {
		t.Fatal(err)
	}
	if same, other := d.writeFile(name, []byte("same")), d.writeFile(name, []byte("other")); same != nil || other == nil {
		t.Errorf("the same content: %v; other content: %v", same, other)
	}
}
