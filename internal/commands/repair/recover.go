package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/consensus"
)

const (
	// Replicas that have just lost their leader know it within settleFor.
	settleFor = 2 * time.Second
	// electWithin outlasts the slowest election, which needs a follower that is far behind.
	electWithin = 30 * time.Second
)

// errUnconfirmed says that a recovery lacks only the operator's consent.
var errUnconfirmed = errors.New("nothing was changed")

// Recover restarts a shard that is down from the most current log among the
// replicas that answer, or from the log of the one that from names. Writes that only the
// others held are lost. Unless acceptLoss is set, it says what it would do and returns an error.
func Recover(ctx context.Context, client *adminapi.Client, shard *topology.Shard, from string, acceptLoss bool, progress io.Writer) error {
	vet := func(*replica.Status) error { return nil }
	if shard.Whole != nil && from == "" {
		vet = vetForStripe(ctx, client, shard, false)
	}
	return recoverVetted(ctx, electWithin, client, shard, from, acceptLoss, progress, vet)
}

// recoverVetted is Recover, which gives a majority that votes so long to elect a leader.
// It lets vet refuse the replica that it has chosen, unless from names that one.
func recoverVetted(ctx context.Context, patience time.Duration, client *adminapi.Client, shard *topology.Shard, from string, acceptLoss bool, progress io.Writer, vet func(*replica.Status) error) error {
	say := func(format string, args ...any) { _, _ = fmt.Fprintf(progress, format+"\n", args...) }
	statuses, leader := settleWhileHopeful(ctx, patience, client, shard, say)
	leaveTo := func(leader string) {
		say("%s leads %s: there is nothing to recover", leader, shard.Name)
		repeatDoubts(ctx, client, shard, statuses, say)
	}
	if leader != "" {
		leaveTo(leader)
		return nil
	} else if err := ctx.Err(); err != nil {
		return err
	}

	best, answering, epoch := -1, 0, uint64(time.Now().Unix())
	for i, s := range statuses {
		if s == nil {
			say("%s: does not answer; writes that only it holds would be lost", shard.Replicas[i].ID)
			continue
		}
		if s.LogClosed {
			return fmt.Errorf("%s has not opened its log, which may be the most current (%s): wait for it, or stop its machine to go on without it", s.ID, s.Waiting)
		}
		say("%s: log ends at entry %d of term %d, in lineage %016x", s.ID, s.LastIndex, s.LastTerm, s.History)
		if onlyRestored(s) {
			say("%s: holds the backup %016x, and has not served since it was restored", s.ID, s.Origin)
		}
		if voter := unlistedVoter(shard, s); voter != "" {
			say("%s: knows of a later %s than the catalog does; writes that only that one holds would be lost", s.ID, voter)
		}
		if s.Gap {
			say("%s: also holds later writes%s, which it cannot use without the entries that it missed; they are lost unless the chosen log has them", s.ID, describeTail(s))
		}
		answering, epoch = answering+1, max(epoch, s.Epoch+1)
		if s.LastIndex > 0 && (from == "" || from == s.ID) && (best < 0 || lessCurrent(statuses[best], s)) {
			best = i
		}
	}
	switch quorum := len(statuses)/2 + 1; {
	case best < 0 && from != "":
		return fmt.Errorf("%q is not a replica of %s that answers and holds data", from, shard.Name)
	case best < 0 && answering == 1 && len(statuses) == 1:
		return beginEmpty(ctx, client, shard, epoch, acceptLoss, say)
	case best < 0:
		return errors.New("no replica that answers holds any data: start one that does, or restore a backup")
	case answering < quorum:
		return fmt.Errorf("%d of the %d replicas must be running, if only with empty directories, and %d answer", quorum, len(statuses), answering)
	case from == "" && slices.ContainsFunc(statuses, func(s *replica.Status) bool { return rivals(s, statuses[best]) }):
		return errors.New("the replicas hold data from different foundings, restores or recoveries: name the one to keep with --from")
	case from == "":
		if err := cmp.Or(checkNoGapCanBeFilled(statuses), vet(statuses[best])); err != nil {
			return err
		}
	}
	if err := enoughVoters(shard, statuses, statuses[best]); err != nil {
		return err
	}
	if !acceptLoss {
		return fmt.Errorf("%w: to restart %s from the log of %s, repeat with --accept-data-loss", errUnconfirmed, shard.Name, statuses[best].ID)
	}

	raiseGroups(ctx, client, shard.Whole)
	if err := force(ctx, client, shard.Replicas[best], statuses[best], epoch); err != nil {
		if !leads(ctx, client, shard, always) {
			return err
		}
		elected, _, unled := AwaitLeader(ctx, client, shard) // a replica is not forced once the shard has elected a leader by itself
		if unled != nil {
			return err
		}
		leaveTo(elected.ID)
		return nil
	}
	yieldTo(ctx, client, shard, statuses, best, epoch, say)
	say("restarting %s from the log of %s; the others are copying it", shard.Name, statuses[best].ID)
	defer tellDoubts(context.WithoutCancel(ctx), client, shard.Replicas[best], statuses[best], epoch, say) // an interrupt does not stop the recovery
	return awaitRecovery(ctx, client, shard, say)
}

