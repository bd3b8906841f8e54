package host

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/clerk"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	vitalsEvery = 2 * time.Second
	// An ailment is reported for this long after it was last seen, since a replica that keeps trying its disk seems well now and then.
	ailmentLasts = 5 * time.Second
)

// A sighting is the last look that found a replica ailing. One alone is no news, since every follower ails for the moment of an election.
type sighting struct {
	what  string
	at    time.Time
	again bool
}

func (s sighting) followedBy(what string, now time.Time) sighting {
	return sighting{what, now, now.Sub(s.at) < ailmentLasts}
}

func (s sighting) counts(now time.Time) bool { return s.again && now.Sub(s.at) < ailmentLasts }

// takeVitals tells the clerk how the machine's replicas are, so that the catalog's leader need ask nobody while all is well.
func (l *Local) takeVitals(ctx context.Context) {
	last := map[string]sighting{}
	for pause.For(ctx, vitalsEvery) {
		now := l.standing.Load()
		v := clerk.Vitals{UsedBytes: map[string]int64{}}
		v.Ailing = map[string]string{}
		v.Size, _ = share.Measure(now.site.dir.path("data")) // none, if the machine does not say
		free, err := disk.OS().Free(now.site.dir.path("data"))
		if v.FreeBytes, v.Trouble = free, now.trouble; err != nil {
			v.Trouble = "it cannot measure its data disk: " + err.Error()
		}
		for _, r := range now.site.ownReplicas() {
			status, ailment := l.examine(ctx, r)
			v.InForce = max(v.InForce, status.ClusterVersion)
			if w := now.workers[r.ID]; ailment != "" && (w == nil || time.Since(w.began) > listenAfter) {
				last[r.ID] = last[r.ID].followedBy(ailment, time.Now())
			}
			if v.UsedBytes[r.Shard.Name] = status.Access.UsedBytes; last[r.ID].counts(time.Now()) {
				v.Ailing[r.ID] = last[r.ID].what
			}
		}
		l.clerk.SetVitals(v)
	}
}

func (l *Local) examine(ctx context.Context, r *topology.Replica) (status replica.Status, ailment string) {
	ctx, cancel := context.WithTimeout(ctx, vitalsEvery)
	defer cancel()
	if l.client.Get(ctx, r.AdminAddress, "/status", &status) != nil {
		return replica.Status{}, "it does not answer its supervisor"
	}
	return status, status.Ailment()
}
