package operate

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

func TestAnArchiveTellsOfItsHoleAtAChangeOfStripes(t *testing.T) {
	t.Parallel()
	f, archive := foundStriped(t, 1), t.TempDir()
	client := f.Dial(nil, f.waitReady().Endpoints...)
	follower := f.followByCopy(archive)()
	f.putAndAwaitArchived(archive, "first")

	type confirmed struct {
		key      string
		revision int64
	}
	var written []confirmed
	var writing sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer writing.Wait()
	defer stop()
	writing.Go(func() {
		for i := 0; pause.For(ctx, 10*time.Millisecond); i++ {
			key := fmt.Sprint("/a/", i)
			if put, err := client.Put(ctx, key, "v"); err == nil { // routers restart meanwhile
				written = append(written, confirmed{key, put.Header.Revision})
			}
		}
	})
	for _, stripes := range []int{2, 3} {
		f.wantStripes(stripes)
		f.change("apply")
		f.putAndAwaitArchived(archive, fmt.Sprint("after-", stripes))
	}
	stop()
	writing.Wait()
	interrupt(t, follower)

	out := run(t, f.Cluster, "verify", archive)
	spans := regexp.MustCompile(`default can be restored from (\S+) to (\S+): revisions (\d+) to (\d+)`).FindAllStringSubmatch(out, -1)
	if len(spans) < 3 || strings.Count(out, "default has no moment between") != len(spans)-1 || f.Printed(gapWarning) < 2 {
		t.Fatalf("the backup told of %d gaps, and verify says:\n%s", f.Printed(gapWarning), out)
	}
	expectWhole := func(revision int64, flags ...string) {
		keys := archivedKeys(t, f.Cluster, archive, "/a/", flags...)
		if i := slices.IndexFunc(written, func(w confirmed) bool { return (keys[w.key] != "") != (w.revision <= revision) }); i >= 0 {
			t.Errorf("with %q the archive is wrong about %v", flags, written[i])
		}
	}
	for _, span := range spans {
		var ends [2]int64
		for i := range ends {
			var err error
			ends[i], err = strconv.ParseInt(span[3+i], 10, 64)
			check(t, err)
			expectWhole(ends[i], "--time", span[1+i])
		}
		for _, revision := range []int64{ends[0], (ends[0] + ends[1]) / 2, ends[1]} {
			expectWhole(revision, fmt.Sprint("--revision=default=", revision))
		}
	}
	t.Log(out)
}
