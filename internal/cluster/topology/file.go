package topology

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/trust"
)

// file is the cluster file as written. Zero values stand for the defaults.
type file struct {
	Name                  string              `yaml:"name,omitempty"`
	Port                  int                 `yaml:"port,omitempty"`
	Nodes                 int                 `yaml:"nodes,omitempty"`
	Machines              []machineEntry      `yaml:"machines,omitempty"`
	Shards                []shardEntry        `yaml:"shards,omitempty"`
	Lanes                 []laneEntry         `yaml:"lanes,omitempty"`
	WatchProgressInterval time.Duration       `yaml:"watch_progress_interval,omitempty"`
	EtcdPrefix            string              `yaml:"etcd_prefix,omitempty"`
	MaxRequest            size                `yaml:"max_request,omitempty"`
	DisksNeverRolledBack  bool                `yaml:"disks_never_rolled_back,omitempty"`
	HealAfter             time.Duration       `yaml:"heal_after,omitempty"`
	TLS                   *trust.Config       `yaml:"tls,omitempty"`
	Admission             access.Config       `yaml:"admission,omitempty"`
	ID                    string              `yaml:"id,omitempty"`
	Generation            int                 `yaml:"generation,omitempty"`
	Removed               []string            `yaml:"removed,omitempty"`
	Placement             map[string]string   `yaml:"placement,omitempty"`
	Members               map[string]uint64   `yaml:"members,omitempty"` // see members.go
	Moving                moving              `yaml:"moving,omitempty"`
	Editions              map[string]uint64   `yaml:"editions,omitempty"` // see editions.go
	Outgoing              map[string]outgoing `yaml:"outgoing,omitempty"`
}

type machineEntry struct {
	Name      string `yaml:"name"`
	Address   string `yaml:"address,omitempty"`
	Zone      string `yaml:"zone,omitempty"`
	Port      int    `yaml:"port,omitempty"`
	Runs      string `yaml:"runs,omitempty"`
	Apiserver bool   `yaml:"apiserver,omitempty"`
	Memory    size   `yaml:"memory,omitempty"`
	DiskRate  size   `yaml:"disk_rate,omitempty"`
	DiskIOPS  int    `yaml:"disk_iops,omitempty"`
}

type shardEntry struct {
	Name     string        `yaml:"name"`
	Class    Class         `yaml:"class,omitempty"`
	Prefixes []string      `yaml:"prefixes,omitempty,flow"`
	Replicas int           `yaml:"replicas,omitempty"`
	Budget   size          `yaml:"budget,omitempty"`
	History  time.Duration `yaml:"history,omitempty"`
	Stripes  int           `yaml:"stripes,omitempty"`
	Machines []string      `yaml:"machines,omitempty,flow"`
	Split    SplitState    `yaml:"split,omitempty"`
	From     string        `yaml:"from,omitempty"`

	// Earlier builds wrote these. A shard that they divide is refused, with the step to take.
	Partitions  int    `yaml:"partitions,omitempty"`
	PartitionBy string `yaml:"partition_by,omitempty"`
}

type laneEntry struct {
	Name     string   `yaml:"name"`
	Shards   []string `yaml:"shards,omitempty,flow"`
	Unified  bool     `yaml:"unified,omitempty"`
	Routers  int      `yaml:"routers,omitempty"`
	Port     int      `yaml:"port,omitempty"`
	Names    []string `yaml:"names,omitempty,flow"`
	Class    Class    `yaml:"class,omitempty"`
	Machines []string `yaml:"machines,omitempty,flow"`
}

// UnmarshalYAML lets a name stand for a machine. This form of the method keeps
// the decoder's check for unknown fields.
func (m *machineEntry) UnmarshalYAML(decode func(any) error) error {
	if decode(&m.Name) == nil {
		return nil
	}
	type machine machineEntry
	return decode((*machine)(m))
}

// UnmarshalYAML lets a name stand for a shard.
func (s *shardEntry) UnmarshalYAML(decode func(any) error) error {
	if decode(&s.Name) == nil {
		return nil
	}
	type shard shardEntry
	return decode((*shard)(s))
}

// A size is a number of bytes, written as 512MiB or 8 GB.
type size int64

func (s *size) UnmarshalYAML(node *yaml.Node) error {
	n, err := humanize.ParseBytes(node.Value)
	if err != nil || n < 1<<20 || n > 1<<50 || strings.Contains(node.Value, ",") {
		return fmt.Errorf("line %d: %q is not a size of 1MiB or more, such as 512MiB or 1.5GB", node.Line, node.Value)
	}
	*s = size(n)
	return nil
}

// A source is a decoded cluster file that remembers where each value stood.
type source struct {
	file
	root yaml.Node
	// reserved addresses are given only to a process that is pinned to them.
	reserved []string
	// dead machines are given only a process that is pinned to them, or that has no other place.
	dead []string
	// loose entries of the placement pin nothing. They stay in it, since it also gives the counts that the file leaves out.
	loose Pins
}

// A path leads to a value: mapping keys as strings, list indexes as ints.
type path []any

func (p path) to(steps ...any) path { return append(slices.Clip(p), steps...) }

