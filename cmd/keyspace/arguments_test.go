package main

import (
	"os"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func execute(t *testing.T, args ...string) (string, error) {
	var out strings.Builder
	root := rootCommand()
	root.SetOut(&out)
	root.SetArgs(args)
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

func succeed(t *testing.T, args ...string) string {
	t.Helper()
	out, err := execute(t, args...)
	if err != nil {
		t.Fatalf("%q: %v", args, err)
	}
	return out
}

func writeFile(t *testing.T, name, text string) {
	t.Helper()
	if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestMistakesAreNamedAndLeaveNothingBehind(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "other.json", "\uFEFF{}")
	for want, args := range map[string][]string{
		"usage: keyspace split PREFIX NAME":  {"split", "sales"},
		"usage: keyspace plan FILE":          {"plan", "--config", "cluster.yaml"},
		"usage: keyspace certs [--config":    {"certs", "cluster.yaml"},
		"with --restore BACKUP":              {"restore", "--from", "monday"},
		`and not "lb:2379"`:                  {"certs", "--host", "::1,lb:2379"},
		`and not "https://lb"`:               {"certs", "gateway", "--host", "https://lb"},
		"--dir is empty":                     {"status", "--dir", ""},
		"--config is empty":                  {"certs", "--config", ""},
		"--endpoints is empty":               {"drill", "--endpoints", "", "--scale", "0"},
		"--renew needs the authority":        {"certs", "--renew"},
		`"s3://bucket/monday" is not a path`: {"backup", "s3://bucket/monday"},
		`"vault:/monday" is not a path`:      {"backup", "vault:/monday"},
		`"gs://b/c" is not a path`:           {"verify", "gs://b/c"},
		`"s3://b/c" is not a path`:           {"up", "--restore", "s3://b/c"},
		`"nfs://b/c" is not a path`:          {"up", "--dir", "nfs://b/c"},
		`"s3://certs" is not a path`:         {"certs", "--out", "s3://certs"},
		"which is a directory":               {"drill", "--html", ".", "--nodes", "0"},
		"other.json: it is not one that":     {"drill", "merge", "other.json"},
	} {
		if _, err := execute(t, args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", args, err, want)
		}
	}
	if entries, err := os.ReadDir("."); err != nil || len(entries) != 1 {
		t.Errorf("the directory holds %v (%v), want only other.json", entries, err)
	}
}

func TestVersionIsAlsoAFlag(t *testing.T) {
	if flag, command := succeed(t, "--version"), succeed(t, "version"); flag != command {
		t.Errorf("--version printed %q, and version %q", flag, command)
	}
}

func TestPlanWritesThroughALink(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "kept.yaml", "name: linked\n")
	if err := os.Symlink("kept.yaml", "cluster.yaml"); err != nil {
		t.Fatal(err)
	}
	succeed(t, "plan", "cluster.yaml")
	if cluster, err := topology.Load("kept.yaml"); err != nil || cluster.ID == "" {
		t.Errorf("the link's target was not planned (%v)", err)
	}
}

func TestStripedShardsNameMeansAllItsGroups(t *testing.T) {
	cluster, err := topology.Parse([]byte("shards: [{name: events, stripes: 4}]"))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]int{"events": 5, "events-s3": 1, "default": 1, "event": 0} {
		if shards, err := namedShards(cluster, []string{name}); len(shards) != want || (err != nil) != (want == 0) {
			t.Errorf("%s: got %d shards (%v), want %d", name, len(shards), err, want)
		}
	}
}
