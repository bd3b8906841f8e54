package trust

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A Role is what the holder of a certificate may do.
type Role int

// The roles. Administrators may also act as clients and monitors, and peers as any.
const (
	none    Role = iota - 1 // is left to a monitor that is shut out
	Client                  // uses the etcd API; any trusted certificate with no other role
	Monitor                 // reads metrics and health
	Admin                   // operates the cluster
	Peer                    // is a machine of the cluster
)

func (r Role) String() string {
	return [...]string{"none", "client", "monitor", "admin", "peer"}[r-none]
}

// unit is the organizational unit that gives a certificate the role.
func (r Role) unit() string { return "keyspace-" + r.String() }

func (r Role) includes(other Role) bool { return r == other || r >= Admin && r > other }

// Config is the tls section of the cluster file.
type Config struct {
	// Dir stands for the three files as `keyspace certs` lays them out.
	Dir string `yaml:"dir,omitempty"`
	// CA, Cert and Key are PEM files. "{machine}" stands for the machine's name.
	CA   string `yaml:"ca,omitempty"`
	Cert string `yaml:"cert,omitempty"`
	Key  string `yaml:"key,omitempty"`
	// Peers, Admins and Monitors are patterns of common names. They give roles
	// to certificates that were issued without a role's organizational unit.
	Peers    []string `yaml:"peers,omitempty,flow"`
	Admins   []string `yaml:"admins,omitempty,flow"`
	Monitors []string `yaml:"monitors,omitempty,flow"`

	removedFile string // see ShuttingOut
}

const (
	machinePlaceholder = "{machine}"
	authorityFile      = "ca.crt"
	certificateBlock   = "CERTIFICATE"
)

// Resolve checks c, and turns its files into absolute paths that start at base.
func (c *Config) Resolve(base string) error {
	if c.Dir != "" {
		files := Files(c.Dir, Peer, machinePlaceholder)
		c.Dir, c.CA, c.Cert, c.Key = "", cmp.Or(c.CA, files.CA), cmp.Or(c.Cert, files.Cert), cmp.Or(c.Key, files.Key)
	}
	for _, file := range []*string{&c.CA, &c.Cert, &c.Key} {
		if *file == "" {
			return errors.New("give `dir`, or all of `ca`, `cert` and `key`")
		}
		if !filepath.IsAbs(*file) {
			*file = filepath.Join(base, *file)
		}
	}
	for _, pattern := range slices.Concat(c.Peers, c.Admins, c.Monitors) {
		if _, err := path.Match(pattern, ""); err != nil || strings.Trim(pattern, "*") == "" {
			return fmt.Errorf("%q must be a name, or a pattern such as store-* that leaves clients out", pattern)
		}
	}
	return nil
}

// ForMachine returns the files of one machine. It returns nil if c is nil.
func (c *Config) ForMachine(name string) *Config {
	if c == nil {
		return nil
	}
	own := *c
	for _, file := range []*string{&own.CA, &own.Cert, &own.Key} {
		*file = strings.ReplaceAll(*file, machinePlaceholder, name)
	}
	return &own
}

// Files returns where `keyspace certs` keeps a certificate in dir.
func Files(dir string, role Role, name string) Config {
	stem := filepath.Join(dir, role.String()+"-"+name)
	return Config{CA: filepath.Join(dir, authorityFile), Cert: stem + ".crt", Key: stem + ".key"}
}

func (c *Config) names() [Peer + 1][]string {
	return [...][]string{Monitor: c.Monitors, Admin: c.Admins, Peer: c.Peers}
}

// GrantNotIn returns a pattern that has a role in c and not in other, or "".
func (c *Config) GrantNotIn(other *Config) (Role, string) {
	for role, patterns := range c.names() {
		for _, pattern := range patterns {
			if !slices.Contains(other.names()[role], pattern) {
				return Role(role), pattern
			}
		}
	}
	return Client, ""
}

func (c *Config) roleOf(cert *x509.Certificate) Role {
	matches := func(pattern string) bool {
		ok, _ := path.Match(pattern, cert.Subject.CommonName) // Resolve checked the pattern
		return ok
	}
	names := c.names()
	for role := Peer; role > Client; role-- {
		if slices.Contains(cert.Subject.OrganizationalUnit, role.unit()) || slices.ContainsFunc(names[role], matches) {
			return role
		}
	}
	return Client
}
