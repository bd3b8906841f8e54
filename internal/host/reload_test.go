package host

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
)

var (
	noRules  access.Config
	denyOne  = access.Config{Rules: []access.Rule{{Prefix: "/one/", Deny: true}}}
	denyTwo  = access.Config{Rules: []access.Rule{{Prefix: "/two/", Deny: true}}}
	denyBoth = access.Config{Rules: append(denyOne.Rules, denyTwo.Rules...)}
)

func expectRules(t *testing.T, what string, book *rulebook, want access.Config) {
	t.Helper()
	if got := book.inForce(); got.LiftedBy(want)+want.LiftedBy(got) != "" {
		t.Errorf("%s left %v, want %v", what, got, want)
	}
}

func TestAnEditLiftsOnlyItsOwnFilesDenials(t *testing.T) {
	applied := (&rulebook{}).given(denyOne, false)
	expectRules(t, "a file that never had the rule", applied.reading(noRules), denyOne)
	expectRules(t, "an edit of that file", applied.reading(denyTwo), denyBoth)
	expectRules(t, "undoing the edit", applied.reading(denyTwo).reading(noRules), denyOne)
	lifted := applied.reading(denyOne).reading(noRules)
	expectRules(t, "deleting the rule", lifted, noRules)
	expectRules(t, "a push of the same rules", lifted.given(denyOne, false), noRules)
	expectRules(t, "a push of others", lifted.given(denyBoth, false), denyBoth)
	expectRules(t, "a push to a new directory", openRulebook(&topology.Cluster{Admission: denyTwo}, nil).given(denyOne, true), denyBoth)
}

func TestAppliedLevelsOutliveANewDiskAndAnEdit(t *testing.T) {
	level := func(name string) access.Config {
		return access.Config{Rules: []access.Rule{{Prefix: "/vip/", Level: name}}}
	}
	newDisk := func(own access.Config) *rulebook {
		return openRulebook(&topology.Cluster{Admission: own}, nil).given(level("critical"), true)
	}
	for what, c := range map[string]struct {
		book *rulebook
		want admission.Level
	}{
		"a new disk":                   {newDisk(noRules), admission.Critical},
		"a new disk with an old level": {newDisk(level("bulk")), admission.Critical},
		"a saved denial":               {(&rulebook{}).given(level("critical"), false).reading(denyOne), admission.Critical},
		"a saved level":                {newDisk(noRules).reading(level("bulk")), admission.Bulk},
	} {
		rules, err := access.NewRules(c.book.inForce(), "/registry/")
		if err != nil {
			t.Fatal(err)
		}
		if ticket, _ := rules.Classify("", 0, access.Put, []byte("/vip/a"), 1); ticket.Level != c.want {
			t.Errorf("%s left the level %v, want %v", what, ticket.Level, c.want)
		}
	}
}

func TestARefusedEditIsReportedAsAnError(t *testing.T) {
	cluster, err := topology.Parse([]byte("admission: {rules: [{prefix: /one/, deny: true}]}"))
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	l := &Local{log: slog.New(slog.NewTextHandler(&log, nil)), cancel: func() {}}
	l.site = site{dir: dir(t.TempDir()), cluster: cluster, Rules: (&rulebook{}).given(denyOne, false)}
	err = l.takeAdmissionRules(denyTwo)
	if said := log.String(); err != nil || !strings.Contains(said, "level=ERROR") || !strings.Contains(said, "/one/") {
		t.Errorf("a file that never had the rule gave the error %v, and logged %q", err, said)
	}
	expectRules(t, "a file that never had the rule", l.Rules, denyBoth)
	if err := l.takeAdmissionRules(access.Config{Rules: []access.Rule{{Identity: "one", Deny: true}}}); err == nil {
		t.Error("a rule that names a client without TLS gave no error")
	}
	expectRules(t, "a rule that names a client without TLS", l.Rules, denyBoth)
}

func TestAnEarlierBuildsDirectoryKeepsItsRules(t *testing.T) {
	stat := func(age time.Duration) (string, os.FileInfo) {
		name := filepath.Join(t.TempDir(), "file")
		err := os.WriteFile(name, nil, privateFile)
		if err == nil {
			err = os.Chtimes(name, time.Time{}, time.Now().Add(-age))
		}
		if err != nil {
			t.Fatal(err)
		}
		info, _ := os.Stat(name)
		return name, info
	}
	_, ran := stat(time.Hour)
	open := func(own access.Config, age time.Duration) *rulebook {
		name, _ := stat(age)
		before := &site{cluster: &topology.Cluster{Admission: denyOne, Generation: 1}, readAfter: ran}
		return openRulebook(&topology.Cluster{Admission: own, Path: name}, before).given(denyOne, false)
	}
	expectRules(t, "a file that apply has overruled", open(denyTwo, 2*time.Hour), denyOne)
	expectRules(t, "a file saved while the machine was stopped", open(denyTwo, 0), denyBoth)
	expectRules(t, "a split after an edit", open(denyOne, 2*time.Hour).given(noRules, false), denyOne)
}
