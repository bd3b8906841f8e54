package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"time"

	"example.com/keyspace.git/internal/host/adminserver"
	"example.com/keyspace.git/internal/replica/disk"
)

// These serve a machine that is started by something, such as a kubelet, which has one fixed command line and no certificate.

// initMark is a file that an operator puts in a new directory, to the effect of --init.
// It goes with the disk, so a machine that has lost its disk is not founded again.
const initMark = "init"

// MarkedForInit reports whether a directory has the mark, and has not been used.
func MarkedForInit(path string) bool {
	_, marked := os.Stat(dir(path).path(initMark))
	_, used := os.Stat(dir(path).clusterFile())
	_, unconfirmed := os.Stat(dir(path).path(unconfirmedMark))
	return marked == nil && (used != nil || unconfirmed == nil)
}

// restoreFolder is a backup that an operator puts in a new directory, to the effect of --restore.
const restoreFolder = "restore"

// BackupToRestore returns the path of a directory's restoreFolder, if it has one.
func BackupToRestore(path string) (backup string, found bool) {
	backup = dir(path).path(restoreFolder)
	_, err := os.Lstat(backup)
	return backup, err == nil
}

// endFirstStart removes the directory's initMark, and renames its restoreFolder, which may be the backup's only copy.
func (d dir) endFirstStart() error {
	err := os.RemoveAll(d.path(initMark))
	if backup, found := BackupToRestore(string(d)); found {
		err = errors.Join(err, os.Rename(backup, d.path("restored-"+time.Now().UTC().Format("20060102T150405Z"))))
	}
	return errors.Join(err, disk.OS().SyncDir(string(d)))
}

// probeTime is how long a process may take to say that it is ready.
const probeTime = 3 * time.Second

// ListenForProbes opens the address for ServeProbes, which must be on loopback since it asks for no certificate.
func ListenForProbes(ctx context.Context, address string) (net.Listener, error) {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return nil, fmt.Errorf("probes have no TLS, so their address must be on loopback, such as 127.0.0.1:2378, and %q is not", address)
	}
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// ServeProbes answers until the listener is closed. /livez is the supervisor's alone: it
// restarts a process that dies, and a restart of the whole machine would mend no quorum.
// /readyz asks each of the machine's processes.
func (l *Local) ServeProbes(listener net.Listener) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := l.home().checkReady(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	})
	server := &http.Server{Handler: adminserver.RefuseOtherNames(listener.Addr().String(), mux), ReadHeaderTimeout: probeTime, IdleTimeout: time.Minute}
	_ = server.Serve(listener) // it has been closed
}

func (d dir) checkReady(ctx context.Context) error {
	s, err := openSite(string(d))
	if err != nil {
		return err
	}
	client, err := s.openClient()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	members := s.processes()
	problems := make([]error, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			if err := client.Get(ctx, m.AdminAddress, "/readyz", nil); err != nil {
				problems[i] = fmt.Errorf("%s: %w", m.ID, err)
			}
		})
	}
	asking.Wait()
	return errors.Join(problems...)
}
