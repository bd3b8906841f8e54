package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/keyspace.git/internal/router/tracing"
)

// tracingFlags have etcd's names.
func tracingFlags(s *tracing.Settings) *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.BoolVar(&s.Enabled, "enable-distributed-tracing", false, "have routers send spans to an OpenTelemetry collector")
	flags.StringVar(&s.Address, "distributed-tracing-address", "localhost:4317", "the collector's `ADDRESS` for OTLP over gRPC, without TLS")
	flags.StringVar(&s.ServiceName, "distributed-tracing-service-name", "keyspace", "the service that spans name")
	flags.StringVar(&s.InstanceID, "distributed-tracing-instance-id", "", "the instance that spans name (default: the router's ID)")
	flags.IntVar(&s.SamplingRate, "distributed-tracing-sampling-rate", 0, "how many in a million are traced, of the requests that bring no trace")
	return flags
}

// addTracingFlags gives them to a supervisor's command, which passes them on to its routers.
func addTracingFlags(cmd *cobra.Command, forRouters *[]string) {
	var s tracing.Settings
	flags := tracingFlags(&s)
	cmd.Flags().AddFlagSet(flags)
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		flags.VisitAll(func(f *pflag.Flag) {
			if f.Changed {
				*forRouters = append(*forRouters, "--"+f.Name+"="+f.Value.String())
			}
		})
		if _, _, err := net.SplitHostPort(s.Address); err != nil {
			return fmt.Errorf("--distributed-tracing-address must be HOST:PORT, and is %q", s.Address)
		}
		if s.SamplingRate < 0 || s.SamplingRate > tracing.AllRequests {
			return fmt.Errorf("--distributed-tracing-sampling-rate must be from 0 to %d", tracing.AllRequests)
		}
		cmd.PreRun(cmd, args) // which cobra skips beside this
		return nil
	}
}
