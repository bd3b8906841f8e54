package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/trust"
)

const defaultDir = "keyspace-data"

// clusterFlags are how a command finds a running cluster. The environment stands in for those that are left out,
// but not for the flags of the same names by which up, host and drill choose what to start or to flood.
type clusterFlags struct{ dir, config, cert, key string }

func addClusterFlags(cmd *cobra.Command) *clusterFlags {
	var f clusterFlags
	cmd.Flags().StringVar(&f.dir, "dir", "", "the directory that the cluster runs from on this machine (default: $KEYSPACE_DIR, or "+defaultDir+")")
	cmd.Flags().StringVar(&f.config, "config", "", "the cluster file, on a machine that runs none of the cluster (default: $KEYSPACE_CONFIG)")
	cmd.Flags().StringVar(&f.cert, "cert", "", "an administrator's certificate, with --config; to move keys in or out, a machine's (default: $KEYSPACE_CERT)")
	cmd.Flags().StringVar(&f.key, "key", "", "the certificate's private key (default: $KEYSPACE_KEY)")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
	cmd.MarkFlagsMutuallyExclusive("dir", "cert")
	cmd.MarkFlagsRequiredTogether("cert", "key")
	return &f
}

// open returns a client that the caller must close.
func (f *clusterFlags) open() (*adminapi.Client, error) {
	switch {
	case f.file() == "":
		return host.OpenDir(cmp.Or(f.dir, os.Getenv("KEYSPACE_DIR"), defaultDir))
	case f.cert == "" && f.key == "":
		return adminapi.OpenFile(f.file(), os.Getenv("KEYSPACE_CERT"), os.Getenv("KEYSPACE_KEY"))
	}
	return adminapi.OpenFile(f.file(), f.cert, f.key)
}

// openFor is open for a command that may outlast its certificates. It reads them again until the command ends.
func (f *clusterFlags) openFor(cmd *cobra.Command) (*adminapi.Client, error) {
	client, err := f.open()
	if err == nil {
		go client.Trust.Watch(context.WithoutCancel(cmd.Context()), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	}
	return client, err
}

// file returns the cluster file by which to find the cluster, or "" to find it by a directory.
func (f *clusterFlags) file() string {
	if f.dir != "" {
		return ""
	}
	return cmp.Or(f.config, os.Getenv("KEYSPACE_CONFIG"))
}

// checkMayMoveKeys refuses an administrator's certificate to a command that writes to the replicas as a router does.
func checkMayMoveKeys(cmd *cobra.Command, client *adminapi.Client) error {
	if client.Trust != nil && client.Trust.Role() < trust.Peer {
		return fmt.Errorf("%s needs a machine's certificate, not an administrator's: run it on one of the cluster's machines, with --dir", cmd.Name())
	}
	return nil
}
