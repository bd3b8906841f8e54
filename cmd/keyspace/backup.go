package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/archive"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/replica/disk"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup DIRECTORY", Short: "Copy a running cluster's data into a new directory, once or continuously", Args: exactArgs(1)}
	cluster, follow := addClusterFlags(cmd), addFollowFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := follow.check(cmd, args[0]); err != nil {
			return err
		}
		client, err := cluster.openFor(cmd)
		if err != nil {
			return err
		}
		defer client.Close()
		if follow.on {
			return follow.run(cmd, cluster, client, args[0])
		}
		files, err := client.BulkFiles(args[0])
		if err != nil {
			return err
		}
		if err := backup.Take(cmd.Context(), client, files, args[0], cmd.OutOrStdout()); err != nil {
			return err
		}
		if !client.NoteBackup(cmd.Context()) {
			cmd.PrintErrln("The backup is whole, but no supervisor took note of it, so the alert on old backups does not count it.")
		}
		return nil
	}
	return cmd
}

func verifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check that a backup, or the archive of a continuous one, is whole and can be loaded",
		Args:  exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if isArchive(args[0]) {
				s, err := archive.At(args[0], disk.OS())
				if err != nil {
					return err
				}
				return archive.Verify(cmd.Context(), s, cmd.OutOrStdout())
			}
			if err := checkLocalPath(args[0]); err != nil {
				return err
			}
			return backup.Verify(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
}

// addRestoreFlags adds --restore and --restore-empty. Once the first is given, each calls use with the backup's directory and the shards to start empty.
func addRestoreFlags(cmd *cobra.Command, use func(dir string, empty []string)) {
	var dir string
	var empty []string
	cmd.Flags().Func("restore", "found the cluster from the backup in this `directory`: only at its first start", func(value string) error {
		dir = value
		use(dir, empty)
		if isArchive(dir) && !archive.InBucket(dir) {
			return errors.New("it is the archive of a continuous backup: make a backup of the moment that you want with `keyspace extract`, and restore that")
		}
		return checkLocalPath(dir)
	})
	cmd.Flags().Func("restore-empty", "with --restore, start these `shards`, which the backup lacks, with no keys", func(names string) error {
		if empty = append(empty, strings.Split(names, ",")...); dir != "" {
			use(dir, empty)
		}
		return nil
	})
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(empty) > 0 && dir == "" {
			return errors.New("--restore-empty needs --restore")
		}
		return run(cmd, args)
	}
}
