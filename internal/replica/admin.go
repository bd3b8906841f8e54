package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/version"
)

// A replica whose ticks or applying have stood still for this long needs a restart.
const (
	stuckTicksAfter = 10 * time.Second
	stuckApplyAfter = 5 * time.Minute
)

// The roles that a Status names.
const (
	RoleLeader     = "leader"
	RoleFollower   = "follower"
	RoleRecovering = "recovering"
)

// Status is what GET /status answers.
type Status struct {
	ID      string `json:"id"`
	Role    string `json:"role"`
	Leader  string `json:"leader,omitempty"`
	Waiting string `json:"waiting,omitempty"` // why it is recovering, or serves nothing
	Healthy bool   `json:"healthy"`           // it is applying new entries
	// LogClosed says that it is reading its log, or cannot, so the figures below are unknown.
	LogClosed bool `json:"log_closed,omitempty"`
	// Intact says that its log holds more than it was founded with, and is not known to have lost anything.
	Intact bool `json:"intact,omitempty"`
	// Proven says that it votes and acknowledges entries, even if it is recovering: it then has yet to load or fetch its data.
	Proven bool `json:"proven,omitempty"`
	// Damage is, in a StatusOfFiles, what is wrong with a file, or why they could not all be read.
	Damage string `json:"damage,omitempty"`
	// Gap says that its log goes on past LastIndex, after entries that it has yet to fetch.
	Gap bool `json:"gap,omitempty"`
	// GapEnd is then the last of the entries that it lacks, and TailEnd the last of its log. Earlier releases give neither.
	GapEnd  consensus.Position `json:"gap_end,omitzero"`
	TailEnd consensus.Position `json:"tail_end,omitzero"`
	// AwaitsOrder says that a stripe has begun an epoch, and has had no directive since.
	AwaitsOrder bool `json:"awaits_order,omitempty"`
	// Mirror says that a new stripe has yet to take over its keys, and Opened that it has.
	Mirror bool `json:"mirror,omitempty"`
	Opened bool `json:"opened,omitempty"`
	// HeedsReopening is false only in an earlier release, beside which `keyspace reopen` refuses.
	HeedsReopening bool `json:"heeds_reopening"`
	// Edition is, in an ordering group, the number of the one that serves.
	Edition uint64 `json:"edition,omitempty"`
	// Unstriped says that its state is that of a shard without stripes, and Retired that of a stripe which has handed its keys over.
	Unstriped bool `json:"unstriped,omitempty"`
	Retired   bool `json:"retired,omitempty"`
	// Replaying says that its state has yet to reach what its log knew to be committed when it was opened.
	Replaying bool `json:"replaying,omitempty"`
	// Disowned says that the ordering group refused the last report of a stripe's leader.
	Disowned bool `json:"disowned,omitempty"`
	// ForgottenDelete is the revision of the last range delete that a stripe could not tell the others of.
	ForgottenDelete int64 `json:"forgotten_delete,omitempty"`
	// RepeatedDelete is the first revision of the last that a recovery has given it again. It cannot tell the others of such a one either.
	RepeatedDelete int64 `json:"repeated_delete,omitempty"`
	// Unordered says that a stripe's entries are committed, and get no revisions.
	Unordered bool `json:"unordered,omitempty"`
	// Differing names the replicas that may not serve, or that this one has lately found to differ.
	Differing []string `json:"differing,omitempty"`
	// Copied says that its state came from a peer's snapshot, and that no comparison has found all replicas alike since.
	Copied bool `json:"copied,omitempty"`
	// Sick says, on a leader, what is slow on each replica that does not keep up.
	Sick map[string]string `json:"sick,omitempty"`
	// CutOff names the replicas that this one cannot both reach and hear.
	CutOff []string `json:"cut_off,omitempty"`
	// Voters has the Raft IDs of the replicas that vote. The cluster file lists more while they change. Member is this one's.
	Voters []uint64 `json:"voters,omitempty"`
	Member uint64   `json:"member,omitempty"`
	// NextVoters has those with which its log ends, which it may not know to be committed.
	NextVoters []uint64 `json:"next_voters,omitempty"`

	// ClusterVersion is the one in force, or a later one that its log already requires.
	ClusterVersion version.Number `json:"cluster_version,omitempty"`

	// Origin names the backup that its log was founded from, if any.
	Origin uint64 `json:"origin,omitempty"`

	History   uint64 `json:"history"` // replicas that differ in it do not hold the same data
	Epoch     uint64 `json:"epoch"`
	Term      uint64 `json:"term"`
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	Applied   uint64 `json:"applied"`
	// FirstIndex is that of the oldest entry that it could send a peer.
	FirstIndex uint64 `json:"first_index,omitempty"`

	Revision    int64 `json:"revision"`
	Keys        int64 `json:"keys"`
	Bytes       int64 `json:"bytes"`
	BudgetBytes int64 `json:"budget_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`

	CompactRevision int64 `json:"compact_revision"`
	SnapshotBytes   int64 `json:"snapshot_bytes"` // of the newest
	// Archived is what a continuous backup last told it: see MomentRequest.
	Archived int64 `json:"archived,omitempty"`

	Access Access `json:"access"`
}

