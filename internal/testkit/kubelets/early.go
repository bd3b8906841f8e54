package kubelets

import (
	"fmt"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
)

// Early is what happened before the start, while nodes registered. It has the longest time for each
// step on a renewal's way to the controller manager, and so shows which one is to blame if nodes were marked.
type Early struct {
	Marked       int64         `json:"marked"`
	Repeated     int64         `json:"registrations_repeated"`
	Registration time.Duration `json:"registration_ns"`
	Renewal      time.Duration `json:"renewal_ns"`
	// These count from when a renewal was due until a watch brought it.
	AtStore     time.Duration `json:"at_store_ns"`
	AtAPIServer time.Duration `json:"at_apiserver_ns"`
}

func earlyIn(r record.Record) Early {
	return Early{
		r.Counts()[record.DeadNodes], r.Counts()[fleet.RepeatedRegistrations],
		r.Flow(fleet.Registrations).Write.Percentile(100), r.Flow(record.Leases).Write.Percentile(100),
		r.Flow(fleet.StoredLeases).Delivery.Percentile(100), r.Flow(record.Leases).Delivery.Percentile(100),
	}
}

func (e Early) with(o Early) Early {
	return Early{e.Marked + o.Marked, e.Repeated + o.Repeated, max(e.Registration, o.Registration), max(e.Renewal, o.Renewal), max(e.AtStore, o.AtStore), max(e.AtAPIServer, o.AtAPIServer)}
}

func (e Early) String() string {
	return fmt.Sprintf("Before the start, %d nodes were marked, and %d registrations were tried again. The slowest registration took %s, and the slowest renewal %s.\nWatches of Leases were then up to %s late at the store, and %s at an apiserver.",
		e.Marked, e.Repeated, report.Time(e.Registration), report.Time(e.Renewal), report.Time(e.AtStore), report.Time(e.AtAPIServer))
}
