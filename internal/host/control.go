package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/adminserver"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/host/share"
)

const maxClusterFileBytes = 16 << 20

// serveControl starts the supervisor's admin server, through which a running cluster is changed:
//
//	GET  /cluster     the cluster file that this machine runs; with ?after=, only if it is later than that generation
//	POST /cluster     stop what a new file takes away, save it, and start what it adds
//	POST /offer       consider a file that another machine runs
//	POST /reserve     note that ?generation= is about to be given to a file
//	GET  /rules       the admission rules in force here
//	POST /drop-edit   set aside the rules of the machine's own file
//	POST /restart?id= stop one process and start it again
//	POST /vouch?id=   start a shard's only replica, on an operator's word for its disk
//	POST /tidy        delete the files of replicas that have left
//	GET  /connections who is connected to the routers here
//	POST /backed-up   note the time of a backup
//	POST /lock        keep other commands out for as long as the reply is being read
func (l *Local) serveControl(ctx context.Context) error {
	routes := http.NewServeMux()
	routes.Handle("GET /cluster", l.control(l.showCluster))
	routes.Handle("POST /cluster", l.control(l.changeCluster))
	routes.Handle("POST /offer", l.control(l.takeOffer))
	routes.Handle("POST /reserve", l.control(l.reserveGeneration))
	routes.Handle("GET /rules", l.control(func(*http.Request) (any, error) { return l.Rules.inForce(), nil }))
	routes.Handle("POST /drop-edit", l.control(l.dropEdit))
	routes.Handle("POST /restart", l.control(l.restartProcess))
	routes.Handle("POST /vouch", l.control(l.vouchForLoner))
	routes.Handle("POST /tidy", adminserver.Answer(l.tidy))
	routes.Handle("GET /connections", adminserver.Answer(l.showConnections))
	routes.Handle("POST /backed-up", adminserver.Answer(func(*http.Request) (any, error) { return nil, l.dir.writeFile(l.dir.path(backupMark), nil) }))
	routes.Handle("POST /lock", &l.changing)
	for _, name := range l.Machines {
		machine := l.cluster.Machine(name)
		store, err := l.openTrust(machine)
		if err != nil {
			return err
		}
		l.certificates = store
		l.tasks.Go(func() { store.Watch(ctx, l.log) })
		server, err := adminserver.Serve(machine.AdminAddress, routes, store, l.log)
		if err != nil {
			return err
		}
		l.held = append(l.held, server)
	}
	return nil
}

// control runs a request under the supervisor's lock.
func (l *Local) control(do func(*http.Request) (any, error)) http.Handler {
	return adminserver.Answer(func(r *http.Request) (any, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.cancel == nil {
			return nil, errors.New("this machine is stopping")
		}
		return do(r)
	})
}

func (l *Local) showCluster(r *http.Request) (any, error) {
	file := adminapi.ClusterFile{
		Build: build.This(), ID: l.cluster.ID, Generation: l.cluster.Generation, Layout: adminapi.LayoutName(l.cluster), Rules: adminapi.RulesName(l.cluster),
		Certificate: l.certificates.Name(), Heritage: l.Heritage, Restoring: l.Restoring, Unconfirmed: l.unconfirmed, Doubt: l.doubt, Renumbered: l.Renumbered, Relocated: l.Relocated,
		Unproven: l.unproven,
	}
	if after, err := strconv.Atoi(r.FormValue("after")); err == nil && after >= file.Generation {
		return file, nil
	}
	text, err := l.cluster.Encode()
	file.Text = string(text)
	if l.Rules.Edited {
		file.Edit = &adminapi.RulesEdit{File: l.Rules.File, InForce: l.Rules.inForce()}
	}
	file.Size, _ = share.Measure(l.dir.path("data")) // none, if the machine does not say
	return file, err
}

func readClusterFile(r *http.Request, parse func([]byte) (*topology.Cluster, error)) (file adminapi.MachineFile, err error) {
	if err := json.NewDecoder(io.LimitReader(r.Body, maxClusterFileBytes)).Decode(&file.ClusterFile); err != nil {
		return file, err
	}
	file.Cluster, err = parse([]byte(file.Text))
	return file, err
}

func (l *Local) takeOffer(r *http.Request) (any, error) {
	file, err := readClusterFile(r, l.cluster.ParseLater)
	switch {
	case err != nil || l.unconfirmed:
	case adminapi.LayoutName(file.Cluster) == adminapi.LayoutName(l.cluster):
		err = errors.Join(l.addHeritage(file.Heritage), l.noteEpochs(file.Restoring))
	case l.Restoring.Includes(adminapi.LayoutName(file.Cluster)) && file.Cluster.Generation <= l.cluster.Generation:
		err = l.addHeritage(epochOf(file.Heritage))
	case file.Heritage.Epoch >= l.Heritage.Restored:
		l.offered.Store(&file)
	}
	return nil, err
}