// force makes a replica's log the shard's. One that has a gap refuses until it has dropped what follows that, and read its log again.
func force(ctx context.Context, client *adminapi.Client, chosen *topology.Replica, status *replica.Status, epoch uint64) error {
	const reopensWithin = time.Minute
	for began := time.Now(); ; time.Sleep(pollEvery) {
		err := client.Post(ctx, chosen.AdminAddress, fmt.Sprint("/force?epoch=", epoch), nil, nil)
		if err == nil || !status.Gap || time.Since(began) > reopensWithin || ctx.Err() != nil {
			return err
		}
	}
}

// beginEmpty restarts a shard whose only replica has lost everything.
func beginEmpty(ctx context.Context, client *adminapi.Client, shard *topology.Shard, epoch uint64, acceptLoss bool, say func(string, ...any)) error {
	if !acceptLoss {
		return fmt.Errorf("%w: the only replica of %s holds no data: to restart the shard with no keys, repeat with --accept-data-loss", errUnconfirmed, shard.Name)
	}
	raiseGroups(ctx, client, shard.Whole)
	// Its own epoch has gone with its disk. If a restore began that, the other shards know of it, whatever the clock says.
	epoch = max(epoch, latestEpoch(ctx, client)+1)
	if err := client.Post(ctx, shard.Replicas[0].AdminAddress, fmt.Sprint("/begin-empty?epoch=", epoch), nil, nil); err != nil {
		return err
	}
	say("restarting %s with no keys", shard.Name)
	return awaitRecovery(ctx, client, shard, say)
}

// latestEpoch returns the highest of any replica in the cluster that answers.
func latestEpoch(ctx context.Context, client *adminapi.Client) (epoch uint64) {
	var asking sync.WaitGroup
	groups := make([][]*replica.Status, len(client.Cluster.Shards))
	for i, group := range client.Cluster.Shards {
		asking.Go(func() { groups[i] = survey(ctx, client, group) })
	}
	asking.Wait()
	for _, s := range slices.Concat(groups...) {
		if s != nil {
			epoch = max(epoch, s.Epoch)
		}
	}
	return epoch
}

func awaitRecovery(ctx context.Context, client *adminapi.Client, shard *topology.Shard, say func(string, ...any)) error {
	for {
		leader, status, err := AwaitLeader(ctx, client, shard)
		if err == nil {
			say("%s leads %s at revision %d; every client will list afresh", leader.ID, shard.Name, status.Revision)
			return nil
		}
		if ctx.Err() != nil {
			return err
		}
		say("still waiting for a majority to have the data; it is safe to interrupt")
	}
}

