package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// mayImport says which package may import which, whatever their rooms. A package may
// also import what those may, and its subpackages count as it.
var mayImport = map[string]string{
	// Rooms that are only a folder.
	"wire":     "",
	"cluster":  "",
	"commands": "",
	"testkit":  "",

	// Parts that know nothing of the store.
	"codec":    "",
	"packing":  "codec",
	"version":  "codec",
	"faults":   "",
	"greeting": "",
	"tlsio":    "greeting",
	"pause":    "",
	"threads":  "pause",
	"cpuload":  "threads",
	"rounds":   "",
	"netpace":  "",
	"presence": "",
	"quick":    "",
	"warm":     "",
	"rpc":      "netpace presence quick threads tlsio warm",
	"inplace":  "",
	"trust":    "inplace pause",
	"disk":     "faults readstamps",

	// What routers and replicas agree on.
	"shardapi":   "packing roster version",
	"roster":     "codec",
	"etcdwire":   "shardapi",
	"readstamps": "shardapi",
	"held":       "brief warm",
	"brief":      "etcdwire",
	"admission":  "etcdwire",
	"access":     "admission",
	"quota":      "admission",
	"readroom":   "admission",
	"gets":       "shardclient",
	"traffic":    "access quota",
	"topology":   "access trust",
	"link":       "netpace pause quick tlsio topology",

	// A Raft group's client: a router, a command, or a stripe's replica at its ordering group.
	"session":     "cpuload link presence topology warm",
	"shardclient": "held readstamps session",

	// The replica's side and the router's side.
	"wal":        "disk version",
	"consensus":  "shardapi wal",
	"state":      "brief warm",
	"mirror":     "state",
	"replica":    "mirror proposer quota relay rounds shardclient state threads topology",
	"proposer":   "consensus cpuload link topology warm",
	"relay":      "",
	"stripes":    "rounds shardclient",
	"fanout":     "shardclient threads",
	"leaseparts": "shardclient",
	"locks":      "etcdwire pause rpc",
	"doorman":    "pause rpc topology",
	"tracing":    "rpc traffic",
	"router":     "doorman gets leaseparts locks readroom fanout stripes rpc traffic tracing",

	// Running and operating a cluster.
	"build":       "link",
	"gctune":      "",
	"hugeheap":    "threads",
	"pulse":       "pause",
	"share":       "replica",
	"adminserver": "build",
	"adminapi":    "build catalog share",
	"catalog":     "access quota",
	"controller":  "catalog topology",
	"clerk":       "adminapi adminserver controller split",
	"statustable": "adminapi",
	"host":        "clerk gctune hugeheap pulse tenure",
	"tenure":      "pause topology",
	"kubeflags":   "topology",
	"livecopy":    "leaseparts stripes",
	"purge":       "shardapi",
	"split":       "livecopy purge",
	"change":      "host split traffic",
	"repair":      "adminapi",
	"backup":      "repair",
	"archive":     "backup",
	"migrate":     "adminapi livecopy",
	"tenants":     "adminapi purge traffic",
	"drill":       "host purge rpc",
	"kubelets":    "drill mockkms",

	// The gateway, which is a program of its own.
	"gatewaycerts": "trust",
	"apicall":      "admission h2",
	"identity":     "h2 trust",
	"room":         "",
	"debt":         "",
	"gate":         "admission pause",
	"front":        "greeting identity pause",
	"poll":         "quick",
	"awake":        "",
	"h2":           "awake poll warm",
	"watchstream":  "",
	"resume":       "apicall watchstream",
	"upstream":     "debt identity pause resume",
	"encryption":   "pause",
	"clearance":    "encryption store upstream",
	"objects":      "",
	"store":        "debt etcdwire pause rpc",
	"finder":       "encryption objects store upstream",
	"auditlog":     "",
	"direct":       "auditlog clearance finder topology",
	"balance":      "",
	"podstatus":    "gate watchstream",
	"listgate":     "",
	"watchlog":     "",
	"linkqueue":    "poll",
	"served":       "linkqueue room upstream watchlog watchstream",
	"usage":        "",
	"gateway":      "usage served listgate podstatus balance direct front gate room upstream",

	// For tests.
	"mockkms":    "",
	"knownbug":   "",
	"randomreq":  "",
	"simulation": "mirror proposer session state",
}

// replayable packages take time and I/O as inputs, so that a seed replays them.
var replayable = []string{"admission", "catalog", "consensus", "controller", "proposer", "relay", "session", "state"}

func allowed(from, to string) bool {
	return from == to || slices.ContainsFunc(strings.Fields(mayImport[from]), func(next string) bool { return allowed(next, to) })
}

// internalName returns the name of a room's own package, or of a package in a room.
func internalName(path string) (name string, ok bool) {
	_, rest, ok := strings.Cut(path, "keyspace.git/internal/")
	parts := strings.Split(rest, "/")
	return parts[min(len(parts), 2)-1], ok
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

func TestReplayablePackagesReadNoClockAndDrawNoDice(t *testing.T) {
	impure := regexp.MustCompile(`[^.]\btime\.(Now|Since|Until|After|AfterFunc|Sleep|NewTimer|NewTicker|Tick)\(|[^.]\brand\.(N|(Int|Uint|Float)\w*|Perm|Shuffle)\(`)
	for line := range strings.Lines(goList(t, "-f", `{{range .GoFiles}}{{$.ImportPath}} {{$.Dir}}/{{.}}{{"\n"}}{{end}}`, "../../internal/...")) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		if !slices.Contains(replayable, filepath.Base(path)) {
			continue
		}
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if call := impure.Find(source); call != nil {
			t.Errorf("%s calls %s)", file, call)
		}
	}
}

func TestTheProgramLinksNoEtcdServerNoKubernetesAndNoTestCode(t *testing.T) {
	for path := range strings.FieldsSeq(goList(t, "-deps", ".")) {
		name, internal := internalName(path)
		if strings.HasPrefix(path, "go.etcd.io/etcd/server/") || strings.Contains(path, "k8s.io/") || internal && (name == "simulation" || name == "randomreq" || name == "knownbug") {
			t.Errorf("the program links %s", path)
		}
	}
}
