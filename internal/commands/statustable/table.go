// Package statustable prints a cluster's status for a person.
package statustable

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// tableRows is the most shards or routers that a table lists while they are well.
const tableRows = 20

// Write prints the status for a person: a row for each shard, then every
// process that has a problem. In a large cluster it lists the first shards and
// the first that are down, and counts the rest, unless all is set.
func Write(out io.Writer, s adminapi.Status, all bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "SHARD\tCLASS\tHEALTH\tLEADER\tREPLICAS\tREVISION\tKEYS\tUSED\tBUDGET\tENDPOINTS")
	var problems []adminapi.ProcessStatus
	hidden, down := map[string]int{}, 0
	for i, shard := range s.Shards {
		if !shard.Healthy {
			down++
		}
		if all || i < tableRows || !shard.Healthy && down <= tableRows {
			writeRow(w, shard)
		} else {
			hidden[health(shard)]++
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
		if r.Problem = cmp.Or(r.Problem, r.CertificateProblem()); r.Problem != "" {
			problems = append(problems, r.ProcessStatus)
		}
	}
	fmt.Fprintf(w, "\nRouters up: %d of %d. Unified port: %s\n", up, len(s.Routers), adminapi.Abridge(s.Endpoints, all))
	if names := builds(s); names != "" {
		fmt.Fprintf(w, "Version: %s\n", names)
	}
	writeClusterVersion(w, s)
	fmt.Fprintln(w, "USED is one replica's keys, packed values and history, and 100 B for each key and TTL lease.")
	writeUnpacked(w, s, all)
	writeProblems(w, problems, all)
	writeAdvice(w, s, all)
	writeArchive(w, s, all)
	writeCatalog(w, s.Catalog, all)
	return w.Flush()
}

func health(s adminapi.ShardStatus) string {
	switch {
	case s.Committing && s.Obstacle != "":
		return string(s.Obstacle)
	case !s.Healthy:
		return "DOWN"
	case s.Problem != "" || slices.ContainsFunc(s.AllReplicas(), func(r adminapi.ReplicaStatus) bool { return !r.Voting() || r.Problem != "" }):
		return "degraded"
	}
	return "healthy"
}

func writeRow(w io.Writer, s adminapi.ShardStatus) {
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
	if newest, ok := sizes(s); ok {
		figures = fmt.Sprintf("%d\t%s\t%s\t%s", newest.Revision, humanize.Comma(newest.Keys),
			humanize.IBytes(uint64(newest.Bytes)), humanize.IBytes(uint64(newest.BudgetBytes)))
	}
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d/%d\t%s\t%s\n", s.Name, s.Class, health(s), leader, voting, len(s.AllReplicas()), figures, adminapi.Abridge(s.Endpoints, false))
}

// writeUnpacked names the shards that fit their budgets only because their values are packed.
func writeUnpacked(w io.Writer, s adminapi.Status, all bool) {
	var over []string
	for _, shard := range s.Shards {
		if sum, ok := sizes(shard); ok && sum.UsedBytes < sum.BudgetBytes && sum.BudgetBytes < shard.UnpackedBytes() {
			over = append(over, shard.Name+" would take "+humanize.IBytes(uint64(shard.UnpackedBytes())))
		}
	}
	if len(over) > 0 {
		fmt.Fprintf(w, "Encrypted values do not pack, and would pass the budget: %s.\n", adminapi.Abridge(over, all))
	}
}

// foldByMachine makes one row of many processes on one machine that have the same problem.
func foldByMachine(problems []adminapi.ProcessStatus) (rows []adminapi.ProcessStatus) {
	const many = 4
	alike := map[[2]string]int{}
	for _, p := range problems {
		alike[[2]string{p.Machine, p.Problem}]++
	}
	for _, p := range problems {
		switch key := [2]string{p.Machine, p.Problem}; {
		case alike[key] >= many:
			rows = append(rows, adminapi.ProcessStatus{ID: fmt.Sprintf("%s and %d more", p.ID, alike[key]-1), Machine: p.Machine, Problem: p.Problem})
			alike[key] = 0
		case alike[key] > 0:
			rows = append(rows, p)
		}
	}
	return rows
}

func writeProblems(w io.Writer, problems []adminapi.ProcessStatus, all bool) {
	if len(problems) > 0 {
		fmt.Fprintln(w, "\nPROCESS\tMACHINE\tPID\tPROBLEM")
	}
	if !all && len(problems) > tableRows/2 {
		problems = foldByMachine(problems)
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

// writeAdvice gives each problem of a shard once.
func writeAdvice(w io.Writer, s adminapi.Status, all bool) {
	troubled := map[string][]string{}
	for _, shard := range s.Shards {
		if shard.Problem != "" {
			troubled[shard.Problem] = append(troubled[shard.Problem], shard.Name)
		}
	}
	for _, problem := range slices.Sorted(maps.Keys(troubled)) {
		fmt.Fprintf(w, "\n%s: %s.\n", adminapi.Abridge(troubled[problem], all), printable(problem))
	}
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

// sizes returns the figures of the most advanced replica that answers, or their sums over a shard's stripes. ok is false if none answers.
func sizes(s adminapi.ShardStatus) (sum adminapi.ReplicaStatus, ok bool) {
	newest := make([]adminapi.ReplicaStatus, max(s.Stripes, 1))
	for _, r := range s.Replicas {
		if own := &newest[*cmp.Or(r.Stripe, new(0))]; r.Role != adminapi.RoleDown && r.Applied >= own.Applied {
			*own, ok = r, true
		}
	}
	for _, r := range newest {
		sum.Revision, sum.Keys = max(sum.Revision, r.Revision), sum.Keys+r.Keys
		sum.Bytes, sum.BudgetBytes = sum.Bytes+r.Bytes, sum.BudgetBytes+r.BudgetBytes
	}
	return sum, ok
}

// builds names each build that runs, and counts its processes if there are several.
func builds(s adminapi.Status) string {
	counts := map[string]int{}
	for _, p := range s.Answering() {
		counts[p.Name()]++
	}
	names := slices.Sorted(maps.Keys(counts))
	for i, name := range names {
		if len(names) > 1 {
			names[i] = fmt.Sprintf("%s in %d processes", name, counts[name])
		}
	}
	return printable(strings.Join(names, ", "))
}

func writeClusterVersion(w io.Writer, s adminapi.Status) {
	if s.ClusterVersion == 0 {
		return
	}
	fmt.Fprintf(w, "Cluster version: %d", s.ClusterVersion)
	if slices.ContainsFunc(s.Answering(), func(p *adminapi.ProcessStatus) bool { return p.Protocol > s.ClusterVersion }) {
		fmt.Fprint(w, ". An upgrade is under way: once every machine runs the new build, `keyspace finalize` ends it.")
	}
	fmt.Fprintln(w)
}
