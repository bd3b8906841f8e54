package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/testkit/kubelets"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

func prepareCommand() *cobra.Command {
	var servers plane.Servers
	var clusterFile, store string
	var apiservers, gateways []string
	cmd := &cobra.Command{
		Use:   "prepare DIR",
		Short: "Make the directory that every machine of a drill needs",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, keyspace, err := programs(store)
			if err := errors.Join(err, parseAddresses(apiservers, &servers.APIServers), parseAddresses(gateways, &servers.Gateways)); err != nil {
				return err
			}
			if len(apiservers) == 0 || clusterFile == "" {
				return errors.New("the drill needs --apiservers and --config")
			}
			if err := os.Mkdir(args[0], 0o700); err != nil {
				return err
			}
			if err := plane.Prepare(cmd.Context(), servers, keyspace, clusterFile, args[0]); err != nil {
				return errors.Join(err, os.RemoveAll(args[0]))
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&clusterFile, "config", "", "the store's cluster file, with no tls section")
	cmd.Flags().StringSliceVar(&apiservers, "apiservers", nil, "the HOST:PORT of each apiserver. The controller manager takes the port after the last one's")
	cmd.Flags().StringSliceVar(&gateways, "gateways", nil, "the HOST:PORT of each gateway, which has its metrics on the next port")
	addKeyspaceFlag(cmd, &store)
	addServerFlags(cmd, &servers.Flags)
	return cmd
}

func parseAddresses(texts []string, into *[]plane.Address) error {
	for _, text := range texts {
		address, err := plane.ParseAddress(text)
		if err != nil {
			return err
		}
		*into = append(*into, address)
	}
	return nil
}

func runCommand() *cobra.Command {
	var store string
	cmd := &cobra.Command{
		Use:   "run DIR SERVER",
		Short: "Run one of a prepared drill's servers, such as apiserver-1, gateway-2, controllers or scheduler",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			gateway, keyspace, err := programs(store)
			if err != nil {
				return err
			}
			kit, err := plane.Open(args[0])
			if err != nil {
				return err
			}
			argv, err := kit.Command(cmd.Context(), args[1], keyspace, gateway)
			if err != nil {
				return err
			}
			program, err := exec.LookPath(argv[0])
			if err != nil {
				return err
			}
			return syscall.Exec(program, argv, os.Environ())
		},
	}
	addKeyspaceFlag(cmd, &store)
	return cmd
}

func nodesCommand() *cobra.Command {
	var rollout kubelets.Rollout
	var start time.Time
	var parts int
	cmd := &cobra.Command{
		Use:   "nodes DIR PART",
		Short: "Play one machine's part of a prepared drill's nodes",
		Long:  "PART is a name that no other part has had in this cluster. The numbers and rates are those of this part alone.",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := rollout.Validate(); err != nil {
				return err
			}
			kit, err := plane.Open(args[0])
			if err != nil {
				return err
			}
			rollout.Load.Part = args[1]
			report, err := kubelets.RunPart(cmd.Context(), rollout, kit, start, parts)
			if err != nil {
				return err
			}
			return printReport(cmd, report)
		},
	}
	cmd.Flags().TimeVar(&start, "start-at", time.Time{}, []string{time.RFC3339}, "when all parts begin to measure, as in 2030-01-01T12:00:00Z")
	cmd.Flags().IntVar(&parts, "parts", 0, "begin to measure once so many parts are ready")
	cmd.MarkFlagsOneRequired("start-at", "parts")
	cmd.MarkFlagsMutuallyExclusive("start-at", "parts")
	cmd.Flags().BoolVar(&rollout.OnlyNodes, "only-nodes", false, "leave the operator's ordinary work, and the apiservers' metrics, to another part")
	addRolloutFlags(cmd, &rollout, func() plane.Fault { return plane.Fault{} })
	return cmd
}

func mergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Judge the JSON reports of several parts as one drill",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			parts := make([]kubelets.Played, len(files))
			for i, file := range files {
				text, err := os.ReadFile(file)
				if err != nil {
					return err
				}
				if json.Unmarshal(text, &parts[i]) != nil || len(parts[i].Loads) == 0 || len(parts[i].Acts) == 0 {
					return fmt.Errorf("%s is not a report of `keyspace-gateway drill nodes --json`", file)
				}
			}
			report, err := kubelets.Merge(parts)
			if err != nil {
				return err
			}
			return printReport(cmd, report)
		},
	}
	addReportFlag(cmd)
	return cmd
}
