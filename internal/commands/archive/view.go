package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A follower outlives certificates and machines, and its own cluster file may be of any age.
//
// Invariant: a setting is replaced only on the word of the catalog's leader, or of a copy with a later file. Silence changes nothing.

var errOtherCluster = errors.New("a cluster with another ID has taken the place of the one that was followed: name a new place for its archive")

// A view is the cluster as the archive's latest setting has it.
type view struct {
	client *adminapi.Client
	setting
	since stamp
}

// follows reports whether the archive is to have a shard.
func (v *view) follows(name string) bool {
	shard := v.client.Cluster.Shard(name)
	return shard != nil && !v.LeftOut.coversAll(v.client.Cluster.Ownership(shard))
}

// resumeView takes up the archive's latest setting, if it can be read.
func (f *follower) resumeView(ctx context.Context, found contents) error {
	if len(found.settings) == 0 {
		return nil
	}
	f.lastSetting = slices.Max(found.settings)
	own, err := f.Connect()
	if err != nil {
		return err
	}
	last, _, err := found.settingAt(ctx, f.Storage, f.lastSetting)
	if err == nil {
		own.Cluster, err = own.Cluster.ParseLater([]byte(last.Layout))
	}
	if err != nil {
		f.Log.Warn("the cluster is found only by this command's flags", "why", err)
		return nil
	}
	f.view.Store(&view{own, last, f.lastSetting})
	return nil
}

// updateView finds the cluster anew, and saves its setting if that has changed. In the middle of a split, the last one stands.
func (f *follower) updateView(ctx context.Context) error {
	old := f.view.Load()
	own, unusable := f.Connect()
	var ways []*adminapi.Client
	if old != nil {
		if ways = append(ways, old.client); old.client.Trust != nil {
			_, _ = old.client.Trust.Reload() // Connect has read the files that count
		}
	}
	if unusable == nil {
		defer own.Close()
		if own.Cluster.ID != f.cluster {
			return errOtherCluster
		}
		// At the start the flags choose between a restore and the machines that it left behind. From then on, a cluster that works is not left.
		if ways = append(ways, own); !f.hasMetLeader {
			slices.Reverse(ways)
		}
	}
	client, latest, err := adminapi.Find(ctx, ways...)
	f.hasMetLeader = f.hasMetLeader || latest.Leads
	switch {
	case client == nil:
		return errors.Join(unusable, err)
	case old != nil && !latest.Leads && client.Cluster.Generation <= old.client.Cluster.Generation:
		return errors.Join(unusable, f.takeView(ctx, old.client, old.Setting)) // an earlier follower may have left out other keys
	}
	if client, err = client.BeforeSplit(latest); err != nil {
		return err
	} else if slices.ContainsFunc(client.Cluster.Shards, func(s *topology.Shard) bool { return s.Split == topology.Copying }) {
		return errors.New("a shard is being split off")
	}
	now, err := backup.SettingOf(ctx, client, latest)
	if err != nil {
		return err
	}
	return errors.Join(unusable, f.takeView(ctx, client, now))
}

func (f *follower) takeView(ctx context.Context, client *adminapi.Client, now backup.Setting) error {
	old, v := f.view.Load(), view{client: client, setting: setting{Setting: now}}
	if !f.Everything {
		v.LeftOut = passing(client.Cluster)
	}
	if old == nil || old.since != f.lastSetting || !old.equal(v.setting) {
		f.lastSetting = max(stampNow(), f.lastSetting+1) // a save that fails may have been made all the same
		if err := saveChecked(ctx, f.Storage, settingFile(f.lastSetting), backup.WritingJSON(v.setting)); err != nil {
			return fmt.Errorf("save its layout: %w", err)
		}
	}
	v.since = f.lastSetting
	if f.view.Store(&v); old != nil && old.client.Trust != client.Trust {
		old.client.Close()
	}
	return nil
}
