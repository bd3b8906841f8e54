package controller_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// A world runs the real nodes and controller on a simulated clock, network and disks, so a seed replays it.
// A Raft group is only its roster here: the simulation in testkit takes real ones through the same steps.
type world struct {
	t             *testing.T
	rand          *rand.Rand
	now           time.Duration
	events        []event
	loss          float64
	slowestAnswer time.Duration // to the controller
	snapshotTime  time.Duration
	routersAge    bool                     // they need a restart once the groups have changed
	shortenedAt   map[string]time.Duration // by replica

	machines  []*machine
	groups    map[string]*group
	committed map[uint64]*catalog.State
	latest    *catalog.State
	files     map[string]*topology.Cluster
	onCommit  func(by *machine)
	added     []string // the group of each new member
	diagnosis catalog.Diagnosis
	editions  shardapi.Editions // see restripe_test.go
	retired   shardapi.Edition
}

type event struct {
	at time.Duration
	do func()
}

type machine struct {
	*world
	name   string
	side   int           // of a partition
	node   *catalog.Node // nil while it is down
	disk   catalog.Disk
	copies []catalog.Disk

	badDisk, full bool // its replicas store nothing; it has no memory to spare
	hasClients    bool
	frozen        bool // it cannot take a new file, and runs as it last did
	renewable     bool // its supervisor has a new program
	tooOld        bool // its build does not speak the version in force
	refuses       bool // the catalog's messages, as it cannot save them
	processes     map[string]*process
	view          controller.World
	since         time.Duration
	asking        *int // counts the open questions of its controller
}

type process struct {
	member   uint64
	revision uint64
	began    time.Duration
	stopping bool
}

type group struct {
	roster.Roster
	leader    uint64
	unfounded bool // it was added to a running cluster, and its founders wait for each other
}

const loadTime = 700 * time.Millisecond

func newWorld(t *testing.T, seed uint64, text string) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), groups: map[string]*group{}, committed: map[uint64]*catalog.State{}, files: map[string]*topology.Cluster{}}
	w.shortenedAt = map[string]time.Duration{}
	planned, err := topology.Plan([]byte("id: x\n" + text))
	w.must(err)
	file := w.parse(string(planned))
	w.latest, err = controller.Founding(file, "init", 0, nil)
	w.must(err)
	w.foundGroups()
	for _, name := range file.MachineNames() {
		m := &machine{world: w, name: name, disk: catalog.Disk{Committed: w.latest}}
		w.machines = append(w.machines, m)
		w.after(w.upTo(time.Second), func() { m.start(false) })
	}
	return w
}

func (w *world) foundGroups() {
	for _, shard := range w.file().Shards {
		if w.groups[shard.Name] == nil {
			w.groups[shard.Name] = &group{Roster: roster.Of(roster.IDs(shard.Listed()), nil).Placed(shard.Listed()), unfounded: w.latest.Revision > 0}
		}
	}
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("at %v: %v", w.now, err)
	}
}

func (w *world) parse(text string) *topology.Cluster {
	if w.files[text] == nil {
		file, err := topology.ParseSaved([]byte(text))
		w.must(err)
		w.files[text] = file
	}
	return w.files[text]
}

func (w *world) file() *topology.Cluster            { return w.parse(w.latest.File) }
func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }
func (w *world) chance(p float64) bool              { return w.rand.Float64() < p }
func (w *world) any() *machine                      { return w.machines[w.rand.IntN(len(w.machines))] }

func (w *world) machine(name string) *machine {
	return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.name == name })]
}

func (w *world) leader() *machine {
	for _, m := range w.machines {
		if m.node != nil && m.node.Leads(w.now) && m.node.Ready() {
			return m
		}
	}
	return nil
}

func (w *world) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(w.events, w.now+d, func(e event, at time.Duration) int { return cmp.Or(cmp.Compare(e.at, at), -1) })
	w.events = slices.Insert(w.events, i, event{w.now + d, do})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := w.events[0]
		w.now, w.events = e.at, w.events[1:]
		e.do()
	}
	w.now = end
}

