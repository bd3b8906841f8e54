package main

import (
	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

const defaultDir = "keyspace-data"

// clusterFlags are how a command finds a running cluster.
type clusterFlags struct{ dir, config, cert, key string }

func addClusterFlags(cmd *cobra.Command) *clusterFlags {
	var f clusterFlags
	cmd.Flags().StringVar(&f.dir, "dir", defaultDir, "the directory that the cluster runs from on this machine")
	cmd.Flags().StringVar(&f.config, "config", "", "the cluster file, on a machine that runs none of the cluster")
	cmd.Flags().StringVar(&f.cert, "cert", "", "an administrator's certificate, with --config; to move keys in or out, a machine's")
	cmd.Flags().StringVar(&f.key, "key", "", "the certificate's private key")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
	cmd.MarkFlagsMutuallyExclusive("dir", "cert")
	cmd.MarkFlagsRequiredTogether("cert", "key")
	return &f
}

// open returns a client that the caller must close.
func (f *clusterFlags) open() (*adminapi.Client, error) {
	if f.config != "" {
		return adminapi.OpenFile(f.config, f.cert, f.key)
	}
	return host.OpenDir(f.dir)
}
