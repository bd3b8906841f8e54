package topology

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/trust"
)

// DefaultPort is the first port of every machine unless the file says otherwise.
const DefaultPort = 2379

// Local overrides a cluster file so that the whole cluster runs on this machine.
type Local struct {
	Port                  int           // the first port; it is a unified one
	ID                    string        // replaces the file's
	KeepPlacement         bool          // Encode wrote the file, so its placement is kept if it has this first port already
	WatchProgressInterval time.Duration // replaces the file's unless it is 0
}

// NewID returns an identity for a cluster that is about to be founded.
func NewID() string { return strings.ToLower(rand.Text()) }

// Load reads a cluster file. An error names the file, the line and the cause.
func Load(name string) (*Cluster, error) { return load(name, byHand, nil) }

// LoadUsed is Load for a file that a machine has run with. It may keep a blank rule that an earlier build took.
func LoadUsed(name string) (*Cluster, error) { return load(name, byHandBefore, nil) }

// LoadSaved is Load for a file that Encode wrote, in this build or an earlier one.
func LoadSaved(name string) (*Cluster, error) { return load(name, byBuild, nil) }

// LoadLocal is Load with every machine moved to loopback. An empty name gives the default layout.
func LoadLocal(name string, local Local) (*Cluster, error) {
	if name == "" {
		return build(&source{}, "", &local)
	}
	if local.KeepPlacement {
		return load(name, byBuild, &local)
	}
	return load(name, byHand, &local)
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
func Parse(text []byte) (*Cluster, error) { return parse(text, byHand, ".", nil) }

// ParseSaved is LoadSaved for a file's content.
func ParseSaved(text []byte) (*Cluster, error) { return parse(text, byBuild, ".", nil) }

func load(name string, by author, local *Local) (*Cluster, error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	c, err := parse(text, by, filepath.Dir(name), local)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	c.Path = name
	return c, nil
}

func parse(text []byte, by author, dir string, local *Local) (*Cluster, error) {
	s, err := decode(text, by)
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	return build(s, dir, local)
}

func (l *Local) override(f *file) {
	if !l.KeepPlacement || f.Port != l.Port {
		f.Placement = nil
	}
	f.Members, f.Moving = nil, moving{}
	f.Port, f.ID, f.Generation = l.Port, l.ID, 0
	f.WatchProgressInterval = cmp.Or(l.WatchProgressInterval, f.WatchProgressInterval)
	for i := range f.Machines {
		f.Machines[i].Address, f.Machines[i].Port = loopback, 0
	}
	for i := range f.Lanes {
		f.Lanes[i].Names, f.Lanes[i].Port = nil, 0
	}
}

// Encode returns a cluster file that loads as c from any directory, with its
// ID and every process's place written out.
func (c *Cluster) Encode() ([]byte, error) { return c.file.encode() }

// EncodeWithRemoved is Encode for a file that also names the machines which have left.
func (c *Cluster) EncodeWithRemoved(names []string) ([]byte, error) {
	if c.text != nil && len(names) == 0 {
		return c.text, nil
	}
	f := c.file
	f.Removed = names
	return f.encode()
}

// ParseAdmission returns the checked admission section of a cluster file.
func ParseAdmission(text []byte) (access.Config, error) {
	s, err := decode(text, byHand)
	if err != nil {
		return access.Config{}, err
	}
	return s.Admission, s.checkAdmission()
}

// ParseProtection returns how a cluster file, of this build or an earlier one, keeps clients out.
func ParseProtection(text []byte) (tls bool, rules access.Config, err error) {
	s, err := decode(text, byBuild)
	if err != nil {
		return false, rules, err
	}
	return s.TLS != nil, s.Admission, s.Admission.Validate()
}

// WithAdmission returns a copy of c with other admission rules.
func (c *Cluster) WithAdmission(rules access.Config) *Cluster {
	changed := *c
	changed.Admission, changed.file.Admission = rules, rules
	if !rules.Equal(c.Admission) {
		changed.text = nil
	}
	return &changed
}

// CheckAdmission reports whether c could run with other admission rules.
func (c *Cluster) CheckAdmission(rules access.Config) error {
	return (&source{file: c.WithAdmission(rules).file}).checkAdmission()
}

// TLSOf returns the certificate files of a machine, which the file need not list. It is nil in a plaintext cluster.
func (c *Cluster) TLSOf(machine string) *trust.Config { return c.file.TLS.ForMachine(machine) }

// WithTLSOf returns c with the tls section of own, whose paths mean something only on the machine that read them.
func (c *Cluster) WithTLSOf(own *Cluster) (*Cluster, error) {
	changed, err := own.securing(&source{file: c.file})
	if err == nil {
		changed.Path = c.Path
	}
	return changed, err
}

// securing builds s with c's tls section. To turn TLS off gives up rules that name clients, for c's own.
func (c *Cluster) securing(s *source) (*Cluster, error) {
	if s.TLS = c.file.TLS; s.TLS == nil && s.checkAdmission() != nil {
		s.Admission = c.Admission
	}
	return build(s, "", nil)
}

// WithGeneration returns a copy of c with another generation.
func (c *Cluster) WithGeneration(generation int) *Cluster {
	changed := *c
	changed.Generation, changed.file.Generation, changed.text = generation, generation, nil
	return &changed
}

// ParseLater reads another file of c's cluster, with c's tls section.
func (c *Cluster) ParseLater(text []byte) (*Cluster, error) {
	s, err := decode(text, byBuild)
	switch {
	case err != nil:
		return nil, err
	case s.ID != c.ID:
		return nil, fmt.Errorf("this is the cluster with id %s, and the file's id is %q", c.ID, s.ID)
	}
	alike := reflect.DeepEqual(s.TLS, c.file.TLS) && s.Removed == nil
	later, err := c.securing(s)
	if err == nil && alike && maps.Equal(later.file.Placement, s.Placement) {
		later.text = text
	}
	return later, err
}

// SameLayout reports whether two files agree on all but their generation and TLS paths.
func (c *Cluster) SameLayout(other *Cluster) bool {
	theirs := other.file
	theirs.Generation, theirs.TLS = c.file.Generation, c.file.TLS
	a, errA := c.Encode()
	b, errB := theirs.encode()
	return errA == nil && errB == nil && bytes.Equal(a, b)
}