func (w *world) delay() time.Duration {
	if w.chance(w.loss) {
		return w.upTo(5 * time.Second)
	}
	return w.upTo(20 * time.Millisecond)
}

func (m *machine) start(proven bool) {
	if m.node != nil {
		return
	}
	m.node, m.processes, m.view = catalog.NewNode(m.disk, proven, m.rand), map[string]*process{}, controller.World{}
	m.asking = new(int)
	m.tick(m.node)
}

func (m *machine) kill() { m.node, m.processes = nil, nil }

func (m *machine) reaches(other *machine) bool { return other.node != nil && m.side == other.side }

func (m *machine) tick(node *catalog.Node) {
	if m.node != node {
		return
	}
	m.after(100*time.Millisecond, func() { m.tick(node) })
	if other := m.any(); node.Leader(m.now) == "" && m.chance(0.1) && m.reaches(other) && other.node.State().Revision > 0 {
		node.Join(m.now, other.node.State())
	}
	if m.settle(); m.node == node {
		m.control()
		m.settle()
	}
}

// settle stores the node's disk, runs its file, and sends what is due.
func (m *machine) settle() {
	node, state := m.node, m.node.State()
	if m.disk.Writes != node.Disk().Writes {
		m.copies = append(m.copies, m.disk)
	}
	if m.disk = node.Disk(); state.File != "" {
		node.Place(m.name, m.parse(state.File).MachineNames())
		m.runProcesses(state)
	}
	if m.noteCommitted(state); m.node != node {
		return
	}
	for _, message := range node.Poll(m.now) {
		m.send(node, message)
	}
}

func (m *machine) noteCommitted(state *catalog.State) {
	switch known := m.committed[state.Revision]; {
	case state.Revision == 0 || known == state:
	case known != nil:
		a, _ := json.Marshal(known)
		b, _ := json.Marshal(state)
		m.t.Fatalf("at %v, revision %d was committed twice:\n%s\n%s", m.now, state.Revision, a, b)
	default:
		m.committed[state.Revision], m.latest = state, state
		if m.foundGroups(); m.onCommit != nil {
			m.onCommit(m)
		}
	}
}

func (m *machine) send(node *catalog.Node, message catalog.Message) {
	heard := false
	hear := func(reply *catalog.Reply) {
		if !heard && m.node == node {
			heard = true
			node.Hear(m.now, message, reply)
			m.settle()
		}
	}
	m.after(3*time.Second, func() { hear(nil) })
	m.after(m.delay(), func() {
		if to := m.machine(message.To); m.reaches(to) && !to.refuses && !m.chance(m.loss) {
			reply := to.node.Answer(m.now, message)
			to.settle()
			m.after(m.delay(), func() { hear(&reply) })
		}
	})
}

func (m *machine) runProcesses(state *catalog.State) {
	if m.frozen {
		return
	}
	running := map[string]*process{}
	for _, p := range m.parse(state.File).ProcessesAt(m.name) {
		old, due := m.processes[p.ID], state.Operation.Restarting
		if old == nil || old.member != p.Member {
			old = &process{member: p.Member, revision: state.Revision, began: m.now}
		} else if due.Machines[p.ID] == m.name && old.revision < due.Revision && !old.stopping {
			old.stopping = true
			m.after(m.upTo(m.slowestAnswer/2+1), func() { *old = process{member: p.Member, revision: state.Revision, began: m.now} })
		}
		running[p.ID] = old
	}
	m.processes = running
	m.renewable = m.renewable && !slices.Contains(state.Operation.Restarting.Supervisors, m.name)
}

