package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// exactArgs is cobra.ExactArgs, with an error that shows what the arguments are.
func exactArgs(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return withUsage(cmd, fmt.Errorf("wrong number of arguments (%d)", len(args)))
		}
		return nil
	}
}

// withUsage adds to a mistake in a command line how that line should look.
func withUsage(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w; usage: %s (--help lists the flags)", err, cmd.UseLine())
}

// restoreHint answers `keyspace restore`, for which cobra would suggest `restart`.
func restoreHint() *cobra.Command {
	return &cobra.Command{Use: "restore", Hidden: true, DisableFlagParsing: true, RunE: func(*cobra.Command, []string) error {
		return errors.New("to restore a backup, stop the cluster and its clients, and start `keyspace host` or `keyspace up` in a new directory, with --restore BACKUP")
	}}
}

// pathFlags name the flags, of any command, that take a file or directory.
var pathFlags = []string{"dir", "config", "cluster", "out", "json", "html", "kubeconfig", "snapshot"}

// remotePath matches a URL, and scp's host:/path.
var remotePath = regexp.MustCompile(`^[^/]+:/`)

// checkLocalPath refuses a name that would make a local directory such as "s3:".
func checkLocalPath(name string) error {
	if remotePath.MatchString(name) {
		return fmt.Errorf("%q is not a path on this machine: use a local one, and copy the files with another tool", name)
	}
	return nil
}

// refuseBadFlags stops a command that was given a URL for a path, or an unset shell
// variable. That flag would otherwise count as left out, or name the current directory.
func refuseBadFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(f *pflag.Flag) {
		list, isList := f.Value.(pflag.SliceValue)
		// An empty list of names is how `certs` is told to make none.
		noEndpoints := isList && f.Name == "endpoints" && len(list.GetSlice()) == 0
		if noEndpoints || f.Value.Type() == "string" && f.Value.String() == "" {
			err = fmt.Errorf("--%s is empty", f.Name)
		} else if err == nil && slices.Contains(pathFlags, f.Name) {
			err = checkLocalPath(f.Value.String())
		}
	})
	return err
}
