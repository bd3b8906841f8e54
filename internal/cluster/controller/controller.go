// Package controller decides what the catalog's leader does next.
//
// Decide is a function of the catalog, the machines' reports and the time. All that it keeps apart from the catalog
// is how long it has seen each failure, so a new leader goes on where the last one died, and only waits again.
// What it wants is committed before anybody acts on it: a
// restart by the catalog's own step, and a move by the placement. Groups refuse an order that is late or repeated.
// The package has no clock and does no I/O.
package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A World is all that the leader knows.
type World struct {
	State *catalog.State
	File  *topology.Cluster // the state's
	Age   time.Duration     // how long this leader has had the revision

	Contacts     map[string]catalog.Contact
	Refusals     map[string]string            // of machines that count as Down, though their supervisors answer
	Certificates map[string]string            // the common name that each machine presents
	Machines     map[string]Report            // the last of each that has been asked
	Groups       map[string]roster.Report     // of those that the last decision asked for. One with no leader has the zero Report
	Editions     map[string]shardapi.Editions // of those shards in the last decision's Plans that have answered
	Shortened    map[string]bool              // those replicas in the last decision's Shorten that would restart as quickly as they can
	Abandoned    bool                         // the command that has a Hold is no longer connected
	CutOver      bool                         // a split that was abandoned has opened the new shard, without telling the routers

	Now     time.Time
	Memory  Memory                  // what the last decision Noted
	Vitals  map[string]Vitals       // the last of each machine
	Routers map[string]RouterReport // by admin address, of some that the last decision asked for
	// CheckRoom refuses a target that gives a machine more than it has the memory or the disk for.
	CheckRoom func(from, target *topology.Cluster, machine string) error
}

// A Report is a supervisor's account of its machine.
type Report struct {
	Revision  uint64             `json:"revision"` // that it runs, and its processes have read. For a Silent one, that it was asked for
	Silent    bool               `json:"-"`
	Tidying   bool               `json:"tidying,omitempty"`   // it is deleting the files of members that have left
	Renewable bool               `json:"renewable,omitempty"` // it has a new program, and can run that in its own place
	Processes map[string]Process `json:"processes,omitempty"`
}

// A Process is a replica or a router that its supervisor keeps running.
type Process struct {
	Started     uint64        `json:"started"` // the revision at which it was last told to
	Age         time.Duration `json:"age"`
	Up          bool          `json:"up,omitempty"`
	OldSettings bool          `json:"old_settings,omitempty"`
	OldProgram  bool          `json:"old_program,omitempty"`
	Current     bool          `json:"current,omitempty"` // a replica has recovered
	Founded     bool          `json:"founded,omitempty"` // it holds only what it was founded with
	Ran         bool          `json:"ran,omitempty"`     // its group has had a leader
}

// A Decision is one revision to commit, or else orders to give and questions to ask before the next.
type Decision struct {
	Next   *catalog.State
	Step   string // what Next does, if people care
	Orders []Order
	Plans  []Plan
	// Found has the new groups whose founders are to go on without those that are silent.
	Found []*topology.Shard

	AskMachines, AskGroups []string
	AskRouters             []*topology.Router
	Shorten                []*topology.Replica // are to save a snapshot, if their logs would take long to replay

	Noted     Memory
	Diagnosis catalog.Diagnosis

	Waiting string
	Blocked bool // see catalog.Progress
}

// An Order is a step for a group's leader.
type Order struct {
	Leader *topology.Replica
	Step   roster.Step
	Says   string
}

// Idle reports whether there is nothing to do until the world changes.
func (d Decision) Idle() bool {
	return d.Next == nil && len(d.Orders)+len(d.Plans)+len(d.AskMachines)+len(d.AskGroups) == 0
}

// A round is one decision in the making.
type round struct {
	World
	Decision
}

// Decide returns what to do now.
func Decide(w World) Decision {
	r := &round{w, Decision{Noted: Memory{}}}
	for _, part := range []func(){r.seat, r.recordCertificates, r.keepCertificates, r.admitRenumbered, r.heal, r.operate, r.restripe, r.found} {
		if part(); r.Next != nil {
			return Decision{Next: r.Next, Step: r.Step, Noted: w.Memory}
		}
	}
	if r.Blocked && r.Diagnosis.Phase == catalog.Moving && r.lasted(condition{kind: "blocked"}) > comebackTime {
		r.note(catalog.Stuck, "%s", r.Waiting)
	}
	return r.Decision
}