// yieldTo has the other replicas that answered set their logs aside. One that does not gives way to the majority later.
func yieldTo(ctx context.Context, client *adminapi.Client, shard *topology.Shard, statuses []*replica.Status, chosen int, epoch uint64, say func(string, ...any)) {
	for i, s := range statuses {
		if s == nil || i == chosen {
			continue
		}
		if err := client.Post(ctx, shard.Replicas[i].AdminAddress, fmt.Sprint("/yield?epoch=", epoch), nil, nil); err != nil {
			say("%s keeps its data for now: %v", s.ID, err)
		}
	}
}

// settleWhileHopeful is settle, which it repeats for as long as patience lasts, for each reason to expect more of the replicas.
func settleWhileHopeful(ctx context.Context, patience time.Duration, client *adminapi.Client, shard *topology.Shard, say func(string, ...any)) (statuses []*replica.Status, leader string) {
	statuses, leader = settle(ctx, client, shard)
	waitWhile := func(hopeful func(*topology.Shard, []*replica.Status) bool, why string) {
		if leader == "" && patience > 0 && hopeful(shard, statuses) {
			say(why, shard.Name, patience)
		}
		for began := time.Now(); leader == "" && hopeful(shard, statuses) && time.Since(began) < patience && ctx.Err() == nil; {
			statuses, leader = settle(ctx, client, shard)
		}
	}
	waitWhile(someLogIsClosed, "a replica of %s has yet to read its log: waiting up to %v for it")
	waitWhile(someGapCanBeFilled, "a replica of %s is fetching entries that it missed, and holds later ones: waiting up to %v for it")
	waitWhile(mostVote, "most replicas of %s vote: waiting up to %v for them to elect a leader")
	return statuses, leader
}

// settle returns the replicas' statuses once the shard has had time to elect a leader, and the ID of any that is healthy.
func settle(ctx context.Context, client *adminapi.Client, shard *topology.Shard) (statuses []*replica.Status, leader string) {
	for began := time.Now(); time.Since(began) < settleFor && ctx.Err() == nil; time.Sleep(pollEvery) {
		statuses = survey(ctx, client, shard)
		for _, s := range statuses {
			if s != nil && s.Role == replica.RoleLeader && s.Healthy && time.Since(began) > settleFor/2 {
				return statuses, s.ID
			}
		}
	}
	return statuses, ""
}

func someLogIsClosed(_ *topology.Shard, statuses []*replica.Status) bool {
	return slices.ContainsFunc(statuses, func(s *replica.Status) bool { return s != nil && s.LogClosed })
}

// mostVote reports whether a majority is up, has recovered and has a vote.
func mostVote(shard *topology.Shard, statuses []*replica.Status) bool {
	voting := 0
	for i, s := range statuses {
		if s != nil && (s.Current() || s.Gap) && (len(s.Voters) == 0 || slices.Contains(s.Voters, shard.Replicas[i].RaftID)) {
			voting++
		}
	}
	return voting > len(statuses)/2
}

// rivals reports whether a replica has served in another history than the chosen one, or holds another backup. No rule can compare their logs.
func rivals(s, chosen *replica.Status) bool {
	switch {
	case s == nil:
		return false
	case onlyRestored(s) && chosen.LastIndex == consensus.FoundingIndex: // founders have no history in common until they have all met
		return s.Origin != chosen.Origin
	default:
		return s.History != chosen.History && (s.LastIndex > consensus.FoundingIndex || onlyRestored(s))
	}
}

// onlyRestored reports whether a replica holds a backup, and has not served since.
func onlyRestored(s *replica.Status) bool {
	return s.LastIndex == consensus.FoundingIndex && s.Origin != 0
}

func lessCurrent(a, b *replica.Status) bool { return endOf(a).Before(endOf(b)) }

// endOf returns where a log ends, or where its gap begins.
func endOf(s *replica.Status) consensus.Position {
	return consensus.Position{Term: s.LastTerm, Index: s.LastIndex}
}
