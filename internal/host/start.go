package host

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/clerk"
	"example.com/keyspace.git/internal/wire/trust"
)

// newLocal takes over a directory. It returns what last ran there, or nil.
func newLocal(path string, output io.Writer) (l *Local, before *site, err error) {
	l = &Local{log: slog.New(slog.NewTextHandler(cmp.Or(output, io.Discard), nil)), workers: map[string]*worker{}, claims: make(chan string, 1)}
	l.taken, l.tidier.woken = &catalog.State{}, make(chan struct{}, 1)
	if l.dir, err = newDir(path); err != nil {
		return nil, nil, err
	}
	if err := l.dir.create(); err != nil {
		return nil, nil, err
	}
	lock, err := l.dir.lockSupervisor()
	if err != nil {
		return nil, nil, err
	}
	l.held = append(l.held, lock)
	if _, err := os.Stat(l.dir.clusterFile()); errors.Is(err, fs.ErrNotExist) {
		return l, nil, nil
	}
	if before, err = openSite(path); err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return l, before, nil
}

// connect checks the machine's certificates, and opens them.
func (l *Local) connect(name string) (err error) {
	self := l.own.Machine(name)
	if self.TLS == nil && !self.Loopback() && !l.insecure {
		return fmt.Errorf("anyone who can reach %s could read and change everything: add `tls` to %s, or pass --insecure", self.Host, l.config)
	}
	for _, name := range append([]string{name}, l.Machines[1:]...) {
		if err := checkCertificate(l.own.Machine(name).TLS); err != nil {
			return err
		}
	}
	if l.certificates, err = l.openTrust(self); err != nil {
		return err
	}
	l.client = adminapi.NewClient(l.own, l.certificates, nil)
	return checkOwnName(l.own, self, net.ResolveIPAddr)
}

func checkCertificate(config *trust.Config) error {
	store, err := trust.Open(config)
	if err == nil && store != nil && store.Role() != trust.Peer {
		return fmt.Errorf("%s has the role %s, and a machine needs a peer's certificate: list its common name under tls.peers", config.Cert, store.Role())
	}
	return err
}

// prepare comes after every check that can be made before anything is stopped or changed. With no founder, it founds nothing.
func (l *Local) prepare(before *site, founder Founder, restores bool) (err error) {
	if before == nil || before.unconfirmed {
		if err := l.dir.checkNotHalfFounded(founder != nil, restores); err != nil {
			return err
		}
	}
	if l.Executable == "" {
		if l.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	l.program, _ = os.Stat(l.Executable) // starting a process reports a failure
	if before != nil {
		l.stopInOrder(slices.DeleteFunc(before.processes(), l.inherited.has)) // those that outlived their supervisor
	}
	if err := l.checkPortsFree(); err != nil || founder == nil {
		return err
	}
	return l.found(founder, restores)
}

// foundCatalog makes the machine a founder of a catalog with the site's file.
func (s *site) foundCatalog(store *clerk.Store, removed []string) error {
	state, err := controller.Founding(s.cluster, string(s.Source), slices.Max(s.epochs()), removed)
	s.Removed, state.Caps = state.Removed, s.dir.savedCaps()
	store.Reset(state)
	rebooted := func(r *topology.Replica) bool { return !s.ranSinceBoot(r.Process()) }
	if s.Source == fromEarlier && (store.Witnessed() || slices.ContainsFunc(s.ownReplicas(), rebooted)) {
		store.Doubt() // the directory may be a copy from before a catalog that it helped to found
	}
	return err
}

func (l *Local) openClerk(store *clerk.Store, name string) (err error) {
	l.clerk, err = clerk.New(store, clerk.Options{Machine: name, Address: l.address, Own: l.own, Whole: l.whole, Client: l.client, Log: l.log, Claimed: l.noteClaim})
	return err
}
