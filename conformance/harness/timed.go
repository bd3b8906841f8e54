package harness

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

// Timed plays a run whose latencies the caller then judges, and which needs the machine's cores.
// If a virtual machine's host withholds a tenth of them in any second, the run is played anew, whatever its latencies were.
// The last of most runs stands in any case. A run that fails by itself is never played again.
func Timed(t *testing.T, most int, play func(*testing.T)) {
	for run := 1; ; run++ {
		var worst float64
		var watching errgroup.Group
		ended := make(chan struct{})
		watching.Go(func() (err error) {
			worst, err = mostWithheld(ended)
			return err
		})
		passed := t.Run(fmt.Sprint("run ", run), play)
		close(ended)
		if err := watching.Wait(); err != nil {
			t.Fatal(err)
		}
		t.Logf("in run %d the host withheld up to %.0f%% of the cores", run, 100*worst)
		if !passed || worst < 0.1 || run == most {
			return
		}
	}
}

// mostWithheld returns the share of the cores' time that was stolen in the worst second.
func mostWithheld(until <-chan struct{}) (worst float64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	last, err := proc.Stat()
	for err == nil {
		stolen := last.CPUTotal.Steal
		select {
		case <-until:
			return worst, nil
		case <-time.After(time.Second):
		}
		last, err = proc.Stat()
		worst = max(worst, (last.CPUTotal.Steal-stolen)/float64(len(last.CPU)))
	}
	return 0, err
}
