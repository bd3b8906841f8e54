// Package faults breaks real clusters under load, and checks what clients saw
// against docs/guarantees.md. Package workload records, package history judges,
// and faultcheck does both for a cluster on other machines.
//
//	go test ./faults                                            # the short form
//	go test ./faults -timeout 0 -long -rounds 3 -rate 2000      # a long one
//	go test ./faults -run '^$' -bench Failover -benchtime 10x   # the failover figures
package faults
