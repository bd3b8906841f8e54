package main

import (
	"errors"
	"fmt"
	"log/slog"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/gateway"
)

// checkPatience is the time within which a running gateway learns of a change to an apiserver.
const checkPatience = 30 * time.Second

func checkCommand() *cobra.Command {
	var o serveOptions
	cmd := &cobra.Command{
		Use:   "check URL FLAG...",
		Short: "Test whether direct writes would go on beside one apiserver, before the gateways use it",
		Long: `Test whether direct writes would go on beside one apiserver, before the gateways use it.

Give the apiserver's URL, and the gateway's own flags. The command makes the gateway's tests of that
apiserver alone, and listens nowhere. It fails if a kind of write that kubelets make would be forwarded.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.check(cmd, args[0]) },
	}
	o.addFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("direct"))
	return cmd
}

func (o *serveOptions) check(cmd *cobra.Command, apiserver string) (err error) {
	o.Direct, err = o.direct.options()
	if err != nil {
		return err
	}
	if o.Direct == nil {
		return errors.New("--direct must name events, leases or both")
	}
	o.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	verdicts, err := gateway.Check(cmd.Context(), o.Options, apiserver, checkPatience)
	if err != nil {
		return err
	}
	var failure error
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, v := range verdicts {
		if v.WhyForwarded == nil {
			fmt.Fprintf(table, "%s\tdirect\n", v.Op)
			continue
		}
		fmt.Fprintf(table, "%s\tforwarded: %v\n", v.Op, v.WhyForwarded)
		if v.Op.OfKubelets() {
			failure = errors.New("beside this apiserver, the gateway would forward kubelets' writes")
		}
	}
	return errors.Join(table.Flush(), failure)
}
