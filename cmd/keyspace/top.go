package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/keyspace.git/internal/commands/tenants"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/router/traffic"
)

func topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show live rates, latency, refusals, and who sends and holds the most",
		Long:  "Show live rates, latency, refusals, and who sends and holds the most.\nWhen the output is not a terminal, print them once.",
		Args:  cobra.NoArgs,
	}
	rows := cmd.Flags().Uint16("rows", 10, "the most shards, and tenants, to show")
	return onCluster(cmd, func(client *adminapi.Client, _ []string) error {
		if !term.IsTerminal(int(os.Stdout.Fd())) {
			return writeTop(cmd.Context(), cmd.OutOrStdout(), client, int(*rows))
		}
		for {
			screen := bytes.NewBufferString("\x1b[H\x1b[2J") // clears it
			if err := writeTop(cmd.Context(), screen, client, int(*rows)); err != nil {
				fmt.Fprintln(screen, err)
			}
			if _, err := screen.WriteTo(cmd.OutOrStdout()); err != nil {
				return err
			}
			select {
			case <-cmd.Context().Done():
				return nil
			case <-time.After(time.Second):
			}
		}
	})
}

func writeTop(ctx context.Context, w io.Writer, client *adminapi.Client, rows int) error {
	holders := make(chan []traffic.Holder, 1)
	go func() { holders <- tenants.Holders(ctx, client, rows) }()
	snapshots := tenants.Traffic(ctx, client)
	if len(snapshots) == 0 {
		return errors.New("no router answers: see `keyspace status`")
	}
	if silent := len(client.Cluster.Routers) - len(snapshots); silent > 0 {
		fmt.Fprintf(w, "%d of %d routers did not answer, and are left out.\n\n", silent, len(client.Cluster.Routers))
	}
	if err := traffic.WriteTop(w, snapshots, rows); err != nil {
		return err
	}
	return traffic.WriteHolders(w, <-holders, rows)
}
