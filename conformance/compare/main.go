// Compare times etcd and Keyspace, one after the other on the same cores, and
// checks every answer. `make compare` builds both and runs it. It needs Linux.
//
// The stores get the first half of the cores and this program the rest. Both
// have three replicas, default settings and real syncs. Any wrong answer or
// failed call ends the run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"strconv"
	"syscall"
	"time"
)

type options struct {
	etcd, keyspace string // the programs
	endpoints      string // of a store that is already running
	dir            string
	port           int
	storeCores     int
	routers        int
	stripes        int
	pods           int
	tls            bool
	duration       time.Duration
	sustain        time.Duration
	only           *regexp.Regexp
}

func main() {
	o := options{only: regexp.MustCompile("")}
	flag.StringVar(&o.etcd, "etcd", "bin/etcd", "the etcd program, or empty to leave etcd out")
	flag.StringVar(&o.keyspace, "keyspace", "bin/keyspace", "the keyspace program")
	flag.StringVar(&o.endpoints, "endpoints", "", "start nothing, and time the store at these addresses, whose CPU is then not counted")
	flag.StringVar(&o.dir, "dir", "bin", "a directory on the disk to measure; what is put there is removed")
	flag.IntVar(&o.port, "port", 24000, "the first of 200 free ports")
	flag.IntVar(&o.storeCores, "cores", max(1, runtime.NumCPU()/2), "cores for a store; the clients get the rest")
	flag.IntVar(&o.routers, "routers", 2, "how many routers serve the measured shard")
	flag.IntVar(&o.stripes, "stripes", 0, "how many stripes the events shard has, if not the default")
	flag.IntVar(&o.pods, "pods", 120_000, "how many pods a full list has")
	flag.BoolVar(&o.tls, "tls", false, "use mutual TLS for clients and between replicas")
	flag.DurationVar(&o.duration, "time", 2*time.Second, "the longest that one call is timed; peaks take three times this")
	flag.DurationVar(&o.sustain, "sustain", 0, "compare nothing, but hold one shard of Keyspace flat out this long with each kind of write, beside lease renewals")
	flag.TextVar(o.only, "only", o.only, "time only the rows whose names match this regular expression")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) (err error) {
	if o.endpoints != "" {
		columns, err := measureStore(ctx, o, nil, useRunning)
		if err != nil {
			return err
		}
		return report(os.Stdout, columns)
	}
	if o.storeCores < 1 || o.storeCores >= runtime.NumCPU() {
		return fmt.Errorf("-cores must leave some of the %d cores to both sides", runtime.NumCPU())
	}
	clientCores := fmt.Sprintf("%d-%d", o.storeCores, runtime.NumCPU()-1)
	if err := runQuietly("taskset", "--all-tasks", "--cpu-list", "--pid", clientCores, strconv.Itoa(os.Getpid())); err != nil {
		return err
	}
	if o.dir, err = os.MkdirTemp(o.dir, "compare-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.dir)) }()
	certs, err := makeCertificates(o)
	if err != nil {
		return err
	}

	if o.sustain > 0 {
		return sustain(ctx, o, certs)
	}
	starters := []starter{startEtcd, startKeyspace}
	if o.etcd == "" {
		starters = starters[1:]
	}
	var columns []column
	for _, start := range starters {
		measured, err := measureStore(ctx, o, certs, start)
		if err != nil {
			return err
		}
		columns = append(columns, measured...)
	}
	if len(listings(o)) > 0 {
		decoding, err := timeDecoding(o)
		if err != nil {
			return fmt.Errorf("decoding: %w", err)
		}
		floor, err := timeFloor(ctx, o, certs)
		if err != nil {
			return fmt.Errorf("floor: %w", err)
		}
		columns = append(columns, floor, decoding)
	}
	fmt.Printf("%d cores for a store, %d for clients, TLS %v\n", o.storeCores, runtime.NumCPU()-o.storeCores, o.tls)
	return report(os.Stdout, columns)
}

// A column holds the figures of one target, in the order of the rows.
type column struct {
	name  string
	calls []timing
	lists []listTime
	peaks []peak
}

func measureStore(ctx context.Context, o options, certs *certificates, start starter) ([]column, error) {
	s := &store{options: o, certs: certs}
	defer s.stop()
	if err := start(ctx, s); err != nil {
		return nil, err
	}
	var columns []column
	for _, t := range s.targets {
		c := column{name: t.name}
		for _, call := range calls() {
			if !o.only.MatchString(call.name) {
				continue
			}
			fmt.Fprintln(os.Stderr, t.name+":", call.name)
			timing, err := timeCall(ctx, s, t, call)
			if err != nil {
				return nil, fmt.Errorf("%s: %s: %w", t.name, call.name, err)
			}
			c.calls = append(c.calls, timing)
		}
		columns = append(columns, c)
	}
	if len(listings(o)) > 0 {
		fmt.Fprintln(os.Stderr, s.targets[0].name+":", listsName)
		if err := timeLists(ctx, s, columns); err != nil {
			return nil, fmt.Errorf("%s: %w", listsName, err)
		}
	}
	// The peaks come last, since they leave the most behind.
	if o.only.MatchString(peakName) {
		var err error
		if columns[0].peaks, err = findPeaks(ctx, s, s.targets[0]); err != nil {
			return nil, fmt.Errorf("%s: %s: %w", s.targets[0].name, peakName, err)
		}
	}
	return columns, nil
}

func runQuietly(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}
