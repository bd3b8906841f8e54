// Faultcheck loads one shard of a running cluster, records what its clients
// see, and checks the record against the promises. Cause the faults yourself
// meanwhile, and mend them before it ends. It compacts the shard, so use a test cluster.
//
//	faultcheck -endpoints store1:2381,store2:2381 -prefix /registry/leases/ -duration 2m
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/conformance/faults/workload"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "faultcheck:", err)
		os.Exit(1)
	}
}

func run() error {
	var o workload.Options
	endpoints := flag.String("endpoints", "", "the shard's ports, separated by commas")
	flag.StringVar(&o.Prefix, "prefix", "/registry/leases/", "a prefix that the shard owns")
	flag.IntVar(&o.Renewals, "rate", 6000, "compare-and-swaps a second, beside the other requests")
	flag.Var(&o.Mix, "mix", "sparse for few calls at a time, bulky for large values and lists, packable for like ones, or varied for all kinds (default: a busy load of small values)")
	flag.Uint64Var(&o.Seed, "seed", 1, "decides the requests")
	flag.BoolVar(&o.KeepHistory, "keep-history", false, "never compact, as beside a drill whose watchers need the history")
	flag.IntVar(&o.Stripes, "stripes", 1, "how many the shard has")
	var files transport.TLSInfo
	flag.StringVar(&files.TrustedCAFile, "cacert", "", "the authority, if the cluster has TLS")
	flag.StringVar(&files.CertFile, "cert", "", "a client's certificate")
	flag.StringVar(&files.KeyFile, "key", "", "its key")
	duration := flag.Duration("duration", time.Minute, "how long the load lasts")
	evidence := flag.String("evidence", "history.json", "where the record goes if it breaks a promise")
	flag.Parse()
	if *endpoints == "" || o.Renewals < 1 || flag.NArg() > 0 {
		return errors.New("give -endpoints, a -rate of at least 1, and no arguments")
	}
	o.Endpoints = strings.Split(*endpoints, ",")
	if !files.Empty() {
		var err error
		if o.TLS, err = files.ClientConfig(); err != nil {
			return err
		}
	}

	load, err := workload.Start(o)
	if err != nil {
		return err
	}
	began := time.Now().Add(-load.Now())
	time.Sleep(*duration)
	h, err := load.Finish()
	if err != nil {
		return err
	}
	report(h, began, *duration)
	violations := h.Check()
	for _, v := range violations {
		fmt.Println(v)
	}
	if len(violations) == 0 {
		fmt.Println("Every promise was kept.")
		return nil
	}
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return errors.Join(fmt.Errorf("promises were broken; the record is in %s", *evidence), os.WriteFile(*evidence, text, 0o600))
}

// report prints the stretches in which writes paused or failed, by the time of day, then the totals.
func report(h *history.History, began time.Time, duration time.Duration) {
	const stretch, noticeable = 5 * time.Second, 100 * time.Millisecond
	show := func(when string, s history.Service) {
		fmt.Printf("%s: %d writes, longest gap %v, slowest %v, failed %v\n",
			when, s.Writes, s.LongestGap.Round(time.Millisecond), s.Slowest.Round(time.Millisecond), s.Failed)
	}
	for from := time.Duration(0); from < duration; from += stretch {
		if s := h.Service(from, min(from+stretch, duration)); s.Slowest > noticeable || len(s.Failed) > 0 {
			show(began.Add(from).Format(time.TimeOnly), s)
		}
	}
	show("in all", h.Service(0, duration))
	fmt.Println(h)
	fmt.Println("lists of over 1,000 keys, and failed lists:", h.Lists())
}