// edit returns the next revision, for changing.
func (r *round) edit() *catalog.State {
	if r.Next == nil {
		r.Next = r.State.Next()
	}
	return r.Next
}

func (r *round) answers(machine string) bool {
	return r.Contacts[machine].Token != 0 && !r.Contacts[machine].Down
}

func (r *round) wait(format string, args ...any) {
	r.Waiting = cmp.Or(r.Waiting, fmt.Sprintf(format, args...))
}

func (r *round) block(format string, args ...any) {
	if r.Waiting == "" {
		r.Waiting, r.Blocked = fmt.Sprintf(format, args...), true
	}
}

func (r *round) end(failure string) {
	op := &r.edit().Operation
	op.Ended, op.Failure = true, failure
}

// operate takes the running operation one step on. Moves need none, since the placement asks for them.
func (r *round) operate() {
	switch op := r.State.Operation; {
	case op.Running() && op.Kind == catalog.Hold:
		if r.Abandoned {
			r.end("its command was interrupted")
		}
	case r.CutOver:
		r.changeFile(r.File.WithGeneration(r.File.Generation + 1).EndSplit())
	case !op.Running() && len(r.State.Moving)+len(r.State.Departing) == 0:
	case !r.allHaveFile():
	case !op.Running():
		if r.move(false) && r.tidy() {
			r.dropDeparting()
		}
	case op.Kind == catalog.Restart:
		if r.move(false); r.Next == nil && r.restart() { // it may be waiting for a replica that healing replaces
			r.end("")
		}
	case r.move(op.Restarting.Revision == 0) && r.restart() && r.File.Restriping() == nil && r.tidy():
		r.end("")
		r.dropDeparting()
	}
}

// allHaveFile reports whether every machine that answers runs the file, so that its routers know each group's members.
func (r *round) allHaveFile() (all bool) {
	all = true
	for _, m := range r.File.Machines {
		away := r.Contacts[m.Name].Down && !r.State.Operation.Running() // an operator may have started it a moment before the command
		if r.Machines[m.Name].Revision < r.State.FileRevision && !away {
			r.AskMachines, all = append(r.AskMachines, m.Name), false
			r.wait("%s is taking the change", m.Name)
		} else if r.Machines[m.Name].Silent && r.answers(m.Name) {
			r.AskMachines = append(r.AskMachines, m.Name) // so that a long operation does not leave it out
		}
	}
	return all
}

// hasFile reports whether a machine is known to run the file. If not, it is asked again.
func (r *round) hasFile(machine string) bool {
	report := r.Machines[machine]
	if report.Silent || report.Revision < r.State.FileRevision {
		r.AskMachines = append(r.AskMachines, machine)
		return false
	}
	return true
}

// group returns a group's report if that is fresh, and asks for it again.
func (r *round) group(name string) (report roster.Report, fresh bool) {
	r.AskGroups = append(r.AskGroups, name)
	report, fresh = r.Groups[name]
	return report, fresh
}

// router returns what is known of a router, and asks for it again.
func (r *round) router(router *topology.Router) (report RouterReport, known bool) {
	r.AskRouters = append(r.AskRouters, router)
	report, known = r.Routers[router.AdminAddress]
	return report, known
}

// setFile makes a file that of a new revision.
func setFile(next *catalog.State, file *topology.Cluster) error {
	text, err := file.Encode()
	if err != nil {
		return err
	}
	next.File, next.FileRevision = string(text), next.Revision
	for _, group := range file.Shards {
		if !group.Settled() && !slices.Contains(next.Moving, group.Name) {
			next.Moving = append(slices.Clip(next.Moving), group.Name)
		}
	}
	return nil
}

// changeFile takes the result of an edit of the file. One that fails holds the operation up, until the operator wants something else.
func (r *round) changeFile(file *topology.Cluster, err error) (changed bool) {
	if err = r.takeFile(file, err); err != nil {
		r.block("a step on the way is not possible: %v", err)
	}
	return err == nil
}

func (r *round) takeFile(file *topology.Cluster, err error) error {
	next := cmp.Or(r.Next, r.State.Next())
	if err == nil {
		err = setFile(next, file)
	}
	if err == nil {
		r.Next, r.File = next, file
	}
	return err
}

// byRank returns groups with the most important first.
func byRank(groups []*topology.Shard) []*topology.Shard {
	return slices.SortedStableFunc(slices.Values(groups), func(a, b *topology.Shard) int { return byImportance(a.Class, b.Class) })
}

func byImportance(a, b topology.Class) int { return cmp.Compare(a.Policy().Rank, b.Policy().Rank) }
