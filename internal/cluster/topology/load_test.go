package topology

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestDefaultLayout(t *testing.T) {
	c := Default(2379)
	if got := c.Endpoints(nil)[0] + " " + c.Endpoints(c.Shard("leases"))[0]; got != "127.0.0.1:2379 127.0.0.1:2381" {
		t.Errorf("the first unified and lease ports are %s", got)
	}
	var lanes []string
	for _, r := range c.Routers {
		lanes = append(lanes, r.ID+":"+string(r.Class))
	}
	if got, want := strings.Join(lanes, " "), "leases-a:critical leases-b:critical events-a:bulk events-b:bulk main-a:normal main-b:normal"; got != want {
		t.Errorf("routers are %s, want %s", got, want)
	}
	if len(c.Shards) != 5 || len(c.replicas) != 15 || len(c.Addresses()) != 49 {
		t.Errorf("%d shards, %d replicas, %d ports", len(c.Shards), len(c.replicas), len(c.Addresses()))
	}
}

func TestMistakesNameLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                       "line 1: the file has no settings",
		"name: a\nmachine: [a]":                  `line 2: unknown setting "machine"`,
		"shards:\n- name: pods\n  replica: 3":    `line 3: unknown setting "replica"`,
		"name: a\nname: b":                       `line 2: mapping key "name" already defined`,
		"name: a\n---\nname: b":                  "line 2: a second YAML document",
		"name: a\nport: '80'":                    "line 2: the number `80` must not be in quotes",
		"\tname: a":                              "line 1: found a tab",
		"name: a\nport: many":                    "line 2: found `many` where a whole number belongs",
		"name: a\nport: 65530":                   "line 2: the ports of local would pass 65535",
		"name: a\nmachines: a, b":                "line 2: found `a, b` where a list",
		"name: a\ntls:":                          "line 2: tls is empty",
		"name: a\ntls: {ca: x}":                  "line 2: tls: give `dir`",
		"tls:\n  dir: x\n  peers: ['*']":         `line 1: tls: "*" must be a name`,
		"machines:\n- a\n- b\n- a":               `line 4: the machine "a" is listed twice`,
		"machines:\n- a\n-\n- b\n- c":            "line 3: an entry is empty",
		"name: x\nmachines: [a, b]":              "line 2: the shard leases needs a machine for each of its 3 replicas",
		"machines:\n- {name: a, address: a:1}":   `line 2: "a:1" is not a host name`,
		"machines:\n- 0.0.0.0":                   "line 2: other machines cannot connect",
		"machines:\n- {name: a, zone: z}\n- b":   "line 3: only one of a and b has a zone",
		"machines:\n- a\n- localhost":            "line 3: only one of a and localhost is on loopback",
		"shards:\n- pods\n- secrets":             `line 3: the shard "secrets" needs prefixes`,
		"shards:\n- pods\n- pods":                "line 3: there are two shards named pods",
		"shards:\n- name: pods\n  replicas: 4":   "line 3: 4 replicas survive no more failures than 3",
		"shards:\n- name: pods\n  replicas: 0":   "line 3: replicas is 0",
		"shards:\n- name: pods\n  class: high":   `line 3: the class "high"`,
		"shards:\n- name: pods\n  budget: 8":     `line 3: "8" is not a size`,
		"shards:\n- name: pods\n  budget: 1,5GB": `line 3: "1,5GB" is not a size`,
		"shards:\n- name: pods\n  history: 5":    "line 3: found `5` where a duration",
		"shards:\n- name: pods\n  machines: [z]": `line 3: the machine "z" is not in`,
		"shards:\n- {name: ../x, prefixes: [a]}": `line 2: the name "../x"`,
		"lanes:\n- {name: a, shards: [pods]}":    "line 1: no lane has `unified: true`",
		"lanes:\n- {name: a, shards: [pod]}":     `line 2: there is no shard named "pod"`,
		"placement:\n  pods-9: local":            `line 2: the cluster has no replica, router or router port named "pods-9"`,
		"placement:\n  pods-1: far":              `line 2: "pods-1" is placed on "far"`,

		"shards:\n- pods\n- name: x\n  prefixes:\n  - /a\n  - /registry/pods": `line 6: the prefix "/registry/pods/" already belongs`,
		"placement:\n  pods-1: local:5000\n  pods-2: local:5001":              "line 3: pods-1 and pods-2 need the same port",
		"machines: [a, b, c]\nplacement:\n  pods-1: a\n  pods-2: a":           "line 4: pods-1 and pods-2 are both on a",
		"admission:\n  rules:\n  - deny: true\n  - level: nope":               "line 4: admission rule 2",
		"admission:\n  rules:\n  - {identity: guest, deny: true}":             "line 3: without `tls`",

		"heal-after: 5m":                               `line 1: unknown setting "heal-after": the settings here are name, port, nodes,`,
		"machines: [{name: a, ip: b}]":                 `line 1: unknown setting "ip": the settings here are name, address,`,
		"shards: [{name: pods, size: 1}]":              `line 1: unknown setting "size": the settings here are name, class,`,
		"lanes: [{shard: pods}]":                       `line 1: unknown setting "shard": the settings here are name, shards,`,
		"tls: {cacert: a}":                             `line 1: unknown setting "cacert": the settings here are dir,`,
		"admission: {rules: [{user: a}]}":              `line 1: unknown setting "user": the settings here are identity,`,
		"tls: true":                                    "line 1: found `true` where settings such as {dir: certs} belong",
		"shards:\n  events: {stripes: 3}":              "line 2: found settings where a list belongs",
		"machines:\n - name: a\n address: b":           "line 1: in the list that follows, a line is indented wrongly",
		"shards: [events]\nplacement: {pods-1: local}": "line 2: the cluster has no replica, router or router port named \"pods-1\": a `shards` list replaces",

		"admission:\n  rules:\n  - deny: true\n    identity:":  "line 4: `identity` is blank",
		"admission:\n  rules:\n  - {prefix: '', level: high}":  "line 3: `prefix` is blank",
		"admission:\n  rules:\n  - {verbs: [], deny: true}":    "line 3: `verbs` is blank",
		"admission:\n  rules:\n  - {prefix: /secret, deny: ~}": "line 3: `deny` is blank",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q\n got: %v\nwant: %s", text, err, want)
		}
	}
}

