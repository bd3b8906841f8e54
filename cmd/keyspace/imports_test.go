package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// mayImport says which package under internal may import which. A package may
// also import what those may, and a directory's subpackages count as it.
var mayImport = map[string]string{
	// Parts that know nothing of the store.
	"codec":   "",
	"packing": "codec",
	"faults":  "",
	"tlsio":   "",
	"rpc":     "tlsio",
	"trust":   "",
	"disk":    "faults",

	// What routers and replicas agree on.
	"shardapi":  "packing",
	"etcdwire":  "shardapi",
	"admission": "etcdwire",
	"traffic":   "admission",
	"topology":  "admission trust",
	"netpace":   "topology",
	"link":      "netpace tlsio",

	// The replica's side and the router's side. A stripe's replica is also a client of its ordering group.
	"wal":         "codec disk",
	"consensus":   "shardapi wal",
	"state":       "etcdwire",
	"replica":     "proposer shardclient state topology traffic",
	"proposer":    "consensus link topology",
	"session":     "link topology",
	"shardclient": "session",
	"stripes":     "shardclient",
	"fanout":      "shardclient",
	"router":      "fanout stripes rpc traffic",

	// Running and operating a cluster.
	"build":       "link",
	"gctune":      "",
	"share":       "replica",
	"adminserver": "build",
	"adminapi":    "build share",
	"statustable": "adminapi",
	"host":        "adminapi adminserver gctune",
	"kubeflags":   "topology",
	"leasecopy":   "shardclient",
	"livecopy":    "stripes",
	"purge":       "shardapi",
	"split":       "livecopy purge",
	"rolling":     "host split",
	"operate":     "adminapi",
	"backup":      "operate",
	"migrate":     "livecopy",
	"throttle":    "adminapi purge",
	"drill":       "host purge rpc",

	// For tests.
	"randomreq":  "",
	"simulation": "proposer session state",
}

// replayable packages take time and I/O as inputs, so that a seed replays them.
var replayable = []string{"admission", "consensus", "proposer", "session", "state"}

func allowed(from, to string) bool {
	return from == to || slices.ContainsFunc(strings.Fields(mayImport[from]), func(next string) bool { return allowed(next, to) })
}

func internalName(path string) (name string, ok bool) {
	rest, ok := strings.CutPrefix(path, "keyspace/internal/")
	name, _, _ = strings.Cut(rest, "/")
	return name, ok
}

func goList(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.Command("go", append([]string{"list", "-buildvcs=false"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(out)
}

func TestImportsFollowTheLayers(t *testing.T) {
	for line := range strings.Lines(goList(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../../internal/...")) {
		paths := strings.Fields(line)
		from, _ := internalName(paths[0])
		if _, listed := mayImport[from]; !listed {
			t.Errorf("%s has no entry in mayImport", from)
			continue
		}
		for _, path := range paths[1:] {
			to, internal := internalName(path)
			if internal && !allowed(from, to) || slices.Contains(replayable, from) && (path == "os" || path == "net") {
				t.Errorf("%s must not import %s", paths[0], path)
			}
		}
	}
}

func TestTheProgramLinksNoEtcdServerAndNoTestCode(t *testing.T) {
	for path := range strings.FieldsSeq(goList(t, "-deps", ".")) {
		name, internal := internalName(path)
		if strings.HasPrefix(path, "go.etcd.io/etcd/server/") || internal && (name == "simulation" || name == "randomreq") {
			t.Errorf("the program links %s", path)
		}
	}
}
