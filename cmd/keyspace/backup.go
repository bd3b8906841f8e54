package main

import (
	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup DIRECTORY", Short: "Copy a running cluster's data into a new directory", Args: onePath}
	return onCluster(cmd, func(client *adminapi.Client, args []string) error {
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
	})
}

func verifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check that a backup is whole and can be loaded",
		Args:  onePath,
		RunE: func(cmd *cobra.Command, args []string) error {
			return backup.Verify(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
}

// addRestoreFlag adds --restore, which calls use with what founds a replica, and the backup's directory.
func addRestoreFlag(cmd *cobra.Command, use func(found host.Founder, dir string)) {
	cmd.Flags().Func("restore", "found the cluster from the backup in this `directory`: only at its first start", func(dir string) error {
		use(backup.Founder(cmd.Context(), dir, cmd.ErrOrStderr()), dir)
		return checkLocalPath(dir)
	})
}
