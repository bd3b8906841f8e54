package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/shardapi"
	"keyspace/internal/topology"
)

// A creditor tells a leader's routers how much they may send. The core's lock guards all but lastSync.
type creditor struct {
	credit    *admission.Credit
	follower  followerLimit
	delivered int64 // cost, ever

	// spent is the time that writes have lately spent in each stage, fading.
	spent    [shardapi.SlowFollower]time.Duration
	trip     time.Duration // the last that a router reported
	lastSync atomic.Int64
}

// reset begins a reign.
func (k *creditor) reset(class topology.Class, routers map[*router]struct{}) {
	k.credit, k.follower = admission.NewCredit(class.Policy().WriteDelay), followerLimit{}
	for r := range routers {
		r.account, r.granted = admission.Account{}, shardapi.Grant{}
	}
}

func (k *creditor) received(from *router, b *batch) {
	k.credit.Received(&from.account, b.cost)
	if d := b.demand; d != nil {
		k.credit.Report(&from.account, d.Flows, d.RoundTrip)
		if d.RoundTrip > 0 {
			k.trip = d.RoundTrip
		}
	}
}

// applied learns from an entry. A grant that it changes much goes out with that router's next answers.
func (k *creditor) applied(b *batch, now time.Duration, routers map[*router]struct{}) {
	if b.cost == 0 {
		return
	}
	k.delivered += int64(b.cost)
	k.time(b, now)
	if !k.credit.Delivered(now, b.cost, len(b.writes)) {
		return
	}
	near := func(a, b int) bool { return 16*max(a-b, b-a) <= b }
	slowest := k.slowest()
	for r := range routers {
		g, old := r.account.Grant, r.granted
		if g.Credit == 0 || near(g.Credit, old.Credit) && near(g.Rate, old.Rate) && slowest == old.Slowest {
			continue
		}
		r.granted = shardapi.Grant{Credit: g.Credit, Rate: g.Rate, Slowest: slowest}
		r.conn.Queue(shardapi.FrameGrant, r.granted.Append)
	}
}

func (k *creditor) time(b *batch, now time.Duration) {
	commit := b.committedAt - b.proposedAt
	disk := min(2*time.Duration(k.lastSync.Load()), commit) // the sync in progress, and then its own
	for stage, took := range [...]time.Duration{
		shardapi.ToLeader: k.trip - (now - b.receivedAt), shardapi.Disk: disk,
		shardapi.ToFollowers: commit - disk, shardapi.Applying: now - b.committedAt,
	} {
		k.spent[stage] += (took - k.spent[stage]) / 64
	}
}

func (k *creditor) slowest() shardapi.Stage {
	if k.follower.rate > 0 {
		return shardapi.SlowFollower
	}
	return shardapi.Stage(slices.Index(k.spent[:], slices.Max(k.spent[:])))
}

// watchFollowersLocked limits the rate of a shard that waits for its followers.
func (c *core) watchFollowersLocked() {
	if k := &c.creditor; c.role.serving && c.self.Shard.Class.Policy().WaitsForFollower {
		k.follower.observe(lagSample{
			at: c.now(), cost: k.delivered,
			leader:   c.log.BytesThrough(c.node.Status().Applied.Index),
			follower: c.log.BytesThrough(c.node.AppliedWithoutLeader()),
		})
		k.credit.Limit(k.follower.costRate())
	}
}
