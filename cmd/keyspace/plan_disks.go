package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/keyspace.git/internal/cluster/topology"
)

const diskQuestion = `
Do you promise that no machine will ever start from a snapshot, clone or other copy of its disk (disks_never_rolled_back)?
  yes: Shards return by themselves after a power cut, but one start from a copy can silently lose acknowledged writes.
  no:  A copy catches up before it votes, but a power cut that leaves a machine dead can stop shards until you run ` + "`keyspace vouch`" + `.
`

// isAttended reports whether a person can both read a question and answer it. A script may have a terminal for only one of the two.
func isAttended() bool {
	return term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stdout.Fd()))
}

// askAboutDisks returns the edit that records the operator's answer, if the file of a new cluster lacks one.
// With nobody to ask, it leaves the setting out of the file, which means no.
func askAboutDisks(cmd *cobra.Command, file []byte, attended bool) ([]topology.Edit, error) {
	lacks, err := topology.LacksDiskChoice(file)
	if err != nil || !lacks {
		return nil, err
	}
	if !attended {
		cmd.PrintErr(diskQuestion, "There is no terminal to ask at, so the answer is no. For yes, add `disks_never_rolled_back: true` to the file.\n")
		return nil, nil
	}
	fmt.Fprint(cmd.OutOrStdout(), diskQuestion)
	answers := bufio.NewReader(cmd.InOrStdin())
	for {
		fmt.Fprint(cmd.OutOrStdout(), "Type yes or no: ")
		line, err := readLine(cmd.Context(), answers)
		if err != nil {
			return nil, errors.New("the question was not answered, so the file is unchanged")
		}
		answer := strings.ToLower(strings.TrimSpace(line))
		if answer == "yes" || answer == "no" {
			return []topology.Edit{topology.SetDisksNeverRolledBack(answer == "yes")}, nil
		}
	}
}

// readLine gives up when ctx ends, as it does at Ctrl-C. The read itself cannot be interrupted, so from must not be used after an error.
func readLine(ctx context.Context, from *bufio.Reader) (string, error) {
	lines := make(chan string, 1)
	go func() {
		defer close(lines)
		line, err := from.ReadString('\n')
		if err == nil {
			lines <- line
		}
	}()
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case line, ok := <-lines:
		if !ok {
			return "", io.EOF
		}
		return line, nil
	}
}