// waitsForPeers begins the Waiting of a replica that lacks only its peers.
const waitsForPeers = "cannot talk to "

// Current reports whether the replica has proven and loaded its data, even if it is cut off.
func (s *Status) Current() bool {
	return s.Role != RoleRecovering || strings.HasPrefix(s.Waiting, waitsForPeers)
}

// readingLog is the Waiting of a replica that has just started.
const readingLog = "reading the log"

// Ailment says what is wrong with a replica that needs more than time to load or copy its data, or returns "".
func (s *Status) Ailment() string {
	switch {
	case s.LogClosed && s.Waiting != readingLog:
		return s.Waiting
	case s.Role == RoleFollower && !s.Healthy:
		return "it applies nothing"
	}
	return ""
}

func (p *process) addAdminRoutes() {
	p.Admin.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		status := p.status()
		if r.URL.RequestURI() == StatusOfFiles {
			if err := p.scrubNow(r.Context()); err != nil {
				status.Damage = err.Error()
			}
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status) // fails only if the asker has gone
	})
	p.Admin.HandleFunc("GET /readyz", p.verb((*core).ready))
	p.Admin.HandleFunc("GET /livez", func(w http.ResponseWriter, r *http.Request) {
		if p.core.Load() != nil { // a restart would not mend the disk of one that has none
			p.verb((*core).live)(w, r)
		}
	})
	p.Admin.HandleFunc("POST /handover", p.verb((*core).handOverTo))
	p.Admin.HandleFunc("POST /members", p.verb(changeMembers))
	p.Admin.HandleFunc("GET /members", p.withCore(serveMembers))
	p.Admin.HandleFunc("POST /shorten-replay", p.withCore(serveShortenReplay))
	p.Admin.HandleFunc("GET /backlog", p.withCore(serveBacklog))
	p.Admin.HandleFunc("POST /shorten-history", p.verb(shortenHistory))
	p.Admin.HandleFunc("POST /keep-history", p.verb(hearOfLateWatcher))
	p.Admin.HandleFunc("POST /decline-log", p.verb(declineLog))
	p.Admin.HandleFunc("POST /version", p.verb(raiseVersion))
	p.Admin.HandleFunc("GET /holdings", p.withCore((*core).serveHoldings))
	p.Admin.HandleFunc("GET /index", p.withCore((*core).serveIndex))
	p.Admin.HandleFunc("GET /state", p.withCore((*core).serveState))
	p.Admin.HandleFunc("POST /moment", p.withCore((*core).serveMoment))
	p.Admin.HandleFunc("POST /history", p.withCore((*core).serveHistory))
	p.Admin.HandleFunc("GET /forgotten-deletes", p.withCore(func(c *core, w http.ResponseWriter, _ *http.Request) error {
		return json.NewEncoder(w).Encode(c.store.Load().ForgottenDeletes())
	}))
	p.addCheckRoutes()
	p.addOverrideRoutes()
}