// decoderWords puts the YAML library's messages, which name Go types, in the file's terms.
var decoderWords = []struct {
	pattern *regexp.Regexp
	with    string
}{
	{regexp.MustCompile(`^yaml: (unmarshal errors:\s+)?`), ""},
	{regexp.MustCompile(`^([^l])`), "line 1: $1"}, // the scanner leaves the first line's number out
	{regexp.MustCompile(`found character that cannot start any token`), "found a tab or a stray symbol: indent with spaces, and quote odd text"},
	{regexp.MustCompile(`mapping values are not allowed in this context`), "unexpected colon: check the indentation, and that a plain space follows each colon, here and on the line before"},
	{regexp.MustCompile(`did not find expected '-' indicator`), "in the list that follows, a line is indented wrongly or lacks its dash"},
	{regexp.MustCompile("cannot unmarshal !!str (`\\d+`) into u?int\\d*"), "the number $1 must not be in quotes"},
	{regexp.MustCompile(`cannot unmarshal !!map into \[\]\S+`), "found settings where a list belongs: begin each entry with a dash"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into trust\.Config`), "found ${1}where settings such as {dir: certs} belong"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into time\.Duration`), "found ${1}where a duration such as 30s belongs"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into u?int\d*`), "found ${1}where a whole number belongs"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into bool`), "found ${1}where true or false belongs"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into \[\]\S+`), "found ${1}where a list such as [a, b] belongs"},
	{regexp.MustCompile(`cannot unmarshal !!(seq|map) into \S+`), "found a list or mapping of the wrong shape"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into \S+`), "found ${1}where settings such as `name: value` belong"},
	{regexp.MustCompile(`found where`), "found a list or mapping where"},
}

// An author is who wrote a cluster file.
type author int

const (
	byHand       author = iota
	byHandBefore        // for an earlier build, which took a blank rule
	byBuild             // this one or an earlier one, which saved {deny: false} as {}
)

func decode(text []byte, by author) (*source, error) {
	var s source
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	err := decoder.Decode(&s.file)
	if errors.Is(err, io.EOF) {
		return nil, errors.New("line 1: the file has no settings")
	}
	if err == nil && by != byBuild { // a build's file has none of these mistakes, and every process of the cluster reads it
		err = cmp.Or(errors.Join(yaml.Unmarshal(text, &s.root), expectEnd(decoder)), checkEntries(&s.root))
	}
	if err == nil && by == byHand {
		err = cmp.Or(checkTags(&s.root, text), s.checkBlanks(), s.checkSpelling())
	}
	if err != nil {
		message := unknownSetting.ReplaceAllStringFunc(err.Error(), listKnownSettings)
		for _, words := range decoderWords {
			message = words.pattern.ReplaceAllString(message, words.with)
		}
		return nil, errors.New(message)
	}
	return &s, nil
}

// checkEntries refuses an empty list entry, which the decoder would drop or leave blank.
func checkEntries(node *yaml.Node) error {
	for _, entry := range node.Content {
		if node.Kind == yaml.SequenceNode && entry.Tag == "!!null" {
			return fmt.Errorf("line %d: an entry is empty", entry.Line)
		}
		if err := checkEntries(entry); err != nil {
			return err
		}
	}
	return nil
}

// checkBlanks refuses rules, or a rule's field, with no value, as an unset template variable leaves them.
// They would match everything, or deny nothing.
func (s *source) checkBlanks() error {
	rules := path{"admission", "rules"}
	for _, at := range []path{rules[:1], rules} {
		if _, value := s.find(at); value != nil && value.ShortTag() == "!!null" {
			return s.errorf(at, "`%s` is blank: for no rules, write `rules: []` or leave `admission` out", at[len(at)-1])
		}
	}
	// Decoded again as it was written, so that aliases and merges are followed.
	var written struct {
		Admission struct{ Rules []map[string]any }
	}
	if err := s.root.Decode(&written); err != nil {
		return err
	}
	for i, rule := range written.Admission.Rules {
		if len(rule) == 0 && slices.ContainsFunc(s.Admission.Rules[i:], func(r access.Rule) bool { return r.Deny }) {
			return s.errorf(rules.to(i), "the rule is empty, and would let everybody past the rules below it")
		}
		for _, field := range slices.Sorted(maps.Keys(rule)) {
			if list, isList := rule[field].([]any); rule[field] == nil || rule[field] == "" || isList && len(list) == 0 {
				return s.errorf(rules.to(i, field), "`%s` is blank: give it a value, or leave it out", field)
			}
		}
	}
	return nil
}

func expectEnd(decoder *yaml.Decoder) error {
	var next yaml.Node
	switch err := decoder.Decode(&next); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("line %d: a second YAML document starts here, and a cluster file has one", next.Line)
}

// errorf reports a mistake at the line of the value at p, or of the nearest
// enclosing one if it was left to its default.
func (s *source) errorf(p path, format string, args ...any) error {
	if len(s.root.Content) == 0 { // it was not read from a file
		return fmt.Errorf(format, args...)
	}
	line, _ := s.find(p)
	return fmt.Errorf("line "+strconv.Itoa(line)+": "+format, args...)
}

// has reports whether the file spells out the value at p.
func (s *source) has(p path) bool {
	_, value := s.find(p)
	return value != nil
}

func (s *source) find(p path) (line int, value *yaml.Node) {
	if len(s.root.Content) == 0 {
		return 1, nil
	}
	node := s.root.Content[0]
	line = node.Line
	for _, step := range p {
		label, value := child(node, step)
		if value == nil {
			return line, nil
		}
		line, node = label.Line, value
	}
	return line, node
}

// child returns the value at one step below node, and the node that introduces it.
func child(node *yaml.Node, step any) (label, value *yaml.Node) {
	if i, ok := step.(int); ok && node.Kind == yaml.SequenceNode && i < len(node.Content) {
		return node.Content[i], node.Content[i]
	}
	for i := 0; node.Kind == yaml.MappingNode && i < len(node.Content); i += 2 {
		if node.Content[i].Value == step {
			return node.Content[i], node.Content[i+1]
		}
	}
	return nil, nil
}

func encode(value any) ([]byte, error) {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(value), encoder.Close())
	return text.Bytes(), err
}