// control is one round of the controller, which waits for its questions to be answered, each at its own moment. Its orders may be late.
func (m *machine) control() {
	node, v := m.node, &m.view
	if *m.asking > 0 {
		return
	}
	if !node.Leads(m.now) {
		*v = controller.World{}
	}
	if !node.Leads(m.now) || !node.Ready() {
		return
	}
	if state := node.State(); v.State != state {
		if v.State == nil || v.State.Operation.ID != state.Operation.ID {
			v.Machines = map[string]controller.Report{}
		}
		v.State, v.File, v.Groups, m.since = state, m.parse(state.File), nil, m.now
	}
	v.Age, v.Contacts = m.now-m.since, node.Contacts(m.now)
	v.Now, v.Vitals, v.CheckRoom = m.clock(), m.vitals(), m.checkRoom
	v.Refusals = map[string]string{}
	for _, other := range m.machines {
		if other.refuses {
			v.Refusals[other.name] = "no space left on device"
		}
	}
	d := controller.Decide(*v)
	if v.Memory = d.Noted; d.Next != nil {
		node.Propose(d.Next)
	} else {
		m.diagnosis, v.Routers = d.Diagnosis, map[string]controller.RouterReport{}
	}
	for _, r := range d.AskRouters {
		home := m.machine(r.Machine.Name)
		v.Routers[r.AdminAddress] = controller.RouterReport{Up: m.side == home.side && home.processes[r.ID] != nil, HasClients: home.hasClients}
	}
	for _, shard := range d.Found {
		m.groups[shard.Name].unfounded = false
	}
	for _, order := range d.Orders {
		m.after(m.delay(), func() { m.obey(order) })
	}
	v.Groups, v.Editions = map[string]roster.Report{}, map[string]shardapi.Editions{}
	for _, p := range d.Plans {
		m.plan(p)
	}
	v.Shortened = map[string]bool{}
	for _, r := range d.Shorten {
		m.shortenedAt[r.ID] = cmp.Or(m.shortenedAt[r.ID], m.now+m.snapshotTime)
		v.Shortened[r.ID] = m.now >= m.shortenedAt[r.ID]
	}
	for _, name := range d.AskGroups {
		m.ask(func() { v.Groups[name] = m.reportOfGroup(name) })
	}
	for _, name := range d.AskMachines {
		m.ask(func() { v.Machines[name] = m.reportOf(m.machine(name)) })
	}
}

func (m *machine) ask(answer func()) {
	node, open := m.node, m.asking
	*open++
	m.after(m.upTo(m.slowestAnswer+1), func() {
		if *open--; m.node == node {
			answer()
		}
	})
}

func (w *world) clock() time.Time { return time.Unix(0, 0).Add(w.now) }

func (w *world) vitals() map[string]controller.Vitals {
	all := map[string]controller.Vitals{}
	for _, m := range w.machines {
		if m.frozen {
			all[m.name] = controller.Vitals{Trouble: "it cannot take the catalog's file"}
		} else if m.badDisk {
			all[m.name] = controller.Vitals{Ailing: map[string]string{}}
			for id, p := range m.processes {
				if p.member != 0 {
					all[m.name].Ailing[id] = "no space left on device"
				}
			}
		}
		if v := all[m.name]; !m.tooOld {
			v.Speaks, v.InForce = version.Newest, version.Newest
			all[m.name] = v
		}
	}
	return all
}

func (w *world) checkRoom(_, _ *topology.Cluster, name string) error {
	if w.machine(name).full {
		return fmt.Errorf("%s is full", name)
	}
	return nil
}

func (m *machine) reportOf(other *machine) controller.Report {
	if !m.reaches(other) || other.frozen || other.node.State().Revision == 0 {
		return controller.Report{Revision: m.node.State().Revision, Silent: true}
	}
	report := controller.Report{Revision: other.node.State().Revision, Renewable: other.renewable, Processes: map[string]controller.Process{}}
	for id, p := range other.processes {
		age := m.now - p.began
		began := m.parse(cmp.Or(m.committed[p.revision], m.committed[1]).File)
		old := m.routersAge && p.member == 0 && len(began.Shards) != len(m.parse(other.node.State().File).Shards)
		report.Processes[id] = controller.Process{OldSettings: old, Started: p.revision, Age: age, Up: true, Current: age > loadTime/20, Ran: true}
	}
	return report
}

