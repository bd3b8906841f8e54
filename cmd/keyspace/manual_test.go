package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestAReleaseHasEveryFileThatItsManualLinksTo(t *testing.T) {
	const checkout = "../.."
	exists := func(name string) bool {
		_, err := os.Stat(name)
		return err == nil
	}
	release := t.TempDir()
	run(t, nil, "make", "-C", checkout, "manual", "MANUAL_DIR="+release)
	pages := append(mustHave(filepath.Glob(filepath.Join(release, "docs", "*.md"))), filepath.Join(release, "README.md"), filepath.Join(release, "CHANGELOG.md"))
	linkToFile, links := regexp.MustCompile(`\]\(([^):#]+)[)#]`), 0
	for _, page := range pages {
		for _, link := range linkToFile.FindAllSubmatch(mustHave(os.ReadFile(page)), -1) {
			links++
			target := mustHave(filepath.Rel(release, filepath.Join(filepath.Dir(page), string(link[1]))))
			if exists(filepath.Join(checkout, target)) && !exists(filepath.Join(release, target)) {
				t.Errorf("%s links to %s, which is not in the MANUAL of the Makefile", filepath.Base(page), link[1])
			}
		}
	}
	if links == 0 {
		t.Error("no link was found")
	}
}
