package main

import (
	"cmp"
	"encoding/json"

	"example.com/keyspace.git/internal/commands/statustable"
	"example.com/keyspace.git/internal/host/adminapi"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the health of every shard and process",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print everything as JSON")
	all := cmd.Flags().Bool("all", false, "leave nothing out of a large cluster's table")
	return onFile(cmd, func(client *adminapi.Client, _ []string) error {
		status := client.DescribeSettled(cmd.Context())
		if !*asJSON {
			return cmp.Or(statustable.Write(cmd.OutOrStdout(), status, *all), statustable.WriteRemedy(cmd.OutOrStdout(), status, givenClusterFlags(cmd)))
		}
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	})
}

// givenClusterFlags returns those of the flags that find a cluster which are on the command line, with their values, quoted for a shell.
func givenClusterFlags(cmd *cobra.Command) string {
	var args []string
	for _, name := range []string{"dir", "config", "cert", "key"} {
		if cmd.Flags().Changed(name) {
			args = append(args, "--"+name, cmd.Flag(name).Value.String())
		}
	}
	return shellescape.QuoteCommand(args)
}
