package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/archive"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
)

// followFlags are those of `backup --follow`.
type followFlags struct {
	on bool
	archive.Options
}

func addFollowFlags(cmd *cobra.Command) *followFlags {
	var f followFlags
	cmd.Flags().BoolVar(&f.on, "follow", false, "keep running, and add each second's changes to an archive in the directory, or at s3://BUCKET/PREFIX")
	cmd.Flags().DurationVar(&f.Keep, "keep", 48*time.Hour, "with --follow, how far back every moment can be restored")
	cmd.Flags().DurationVar(&f.CopyEvery, "full-every", 6*time.Hour, "with --follow, the longest time between a shard's full copies")
	cmd.Flags().BoolVar(&f.Everything, "everything", false, "with --follow, also keep Events and node Leases")
	return &f
}

func (f *followFlags) check(cmd *cobra.Command, place string) error {
	for _, name := range []string{"keep", "full-every", "everything"} {
		if cmd.Flags().Changed(name) && !f.on {
			return fmt.Errorf("--%s needs --follow", name)
		}
	}
	if f.Keep <= 0 || f.CopyEvery <= 0 {
		return errors.New("--keep and --full-every must be above zero")
	}
	if f.on && archive.InBucket(place) {
		return nil
	}
	return checkLocalPath(place)
}

func (f *followFlags) run(cmd *cobra.Command, cluster *clusterFlags, client *adminapi.Client, place string) (err error) {
	files := disk.OS()
	if !archive.InBucket(place) {
		if files, err = client.BulkFiles(place); err != nil {
			return err
		}
	}
	if f.Storage, err = archive.At(place, files); err != nil {
		return err
	}
	f.Connect, f.Log = cluster.open, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	return archive.Follow(cmd.Context(), f.Options)
}

func isArchive(place string) bool {
	_, err := os.Stat(filepath.Join(place, archive.LabelFile))
	return err == nil || archive.InBucket(place)
}

// onMoment gives cmd the flags that choose a moment, and has it call run with the archive that its first argument names.
func onMoment(cmd *cobra.Command, run func(s archive.Storage, w archive.Wanted, argument string) error) *cobra.Command {
	var w archive.Wanted
	cmd.Flags().Func("time", "the `moment`: 2027-01-08T14:30:05Z, \"2027-01-08 14:30:05\" in this machine's zone, or \"10m ago\" (default: the latest)", func(text string) (err error) {
		w.Time, err = parseTime(text, time.Now())
		return err
	})
	cmd.Flags().StringToInt64Var(&w.Revisions, "revision", nil, "a `shard=revision`; without --time, the other shards take the time of that")
	cmd.Args = exactArgs(2)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		s, err := archive.At(args[0], disk.OS())
		if err != nil {
			return err
		}
		return run(s, w, args[1])
	}
	return cmd
}

func parseTime(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if ago, err := time.ParseDuration(strings.TrimSuffix(text, " ago")); err == nil {
		return now.Add(-ago.Abs()), nil
	}
	for _, clock := range []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04"} {
		for _, zone := range []string{"", "Z07:00", "Z0700", " Z07:00", " Z0700", " -0700 MST"} {
			if t, err := time.ParseInLocation(time.DateOnly+clock+zone, text, now.Location()); err == nil {
				return t, nil
			}
		}
		if t, err := time.Parse(time.DateOnly+clock+" UTC", text); err == nil {
			return t, nil
		}
	}
	return time.Time{}, errors.New(`give a date and a time, such as 2027-01-08T14:30:05Z, or an age, such as "10m ago"`)
}

func extractCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "extract ARCHIVE DIRECTORY", Short: "Make a backup of any moment in the archive of a continuous backup"}
	return onMoment(cmd, func(s archive.Storage, w archive.Wanted, dir string) error {
		if err := checkLocalPath(dir); err != nil {
			return err
		}
		return archive.Extract(cmd.Context(), s, w, dir, cmd.OutOrStdout())
	})
}

func listCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list ARCHIVE PREFIX", Short: "Show what a prefix held at any moment in the archive of a continuous backup"}
	asJSON := cmd.Flags().Bool("json", false, "print each key with its value, as a line of etcdctl's JSON")
	return onMoment(cmd, func(s archive.Storage, w archive.Wanted, prefix string) error {
		return archive.List(cmd.Context(), s, w, prefix, *asJSON, cmd.OutOrStdout(), cmd.ErrOrStderr())
	})
}
