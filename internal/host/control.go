package host

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/adminserver"
)

// serveControl starts the supervisor's admin server. Package clerk adds the routes by which the catalog is changed.
//
//	GET  /catalog         the machine's copy, and its view of the leader
//	GET  /catalog/report  how its processes are, once it runs ?revision=
//	GET  /catalog/current whether cluster.yaml is that of the copy
//	POST /relay           ask a batch of the cluster's processes for a command
//	GET  /rules           the admission rules in force here
//	POST /restart?id=     stop one process and start it again
//	POST /vouch?id=       start a shard's only replica, on an operator's word for its disk
//	GET  /old-stripes     the file of ?shard='s stripes in ?edition=, if one of them is kept here
//	GET  /idle-logs       the logs of ?group= that are here, and that no replica runs
//	GET  /logs            the logs of every group that are here, running or not
//	GET  /unlisted        the machines in the file that it was started with, and not in its copy
//	GET  /connections     who is connected to the routers here
//	GET  /restoration     which backup founded this directory, and which shards wait for others
//	POST /backed-up       note the time of a backup
func (l *Local) serveControl() error {
	home := l.dir
	routes, metrics := adminserver.CommonRoutes(l.certificates, home.lastBackup)
	l.clerk.Register(metrics)
	l.clerk.Serve(routes)
	routes.Handle("GET /catalog", adminserver.Answer(l.showView))
	routes.Handle("GET /catalog/report", adminserver.Answer(l.showReport))
	routes.Handle("GET /catalog/current", adminserver.Answer(l.serveCurrent))
	routes.HandleFunc("POST /relay", func(w http.ResponseWriter, r *http.Request) {
		l.client.ServeRelay(w, r, l.standing.Load().site.cluster)
	})
	routes.Handle("GET /rules", l.control(func(*http.Request) (any, error) { return l.rulesInForce(), nil }))
	routes.Handle("POST /restart", l.control(l.restartProcess))
	routes.Handle("POST /vouch", l.control(l.vouchForLoner))
	routes.Handle("GET /old-stripes", adminserver.Answer(l.showOldStripes))
	routes.Handle("GET /idle-logs", adminserver.Answer(l.showIdleLogs))
	routes.Handle("GET /logs", adminserver.Answer(func(*http.Request) (any, error) { return l.standing.Load().site.logs() }))
	routes.Handle("GET /unlisted", adminserver.Answer(func(*http.Request) (any, error) { return adminapi.UnlistedIn(l.own, l.clerk.Copy().Cluster), nil }))
	routes.Handle("GET /connections", adminserver.Answer(l.showConnections))
	routes.Handle("GET "+restorationPath, adminserver.Answer(l.showRestoration))
	routes.Handle("POST /backed-up", adminserver.Answer(func(*http.Request) (any, error) { return nil, home.writeFile(home.path(backupMark), nil) }))
	for _, address := range l.addresses() {
		server, err := adminserver.Serve(address, routes, l.certificates, l.log)
		if err != nil {
			return err
		}
		l.held = append(l.held, server)
	}
	return nil
}

// addresses returns where the supervisor listens. `keyspace up` answers for all its machines.
func (l *Local) addresses() []string {
	all := []string{l.address}
	for _, name := range l.Machines[1:] {
		all = append(all, l.cluster.Machine(name).AdminAddress)
	}
	return all
}

// control runs a request under the supervisor's lock.
func (l *Local) control(do func(*http.Request) (any, error)) http.Handler {
	return adminserver.Answer(func(r *http.Request) (any, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.stopped {
			return nil, errors.New("this machine is stopping")
		}
		return do(r)
	})
}

func (l *Local) restartProcess(r *http.Request) (any, error) {
	id := r.FormValue("id")
	chosen := slices.DeleteFunc(l.processes(), func(m topology.Process) bool { return m.ID != id })
	if len(chosen) == 0 {
		return nil, fmt.Errorf("%q does not run here", id)
	}
	l.log.Info("restarting a process on request", "id", id)
	l.stopInOrder(chosen)
	l.startMissing()
	return nil, nil
}
