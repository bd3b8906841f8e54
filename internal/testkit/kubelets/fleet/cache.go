package fleet

import (
	"bytes"
	"context"
	"regexp"
	"strconv"
)

// A LeaseCache is what an apiserver says of its cache of Leases, since it started.
type LeaseCache struct {
	Lists        int64 `json:"lists"`         // of the store. More than one means that its own watch there has failed
	EndedWatches int64 `json:"ended_watches"` // of clients that were too slow
}

var leaseSeries = regexp.MustCompile(`^apiserver_(watch_cache_initializations|terminated_watchers)_total\{.*resource="leases.*\} (\S+)`)

// LeaseCache reads the metrics of the administrator's apiserver.
func (f *Fleet) LeaseCache(ctx context.Context) (cache LeaseCache) {
	metrics, err := f.Admin.CoreV1().RESTClient().Get().AbsPath("/metrics").DoRaw(ctx)
	if err != nil {
		f.recorder.Unchecked("the apiserver's metrics", err)
	}
	for line := range bytes.Lines(metrics) {
		if found := leaseSeries.FindSubmatch(line); found != nil {
			count, _ := strconv.ParseFloat(string(found[2]), 64) // as Prometheus wrote it
			if string(found[1]) == "terminated_watchers" {
				cache.EndedWatches = int64(count)
			} else {
				cache.Lists = int64(count)
			}
		}
	}
	return cache
}
