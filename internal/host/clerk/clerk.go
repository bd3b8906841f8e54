// Package clerk is a supervisor's part in the catalog. It gives a catalog.Node its disk, clock and
// network, and while that leads it serves commands' requests and runs the controller.
package clerk

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/adminserver"
	"example.com/keyspace.git/internal/wire/pause"
)

const tick = 250 * time.Millisecond

// Options say which machine a Clerk is.
type Options struct {
	Machine string
	Address string // at which its supervisor listens
	// Own is the machine's own file. It gives the tls section, and second addresses to try, which the catalog may not have yet.
	Own    *topology.Cluster
	Whole  bool // the machine runs the whole cluster
	Client *adminapi.Client
	Log    *slog.Logger
	// Claimed is told of a voter of another lineage that takes this machine for one of its own.
	Claimed func(address string, lineage catalog.Lineage)
}

// A Copy is a state of the catalog, and its file with this machine's tls section. A new directory's has no file.
type Copy struct {
	*catalog.State
	Cluster  *topology.Cluster
	FileHash uint64
	// Stale is closed when the machine has a later one.
	Stale chan struct{}
	next  **catalog.State // that one, from then on
}

func newCopy(state *catalog.State, file *topology.Cluster) Copy {
	return Copy{state, file, xxhash.Sum64String(state.File), make(chan struct{}), new(*catalog.State)}
}

// A Clerk is safe for concurrent use.
type Clerk struct {
	Options
	store *Store
	began time.Time
	tasks sync.WaitGroup
	holds holds
	files patcher

	mu            sync.Mutex // never held across I/O
	node          *catalog.Node
	copy          Copy
	running       context.Context   // nil unless Run is
	stirred       chan struct{}     // closed and replaced when it may have become ready to propose
	ready         bool              // as last seen
	certificates  map[string]string // by machine, as their replies say
	fileHashes    map[string]uint64 // likewise
	refusals      map[string]string // likewise, why the last message was turned down
	ownVitals     Vitals
	charts        charts
	diagnosis     catalog.Diagnosis
	progress      catalog.Progress
	reign         uint64 // the term in which it began its Progress
	leaderAddress string
	unreadable    *catalog.State
}

