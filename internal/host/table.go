package host

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"keyspace/internal/replica"
)

// tableRows is the most shards or routers that a table lists while they are well.
const tableRows = 20

// WriteTable prints the status for a person: a row for each shard, then every
// process that has a problem. In a large cluster it lists the first shards and
// the first that are down, and counts the rest, unless all is set.
func (s Status) WriteTable(out io.Writer, all bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "SHARD\tCLASS\tHEALTH\tLEADER\tREPLICAS\tREVISION\tKEYS\tUSED\tBUDGET\tENDPOINTS")
	var problems []ProcessStatus
	hidden, down := map[string]int{}, 0
	for i, shard := range s.Shards {
		if !shard.Healthy {
			down++
		}
		if all || i < tableRows || !shard.Healthy && down <= tableRows {
			shard.writeRow(w)
		} else {
			hidden[shard.health()]++
		}
		for _, r := range shard.AllReplicas() {
			if r.Problem != "" {
				problems = append(problems, r.ProcessStatus)
			}
		}
	}
	for _, health := range slices.Sorted(maps.Keys(hidden)) {
		fmt.Fprintf(w, "and %d more %s shards (--all lists them)\n", hidden[health], health)
	}
	up := 0
	for _, r := range s.Routers {
		if r.Up {
			up++
		}
		if r.Problem != "" {
			problems = append(problems, r.ProcessStatus)
		}
	}
	fmt.Fprintf(w, "\nRouters up: %d of %d. Unified port: %s\n", up, len(s.Routers), abridge(s.Endpoints, all))
	if builds := s.builds(); builds != "" {
		fmt.Fprintf(w, "Version: %s\n", builds)
	}
	writeProblems(w, problems, all)
	s.writeAdvice(w, all)
	return w.Flush()
}

func (s ShardStatus) health() string {
	switch {
	case s.Committing && s.obstacle != "":
		return string(s.obstacle)
	case !s.Healthy:
		return "DOWN"
	case s.Problem != "" || slices.ContainsFunc(s.AllReplicas(), func(r ReplicaStatus) bool { return !r.Voting() || r.Problem != "" }):
		return "degraded"
	}
	return "healthy"
}

func (s ShardStatus) writeRow(w io.Writer) {
	leader, voting := "-", 0
	for _, r := range s.AllReplicas() {
		if r.Voting() {
			voting++
		}
		if r.Role == replica.RoleLeader && r.Stripe == nil {
			leader = r.ID
		}
	}
	figures := "-\t-\t-\t-"
	if newest, ok := s.sizes(); ok {
		figures = fmt.Sprintf("%d\t%s\t%s\t%s", newest.Revision, humanize.Comma(newest.Keys),
			humanize.IBytes(uint64(newest.Bytes)), humanize.IBytes(uint64(newest.BudgetBytes)))
	}
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d/%d\t%s\t%s\n", s.Name, s.Class, s.health(), leader, voting, len(s.AllReplicas()), figures, abridge(s.Endpoints, false))
}

func writeProblems(w io.Writer, problems []ProcessStatus, all bool) {
	if len(problems) > 0 {
		fmt.Fprintln(w, "\nPROCESS\tMACHINE\tPID\tPROBLEM")
	}
	for i, p := range problems {
		if i == tableRows+1 && !all {
			fmt.Fprintf(w, "and %d more (--all lists them)\n", len(problems)-i)
			break
		}
		pid := "-"
		if p.PID != 0 {
			pid = strconv.Itoa(p.PID)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", p.ID, p.Machine, pid, printable(p.Problem))
	}
}

// writeAdvice gives each problem of a shard once, and names the override for the first that is down while a replica waits to recover.
func (s Status) writeAdvice(w io.Writer, all bool) {
	troubled := map[string][]string{}
	for _, shard := range s.Shards {
		if shard.Problem != "" {
			troubled[shard.Problem] = append(troubled[shard.Problem], shard.Name)
		}
	}
	for _, problem := range slices.Sorted(maps.Keys(troubled)) {
		fmt.Fprintf(w, "\n%s: %s.\n", abridge(troubled[problem], all), printable(problem))
	}
	for _, shard := range s.Shards {
		if !shard.Committing && slices.ContainsFunc(shard.AllReplicas(), func(r ReplicaStatus) bool { return r.Role == replica.RoleRecovering }) {
			fmt.Fprintf(w, "\nStart the replicas that %s waits for. If a recovering replica's machine only lost power, `keyspace vouch MACHINE` lets it vote.\n"+
				"If data is gone for good, `keyspace recover --shard %[1]s` goes on without it, and may lose acknowledged writes.\n", shard.Name)
			return
		}
	}
}

func abridge(addresses []string, all bool) string {
	const most = 3
	if len(addresses) > most && !all {
		addresses = append(slices.Clip(addresses[:most-1]), fmt.Sprintf("+%d more", len(addresses)-most+1))
	}
	return strings.Join(addresses, ",")
}

// printable keeps another process's words from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !strconv.IsPrint(r) {
			return ' '
		}
		return r
	}, text)
}
