package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/wire/inplace"
)

func planCommand() *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use:   "plan FILE",
		Short: "Check a cluster file, and write an ID and every process's place into it",
		Args:  exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := topology.Load(args[0])
			if err != nil {
				return err
			}
			if err := cluster.WritePlan(cmd.OutOrStdout()); err != nil {
				return err
			}
			for _, warning := range cluster.Warnings() {
				cmd.PrintErrf("\nWarning: %s\n", warning)
			}
			if err := planBudgets(cmd, cluster, check); err != nil || check {
				return err
			}
			text, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			edits, err := askAboutDisks(cmd, text, isAttended())
			if err != nil {
				return err
			}
			if text, err = topology.Plan(text, edits...); err != nil {
				return err
			}
			if err := replaceFile(args[0], text); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "\nWrote the ID and placement into %s. Copy it to every machine that has not started yet.\n", args[0])
			return nil
		},
	}
	cmd.Flags().BoolVar(&check, "check", false, "only check the file and show the placement and budgets")
	return cmd
}

// planBudgets prints each shard's budget, and refuses budgets that do not fit. Where the file
// does not give a machine's memory it must guess, so it then only warns, unless strict.
func planBudgets(cmd *cobra.Command, c *topology.Cluster, strict bool) error {
	sizes, err := share.LikeThisMachine()
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nSHARD\tBUDGET\tFROM")
	for _, shard := range c.Served() {
		from := "its share of the machines"
		if shard.BudgetBytes > 0 {
			from = "the file"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", shard.Name, humanize.IBytes(uint64(sizes.Budget(c, shard))), from)
	}
	if slices.ContainsFunc(c.Stores(), func(m *topology.Machine) bool { return m.MemoryBytes == 0 }) {
		fmt.Fprintf(w, "A machine without `memory` is taken to have %s, like this one.\n", humanize.IBytes(uint64(sizes[""].MemoryBytes)))
	}
	if err := w.Flush(); err != nil {
		return err
	}
	if pods, need := c.Owner([]byte(c.EtcdPrefix+"pods/")), c.UnpackedPodBytes(); need > sizes.Budget(c, pods) {
		cmd.PrintErrf("\nWarning: twenty pods of 10 KB on each node take %s if they are encrypted, which is over the budget of %s.\n", humanize.IBytes(uint64(need)), pods.Name)
	}
	var guessed error
	for _, m := range c.Machines {
		if err := sizes.CheckFit(c, m); err != nil && m.MemoryBytes > 0 {
			return err
		} else if err != nil && guessed == nil {
			guessed = fmt.Errorf("%w. If it is larger than this machine, give its `memory` in the file", err)
		}
	}
	if guessed != nil && !strict {
		cmd.PrintErrf("\nWarning: %v.\n", guessed)
		return nil
	}
	return guessed
}

// replaceFile rewrites an existing file atomically. A symbolic link stays one, and its target changes.
func replaceFile(name string, text []byte) error {
	target, err := filepath.EvalSymlinks(name)
	if err != nil {
		return err
	}
	return inplace.Write(target, text, 0o644)
}