const sample = `# A comment.
name: production
machines:
  - {name: a, address: 10.0.0.1, memory: 64GiB}
  - b
  - c
shards:
  - leases
  - {name: events, budget: 1.5 GB, history: 2m, stripes: 2}
tls:
  dir: /certs
admission:
  rules:
    - {identity: guest, deny: true}
`

func TestWindowsTextReadsTheSame(t *testing.T) {
	want := mustParse(t, sample)
	if got := mustParse(t, "\ufeff"+strings.ReplaceAll(sample, "\n", "\r\n")); !reflect.DeepEqual(got, want) {
		t.Error("a byte order mark and CRLF changed the cluster")
	}
	if events := want.Shard("events"); events.BudgetBytes != 1.5e9 || events.HistoryAge != 2*time.Minute || events.Class != Bulk {
		t.Errorf("events is %+v", events)
	}
	if got := want.Machine("b").TLS.Cert; got != "/certs/peer-b.crt" {
		t.Errorf("b's certificate is %s", got)
	}
}

func TestEncodeLoadsAsTheSameCluster(t *testing.T) {
	for _, c := range []*Cluster{mustParse(t, sample), Default(4000)} {
		text, err := c.Encode()
		if err != nil {
			t.Fatal(err)
		}
		again := mustParse(t, string(text))
		again.pins = c.pins
		if !reflect.DeepEqual(again, c) {
			t.Errorf("this loads as another cluster:\n%s", text)
		}
	}
}

func TestALocalClusterIgnoresTheFilesPorts(t *testing.T) {
	name, local := filepath.Join(t.TempDir(), "cluster.yaml"), Local{Port: 4000, ID: "founded"}
	load := func(text []byte) *Cluster {
		t.Helper()
		if err := os.WriteFile(name, text, 0o600); err != nil {
			t.Fatal(err)
		}
		c, err := LoadLocal(name, local)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	want := load([]byte("{machines: [{name: a}], lanes: [{name: main, unified: true, routers: 1}]}"))
	text := []byte("{port: 5000, machines: [{name: a, port: 6000}], lanes: [{name: main, unified: true, routers: 1, port: 3379, names: [etcd.example]}]}")
	saved, err := mustParse(t, string(text)).Encode()
	if err != nil {
		t.Fatal(err)
	}
	if !load(text).SameLayout(want) || !load(saved).SameLayout(want) {
		t.Error("a port in the file changed the layout")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample)
	f.Add("lanes: [{name: a, unified: true, shards: [pods], routers: 3}]\nplacement: {pods-1: 'local:4000'}")
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Parse([]byte(text)); err == nil {
			encoded, err := c.Encode()
			if err != nil {
				t.Fatal(err)
			}
			if err := (Change{From: c, To: mustParse(t, string(encoded))}).Check(); err != nil {
				t.Fatal(err)
			}
		}
	})
}