// withCore makes a handler that answers 503 and the reason if the log is closed or serve fails.
func (p *process) withCore(serve func(*core, http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := errors.New(*p.trouble.Load())
		if c := p.core.Load(); c != nil {
			if r.Method == http.MethodPost {
				c.rouse()
			}
			err = serve(c, w, r)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// verb is withCore for a request whose only other answer is "ok".
func (p *process) verb(do func(*core, *http.Request) error) http.HandlerFunc {
	return p.withCore(func(c *core, w http.ResponseWriter, r *http.Request) error {
		err := do(c, r)
		if err == nil {
			_, _ = fmt.Fprintln(w, "ok")
		}
		return err
	})
}

func (p *process) status() Status {
	s := Status{ID: p.ID, HeedsReopening: true, Member: p.self.RaftID, Role: RoleRecovering, Waiting: *p.trouble.Load(), BudgetBytes: p.Share().BudgetBytes}
	c := p.core.Load()
	if c == nil {
		s.LogClosed = true
		return s
	}
	c.mu.Lock()
	node, role := c.node.Status(), c.role
	s.Voters, s.NextVoters, s.Proven = node.Voters, c.node.NextVoters(), node.Proven
	cutOff, isolated := c.cutOffLocked(node)
	c.mu.Unlock()
	stats := c.store.Load().Stats()

	s.Waiting, s.Healthy, s.History, s.CutOff = node.Waiting, role.healthy, node.Name(), cutOff
	s.Epoch, s.Term, s.LastTerm, s.LastIndex, s.Applied = max(node.Epoch, stats.Epoch), node.Term, node.Last.Term, node.Last.Index, node.Applied.Index
	s.Revision, s.Keys, s.Bytes, s.DiskBytes = stats.Revision, stats.Keys, stats.Used()+stats.AllHistoryBytes(), c.log.Sizes().Total
	s.CompactRevision, s.SnapshotBytes, s.Archived = stats.CompactRevision, c.log.Sizes().Snapshot, p.metrics.archived.Load()
	s.Access, s.Intact = c.access(stats), node.Last.Index > consensus.FoundingIndex && !c.log.Standing().Lost
	s.Origin, s.Replaying = c.log.Standing().Origin, !c.hasReplayed(node.Applied.Index)
	s.FirstIndex, _ = c.log.FirstIndex() // which has no error
	s.Unstriped = c.self.Shard.Whole == nil && stats.Edition.Stripes == 0
	if gap := c.log.Gap(); gap.After != 0 {
		s.LastTerm, s.LastIndex, s.Intact, s.Gap = gap.AfterTerm, gap.After, false, true
		s.GapEnd, s.TailEnd = consensus.Position{Term: gap.ThroughTerm, Index: gap.Through}, node.Last
	}
	if p := c.store.Load().Progress(); p != nil {
		s.AwaitsOrder, s.Disowned = p.AwaitsOrder, c.stripe != nil && c.stripe.disowned.Load()
		s.ForgottenDelete, s.RepeatedDelete = p.ForgottenDelete, p.RepeatedDelete
		s.Unordered = c.unordered()
		place, mirrors := p.Mirror()
		s.Mirror, s.Opened, s.Retired = mirrors, !mirrors && place.Steps > 0, p.Retired()
	}
	s.ClusterVersion, s.Edition = max(stats.Version, c.versions.least()), stats.Edition.Number
	switch {
	case role.serving:
		s.Role, s.Sick = RoleLeader, p.sick()
	case role.readable && isolated:
		s.Waiting = waitsForPeers + strings.Join(cutOff, ", ")
	case role.readable:
		s.Role = RoleFollower
	case s.Waiting == "":
		s.Waiting = "loading its data"
	}
	if node.Leader != 0 {
		s.Leader = p.self.Shard.ReplicaID(node.Leader)
	}
	c.comparer.describe(&s)
	return s
}

func (c *core) ready(*http.Request) error {
	switch s := c.status(); {
	case s.Healthy:
		return nil
	case s.Waiting != "":
		return errors.New(s.Waiting)
	case s.Leader == "":
		return errors.New("the shard has no leader")
	default:
		return errors.New("entries are not being committed and applied")
	}
}

func (c *core) live(*http.Request) error {
	if c.now()-time.Duration(c.tickedAt.Load()) > stuckTicksAfter {
		return errors.New("the replica's timers have stopped")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Duration(c.node.Status().ApplyTicks)*tickEvery > stuckApplyAfter {
		return errors.New("applying has stopped")
	}
	return nil
}

// handOverTo passes leadership to the replica that "to" names, or to the best one.
func (c *core) handOverTo(r *http.Request) error {
	var to uint64
	if name := r.FormValue("to"); name != "" {
		target := c.Cluster.Latest().Replica(name)
		if target == nil || target.Shard.Name != c.self.Shard.Name {
			return fmt.Errorf("shard %s has no replica %q", c.self.Shard.Name, name)
		}
		to = target.RaftID
		if err := c.comparer.checkMayLead(r.Context(), to); err != nil {
			return fmt.Errorf("%s cannot lead: %w", name, err)
		}
	}
	if to != c.self.RaftID && !c.handOver(to, "an operator asked") {
		return errors.New("no replica that was asked for is ready to lead")
	}
	return nil
}
