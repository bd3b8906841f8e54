package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"example.com/keyspace.git/internal/commands/migrate"
	"example.com/keyspace.git/internal/host/adminapi"
)

// standByFlag is how an import starts the process that stands by during its freeze.
const standByFlag = "stand-by"

func importCommand() *cobra.Command {
	var o migrate.Options
	cmd := &cobra.Command{
		Use:   "import --from URLS",
		Short: "Copy a running etcd into a new cluster, and take over from it",
	}
	cmd.Flags().StringVar(&o.Kubeconfig, "kubeconfig", "", "a `FILE` whose user may list every resource at an apiserver of that etcd; required if etcd holds Kubernetes' keys")
	cmd.Flags().Uint64(standByFlag, 0, "only lift this alarm, unless standard input has a byte before it ends")
	_ = cmd.Flags().MarkHidden(standByFlag) // it exists
	o.StandBy = func(alarm uint64) *exec.Cmd {
		self, _ := os.Executable() // without it, the command fails to start
		return exec.Command(self, append([]string{fmt.Sprintf("--%s=%d", standByFlag, alarm)}, os.Args[1:]...)...)
	}
	setUpMove("from", migrate.Import, &o, cmd)
	cmd.MarkFlagsOneRequired("from")
	return cmd
}

func exportCommand() *cobra.Command {
	var o migrate.Options
	cmd := &cobra.Command{
		Use:   "export {--to URLS | --snapshot FILE}",
		Short: "Copy the running cluster into an empty etcd or a snapshot for one, and cut over to it",
	}
	snapshot := cmd.Flags().String("snapshot", "", "write a `FILE` for etcdutl snapshot restore, which keeps revisions and versions; required for keys that are not Kubernetes'")
	export := func(ctx context.Context, o migrate.Options) error {
		if *snapshot != "" {
			return migrate.ExportSnapshot(ctx, o, *snapshot)
		}
		return migrate.Export(ctx, o)
	}
	setUpMove("to", export, &o, cmd)
	cmd.MarkFlagsOneRequired("to", "snapshot")
	cmd.MarkFlagsMutuallyExclusive("to", "snapshot")
	cmd.MarkFlagsMutuallyExclusive("override", "snapshot")
	return cmd
}

// setUpMove gives cmd the flags and the steps that both directions share.
func setUpMove(direction string, move func(context.Context, migrate.Options) error, o *migrate.Options, cmd *cobra.Command) {
	var overrides []string
	var files transport.TLSInfo
	cmd.Args, cmd.PreRun = cobra.NoArgs, outliveTerminal
	flags := cmd.Flags()
	flags.StringSliceVar(&o.Etcds.Endpoints, direction, nil, "the etcd's endpoints, with commas between them")
	flags.StringArrayVar(&overrides, "override", nil, "`PREFIX=URLS` of keys that are in another etcd; may be repeated")
	flags.BoolVar(&o.CutOver, "cut-over", false, "once the copy is verified, fence the source and open the target")
	flags.BoolVar(&o.Insecure, "insecure", false, "allow a move from a store with TLS to one without")
	flags.StringVar(&files.TrustedCAFile, "etcd-ca", "", "the authority of etcd's certificates")
	flags.StringVar(&files.CertFile, "etcd-cert", "", "a client certificate for etcd")
	flags.StringVar(&files.KeyFile, "etcd-key", "", "that certificate's private key")
	cmd.MarkFlagsRequiredTogether("etcd-cert", "etcd-key")
	moveCluster := onFile(cmd, func(client *adminapi.Client, _ []string) error {
		return onAllShards(cmd, client, func(ctx context.Context, client *adminapi.Client) error {
			o.Cluster, o.Trust, o.Admin, o.Progress = client.Cluster, client.Trust, client, cmd.ErrOrStderr()
			return move(ctx, *o)
		})
	}).RunE
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) { // the process that stands by reads none of the cluster's files
		o.Etcds.Overrides = map[string][]string{}
		for _, override := range overrides {
			prefix, urls, _ := strings.Cut(override, "=")
			if urls == "" || o.Etcds.Overrides[prefix] != nil {
				return fmt.Errorf("--override %q: want PREFIX=URLS, once for each prefix", override)
			}
			o.Etcds.Overrides[prefix] = strings.Split(urls, ",")
		}
		if files.TrustedCAFile != "" || files.CertFile != "" {
			if o.Etcds.TLS, err = files.ClientConfig(); err != nil {
				return err
			}
		}
		if alarm, _ := flags.GetUint64(standByFlag); alarm != 0 { // an export has no such flag
			return migrate.StandBy(cmd.Context(), o.Etcds, alarm, cmd.InOrStdin(), cmd.OutOrStdout())
		}
		return moveCluster(cmd, args)
	}
}

// onAllShards calls do while no other command changes the cluster, unless a split is unfinished.
func onAllShards(cmd *cobra.Command, client *adminapi.Client, do func(context.Context, *adminapi.Client) error) error {
	if err := checkMayMoveKeys(cmd, client); err != nil {
		return err
	}
	ctx := cmd.Context()
	hold, err := client.Catalog().Hold(ctx, cmd.Name())
	if err != nil {
		return err
	}
	defer hold.Close()
	if client, err = client.Current(ctx); err != nil {
		return err
	}
	if err := client.CheckShards(ctx); err != nil {
		return err
	}
	return do(hold.Guard(ctx), client)
}

func reopenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reopen",
		Short: "Lift the fence that an export has left; writes that etcd has taken since are not brought back",
		Long: "Lift the fence that an export has left; writes that etcd has taken since are not brought back.\n" +
			"With --accept-data-loss, it also opens a shard that was recovered from a log before an import's cutover.",
		Args: cobra.NoArgs,
	}
	acceptDataLoss := cmd.Flags().Bool("accept-data-loss", false, "open shards that an import has not finished loading, with the keys that they have")
	return onFile(cmd, func(client *adminapi.Client, _ []string) error {
		return onAllShards(cmd, client, func(ctx context.Context, client *adminapi.Client) error {
			return migrate.Reopen(ctx, client, *acceptDataLoss)
		})
	})
}
