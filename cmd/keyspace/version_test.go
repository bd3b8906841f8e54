package main

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/host/build"
)

// The linker ignores a variable that does not exist, and the program then has no version.
func TestReleasesStampTheVersion(t *testing.T) {
	flag := "-X " + reflect.TypeFor[build.Info]().PkgPath() + ".release="
	for _, path := range []string{"../../Makefile", "../../deploy/Containerfile"} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(string(text), flag) {
			t.Errorf("%s lacks %s", path, flag)
		}
	}
}