// reportOfGroup returns the account of the leader that a group has on m's side, if it has one.
func (m *machine) reportOfGroup(name string) roster.Report {
	g, health := m.groups[name], map[uint64]roster.Health{}
	for _, member := range g.Members {
		home := m.machine(member.Machine)
		if p := home.processes[fmt.Sprint(name, "-", roster.Seat(member.ID))]; m.side == home.side && !home.badDisk && !home.tooOld && p != nil && p.member == member.ID && m.now-p.began > loadTime {
			health[member.ID] = roster.Well
		}
	}
	well := slices.DeleteFunc(g.In(roster.Voter), func(id uint64) bool { return health[id] != roster.Well })
	if g.unfounded = g.unfounded && len(well) < len(g.Members); g.unfounded || 2*len(well) <= len(g.In(roster.Voter)) {
		return roster.Report{}
	}
	if !slices.Contains(well, g.leader) {
		g.leader = well[0]
	}
	return roster.Report{Roster: g.Roster, Leader: g.leader, Health: health, Settled: true}
}

func (m *machine) obey(order controller.Order) {
	name := order.Leader.Shard.Name
	g, before := m.groups[name], m.reportOfGroup(name)
	next, err := g.After(order.Step)
	if err != nil || before.Leader != order.Leader.RaftID {
		return
	}
	switch g.Roster = next; order.Step.Action {
	case roster.HandOver:
		g.leader = order.Step.Member.ID
	case roster.Add:
		m.added = append(m.added, name)
	default:
	}
}

// request has the leader, if there is one, propose what a command asks.
func (w *world) request(request catalog.Request) (proposed bool) {
	leader := w.leader()
	if leader == nil {
		return false
	}
	state := leader.node.State()
	next, err := controller.Grant(state, w.parse(state.File), request, w.clock())
	if next == nil || err != nil {
		return false
	}
	leader.node.Propose(next)
	leader.settle()
	return true
}

func (w *world) operation(kind catalog.Kind) catalog.Operation {
	return catalog.Operation{ID: fmt.Sprint(w.rand.Uint64()), Kind: kind, All: true}
}

func (w *world) apply(edit topology.Edit) bool {
	text, err := topology.Plan([]byte(w.latest.File), edit)
	return err == nil && w.request(catalog.Request{Operation: w.operation(catalog.Apply), File: string(text), Healed: w.latest.Healing.Moves()})
}

// unsettled says what is left to do, or returns "".
func (w *world) unsettled() string {
	leader, file := w.leader(), w.file()
	if leader == nil {
		text := fmt.Sprintln("no leader at revision", w.latest.Revision, "of", w.latest.Voters)
		for _, m := range w.machines {
			text += fmt.Sprintln(m.name, m.disk.Committed.Revision, m.disk.Token, m.disk.Former, m.disk.Promised)
		}
		return text
	}
	if w.latest.Operation.Running() || file.Unsettled() || file.Restriping() != nil || len(w.latest.Departing) > 0 {
		return fmt.Sprintf("operation: %+v, departing: %v, file:\n%s", w.latest.Operation, w.latest.Departing, w.latest.File)
	}
	for _, shard := range file.Shards {
		report := leader.reportOfGroup(shard.Name)
		if !slices.Equal(report.In(roster.Voter), roster.IDs(shard.Listed())) || len(report.Members) != len(shard.Wanted) || len(report.Health) != len(shard.Wanted) {
			return fmt.Sprintf("%s is %+v, and the file has %v", shard.Name, report, shard.Listed())
		}
	}
	for _, v := range w.latest.Voters {
		if m := w.machine(v.Machine); m.node == nil || m.disk.Token != v.Token {
			return v.Machine + " has a seat that it cannot fill"
		}
	}
	return ""
}

func (w *world) awaitSettled(within time.Duration) {
	w.t.Helper()
	for deadline := w.now + within; w.unsettled() != ""; w.run(time.Second) {
		if w.now > deadline {
			w.t.Fatalf("at %v: %s", w.now, w.unsettled())
		}
	}
}
