package topology

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"keyspace/internal/admission"
)

// DefaultPort is the first port of every machine unless the file says otherwise.
const DefaultPort = 2379

// Local overrides a cluster file so that the whole cluster runs on this machine.
type Local struct {
	Port                  int           // the first port; it is a unified one
	ID                    string        // replaces the file's
	WatchProgressInterval time.Duration // replaces the file's unless it is 0
}

// NewID returns an identity for a cluster that is about to be founded.
func NewID() string { return strings.ToLower(rand.Text()) }

// Load reads a cluster file. An error names the file, the line and the cause.
func Load(name string) (*Cluster, error) { return load(name, nil) }

// LoadLocal is Load with every machine moved to loopback. An empty name gives the default layout.
func LoadLocal(name string, local Local) (*Cluster, error) {
	if name == "" {
		return build(&source{}, "", &local)
	}
	return load(name, &local)
}

// Default returns the default layout on loopback, from port on, with a new ID.
// It panics if the ports do not fit below 65536.
func Default(port int) *Cluster {
	c, err := LoadLocal("", Local{Port: port, ID: NewID()})
	if err != nil {
		panic(err)
	}
	return c
}

// Parse is Load for a file's content. Relative paths start at the working directory.
func Parse(text []byte) (*Cluster, error) { return parse(text, ".", nil) }

func load(name string, local *Local) (*Cluster, error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	c, err := parse(text, filepath.Dir(name), local)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	c.Path = name
	return c, nil
}

func parse(text []byte, dir string, local *Local) (*Cluster, error) {
	s, err := decode(text)
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	return build(s, dir, local)
}

func (l *Local) override(f *file) {
	f.Port, f.ID, f.Placement = l.Port, l.ID, nil
	f.WatchProgressInterval = cmp.Or(l.WatchProgressInterval, f.WatchProgressInterval)
	for i := range f.Machines {
		f.Machines[i].Address, f.Machines[i].Port = loopback, 0
	}
}

// Encode returns a cluster file that loads as c from any directory, with its
// ID and every process's place written out.
func (c *Cluster) Encode() ([]byte, error) { return encode(c.file) }

// ParseAdmission returns the checked admission section of a cluster file.
func ParseAdmission(text []byte) (admission.Config, error) {
	s, err := decode(text)
	if err != nil {
		return admission.Config{}, err
	}
	return s.Admission, s.checkAdmission()
}

// WithAdmission returns a copy of c with other admission rules.
func (c *Cluster) WithAdmission(rules admission.Config) *Cluster {
	changed := *c
	changed.Admission, changed.file.Admission = rules, rules
	return &changed
}

// Plan returns the cluster file's text with an ID and the place of every
// process written into it, so that later edits move nothing by accident. It
// keeps the settings, the comments, and any ID and places already there.
func Plan(text []byte) ([]byte, error) {
	s, err := decode(text)
	if err != nil {
		return nil, err
	}
	c, err := build(s, "", nil)
	if err != nil {
		return nil, err
	}
	top := s.root.Content[0]
	top.Kind, top.Tag, top.Style = yaml.MappingNode, "", 0
	if err := set(top, "id", cmp.Or(c.ID, NewID()), "Written by `keyspace plan`. The ID belongs to this cluster's data: never reuse it."); err != nil {
		return nil, err
	}
	if err := set(top, "placement", c.file.Placement, "The machine and port of every process. A replica also uses the next port."); err != nil {
		return nil, err
	}
	return encode(&s.root)
}

func set(mapping *yaml.Node, key string, value any, comment string) error {
	_, node := child(mapping, key)
	if node == nil {
		node = &yaml.Node{}
		mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key, HeadComment: comment}, node)
	}
	return node.Encode(value)
}