// New returns the clerk of what a store holds.
func New(store *Store, o Options) (*Clerk, error) {
	c := &Clerk{Options: o, store: store, began: time.Now(), stirred: make(chan struct{}), certificates: map[string]string{}, fileHashes: map[string]uint64{}, refusals: map[string]string{}, charts: charts{}}
	c.node = catalog.NewNode(store.opened, store.proven, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	c.copy = newCopy(&catalog.State{}, nil)
	return c, c.refreshLocked()
}

// Run takes part in the catalog until ctx ends.
func (c *Clerk) Run(ctx context.Context) {
	c.do(func(time.Duration) { c.running = ctx })
	c.tasks.Go(func() { c.control(ctx) })
	for pause.For(ctx, tick) {
		c.do(func(time.Duration) {})
	}
	c.do(func(time.Duration) { c.running = nil })
	c.tasks.Wait()
}

// Serve adds the routes that only a clerk can answer.
func (c *Clerk) Serve(routes *http.ServeMux) {
	routes.Handle("POST /catalog/message", adminserver.Answer(c.serveMessage))
	routes.Handle("POST /catalog/request", adminserver.Answer(c.serveRequest))
	routes.Handle("GET /catalog/router", adminserver.Answer(c.serveProbe))
	routes.HandleFunc("POST /catalog/hold", c.serveHold)
	routes.Handle("POST /catalog/vouch", adminserver.Answer(func(*http.Request) (any, error) { return nil, c.Vouch() }))
	routes.Handle("POST /catalog/recover", adminserver.Answer(c.serveRecover))
}

// do calls the node, and then does what that has made due.
func (c *Clerk) do(call func(now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Since(c.began)
	call(now)
	if err := c.refreshLocked(); err != nil {
		c.Log.Error("this build cannot read the catalog's file, so the machine runs as it last did", "error", err)
	}
	if c.running == nil {
		return
	}
	for _, m := range c.node.Poll(now) {
		ctx, from := c.running, c.copy
		c.tasks.Go(func() { c.exchange(ctx, from, m) })
	}
	ready := c.node.Ready() && c.node.Leads(now) && c.copy.State == c.node.State()
	if ready && !c.ready {
		close(c.stirred)
		c.stirred = make(chan struct{})
	}
	c.ready = ready
}

func (c *Clerk) refreshLocked() (err error) {
	state, file := c.node.State(), c.copy.Cluster
	if state == c.copy.State || state == c.unreadable {
		return nil
	}
	if state.File != c.copy.File {
		if file, err = c.Own.ParseLater([]byte(state.File)); err != nil {
			c.unreadable = state
			return err
		}
	}
	*c.copy.next = state
	close(c.copy.Stale)
	c.copy = newCopy(state, file)
	switch c.files.keep(c.copy); {
	case file == nil:
	case c.Whole:
		c.node.Place(c.Machine, []string{c.Machine})
	default:
		c.node.Place(c.NameIn(file), file.MachineNames())
	}
	return nil
}

// NameIn returns what a file calls this machine. That is another name than its own, if it has been renamed and `apply` has yet to say so.
func (o Options) NameIn(file *topology.Cluster) string {
	if m := file.MachineAt(o.Address); m != nil && file.Machine(o.Machine) == nil {
		return m.Name
	}
	return o.Machine
}

// Copy returns the latest that the machine has. It may not be on disk yet: see Save.
func (c *Clerk) Copy() Copy {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.copy
}

// Save returns once all that the node knows is on disk.
func (c *Clerk) Save() error {
	c.mu.Lock()
	disk := c.node.Disk()
	c.mu.Unlock()
	return c.store.save(disk)
}

// Take makes a committed state the machine's, if it is later or of another lineage.
func (c *Clerk) Take(s *catalog.State) { c.do(func(now time.Duration) { c.node.Join(now, s) }) }

// IsKin reports whether a committed state is of the machine's lineage, or of one whose founding it has voted for.
func (c *Clerk) IsKin(s *catalog.State) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.node.IsKin(s.Lineage.ID)
}

// StandBack keeps the machine from trying to lead for some time from now.
func (c *Clerk) StandBack(d time.Duration) {
	c.do(func(now time.Duration) { c.node.StandBack(now + d) })
}

// Vouch takes an operator's word that the machine's disk is not an older copy.
func (c *Clerk) Vouch() error {
	c.do(func(time.Duration) { c.node.Vouch() })
	return c.Save()
}

// View returns the clerk's part of what its supervisor tells.
func (c *Clerk) View() adminapi.View {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, disk := time.Since(c.began), c.node.Disk()
	v := adminapi.View{
		State: *c.copy.State, FileHash: c.copy.FileHash, Founding: c.copy.Revision == 0 && c.copy.Cluster != nil, Accepted: c.copy.Revision, Term: disk.Promised.Term,
		Leader: c.node.Leader(now), Leads: c.node.Leads(now), Machine: c.Machine, Standing: c.node.Standing(),
	}
	if disk.Accepted != nil {
		v.Accepted = disk.Accepted.State.Revision
	}
	switch {
	case v.State.Revision == 0:
		v.Leader, v.Leads = "", false
	case v.Leads:
		v.LeaderAddress, v.Progress, v.Healing, v.Term = c.Address, c.progress, c.diagnosis, c.reign
		contacts := c.node.Contacts(now)
		for _, m := range c.copy.Cluster.Machines {
			if contacts[m.Name].Down {
				v.Silent = append(v.Silent, m.Name)
			}
			if why := c.refusals[m.Name]; why != "" {
				v.Troubles = append(v.Troubles, adminapi.Trouble{Machine: m.Name, Says: why})
			}
		}
	case v.Leader != "":
		v.LeaderAddress = c.leaderAddress
	}
	return v
}
