package kubelets

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/api/validate/content"

	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

// RunPart plays one machine's nodes on a control plane that runs elsewhere. All parts begin to measure at start.
// If that is zero, they begin once the given number of parts are ready.
func RunPart(ctx context.Context, o Rollout, kit *plane.Kit, start time.Time, parts int) (*Report, error) {
	if len(content.IsDNS1123Label(o.Load.Part)) > 0 {
		return nil, fmt.Errorf("the part %q must be named with small letters, digits and hyphens", o.Load.Part)
	}
	if slices.ContainsFunc(o.Cases, func(c Case) bool { return c.Fault != plane.Fault{} }) {
		return nil, errors.New("a part plays no fault: strike the servers on their own machines")
	}
	if len(o.Cases) > 1 && !start.IsZero() {
		return nil, errors.New("parts that play several cases must wait for each other: give their number, and no time to start at")
	}
	late := fmt.Errorf("the start at %s has passed: give one that leaves the nodes time to register", start.Format(time.RFC3339))
	if !start.IsZero() && time.Now().After(start) {
		return nil, late
	}
	safe := kit.ForNodes()[min(1, len(kit.ForNodes())-1):] // from a fault of the first
	player, err := o.join(ctx, kit, safe[rand.N(len(safe))])
	if err != nil {
		return nil, err
	}
	defer player.nodes.Close()
	player.agree = func(ctx context.Context, nextCase int) (time.Time, error) {
		fmt.Fprintf(o.Progress, "Waiting until %d parts are ready.\n", parts)
		return agreeOnStart(ctx, player.nodes.Admin, o.Load.Part, parts, nextCase)
	}
	if start.IsZero() {
		if start, err = player.agree(ctx, 0); err != nil {
			return nil, err
		}
	} else if time.Now().After(start) {
		return nil, late
	}
	fmt.Fprintf(o.Progress, "Waiting %v for the start.\n", time.Until(start).Round(time.Second))
	return player.play(ctx, start)
}

// Merge judges several parts as one drill.
func Merge(parts []Played) (*Report, error) {
	all := Played{Start: parts[0].Start, Acts: slices.Clone(parts[0].Acts), Workload: parts[0].Workload, LeaseCaches: map[string]fleet.LeaseCache{}}
	for i, part := range parts {
		if !part.Start.Equal(all.Start) || !slices.EqualFunc(part.Acts, all.Acts, func(a, b Act) bool { return a.Case == b.Case }) {
			return nil, errors.New("the parts differ in their start, or in their cases")
		}
		for _, load := range part.Loads {
			if slices.ContainsFunc(all.Loads, func(l fleet.Load) bool { return l.Part == load.Part }) {
				return nil, fmt.Errorf("the part %q is given twice", load.Part)
			}
			all.Loads = append(all.Loads, load)
		}
		for j := 0; i > 0 && j < len(all.Acts); j++ {
			all.Acts[j].join(part.Acts[j])
		}
		all.Stale.Add(part.Stale...)
		all.Early = all.Early.with(part.Early)
		for apiserver, cache := range part.LeaseCaches {
			known := all.LeaseCaches[apiserver]
			all.LeaseCaches[apiserver] = fleet.LeaseCache{Lists: max(cache.Lists, known.Lists), EndedWatches: max(cache.EndedWatches, known.EndedWatches)}
		}
		for second, sample := range part.Seconds {
			all.Seconds.Add(second, sample)
		}
	}
	return newReport(all), nil
}