func (l *Local) reserveGeneration(r *http.Request) (any, error) {
	generation, err := strconv.Atoi(r.FormValue("generation"))
	if err != nil {
		return nil, err
	}
	return nil, l.addHeritage(adminapi.Heritage{Reserved: generation})
}

func (l *Local) changeCluster(r *http.Request) (any, error) {
	parse := l.cluster.ParseSuccessor
	if l.unconfirmed {
		parse = l.cluster.ParseLater
	}
	file, err := readClusterFile(r, parse)
	if err != nil {
		return nil, err
	}
	cluster := file.Cluster
	switch {
	case l.unconfirmed:
	case cluster.Generation == l.cluster.Generation && cluster.SameLayout(l.cluster):
		return nil, nil // `keyspace up` hears it once for each of its machines
	case l.whole && !cluster.AdvancesSplit(l.cluster):
		return nil, errors.New("`keyspace up` takes a new cluster file only when it starts")
	case cluster.Generation <= l.cluster.Generation:
		return nil, fmt.Errorf("%s already runs generation %d", l.Machines[0], l.cluster.Generation)
	}
	next := l.site
	next.cluster = cluster
	unfounded, err := next.unfoundedShard(r.Context(), l.cluster)
	if err != nil {
		return nil, err
	}
	client, err := l.asker()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	old, _ := client.outgrown(r.Context(), l.cluster, cluster) // in a growth, the new peers have yet to start
	return nil, l.changeTo(lesson{file: cluster, oldCopies: old, heritage: file.Heritage, pushed: true}, func(topology.Process) bool { return false }, unfounded)
}

// changeTo stops the processes that a file takes away and those that are due a restart,
// founds a shard unless that is nil, saves the file, and starts all that it puts here.
func (l *Local) changeTo(to lesson, due func(topology.Process) bool, unfounded *topology.Shard) error {
	name := l.Machines[0]
	if machine := to.file.Machine(name); machine == nil || machine.AdminAddress != l.cluster.Machine(name).AdminAddress {
		return fmt.Errorf("the file moves the supervisor of %s: restart `keyspace host` there with it", name)
	}
	next, given := l.site, l.cluster
	if l.unconfirmed {
		given = nil
	}
	next.take(to, given)
	staying := next.processes()
	defer l.startMissing() // after an error too, which leaves the old file in force
	l.stopInOrder(slices.DeleteFunc(l.processes(), func(m topology.Process) bool {
		return slices.ContainsFunc(staying, func(p topology.Process) bool { return p.ID == m.ID && p.Member == m.Member }) && !due(m) && !slices.Contains(to.oldCopies, m.ID)
	}))
	if err := next.setAsideLeavers(to.oldCopies); err != nil {
		return err
	}
	if err := next.foundNewShard(unfounded); err != nil {
		return err
	}
	if err := next.save(); err != nil {
		return err
	}
	l.take(to, given)
	l.unproven = l.stillUnproven()
	l.dropped, l.doubt, l.sittingOut, l.oldCopies = false, "", slices.Clone(l.unproven), nil
	l.unbriefed = l.unbriefed && !to.pushed
	l.log.Info("the cluster changed", "generation", l.cluster.Generation)
	return nil
}

// take makes a file the site's, in memory. given is the one that the machine was last given, or nil.
func (s *site) take(to lesson, given *topology.Cluster) {
	s.cluster, s.unconfirmed, s.disregarded = to.file, false, -1
	s.Rules = s.Rules.given(to.file.Admission, given == nil || to.missed)
	if heard := s.Rules.Heard; heard != nil && (to.pushed || heard.Generation <= to.file.Generation) {
		s.Rules.Heard = nil
	}
	s.Heritage, s.Unheard = s.Heritage.With(to.heritage), s.Unheard && !to.pushed && !to.missed
	s.noteRelocations(given, to.relocated...)
}

// tidy ends a change. It does not hold the supervisor's lock while it asks or deletes.
func (l *Local) tidy(r *http.Request) (any, error) {
	l.mu.Lock()
	now := l.site
	l.mu.Unlock()
	client, err := now.asker()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return nil, errors.Join(l.forgetRelocations(&now, client.settled(r.Context())), client.deleteLeavers(r.Context()))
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
