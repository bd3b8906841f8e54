package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A stamp is a time in milliseconds since 1970, by the follower's clock. 0 is none.
type stamp int64

const stampLayout = "20060102T150405.000Z"

func stampOf(t time.Time) stamp { return stamp(t.UnixMilli()) }

// stampNow is no earlier than anything that has happened.
func stampNow() stamp { return stampOf(time.Now()) + 1 }

func (s stamp) time() time.Time { return time.UnixMilli(int64(s)).UTC() }
func (s stamp) inName() string  { return s.time().Format(stampLayout) }

// String gives the stamp as --time takes it.
func (s stamp) String() string { return s.time().Format("2006-01-02T15:04:05.000Z") }

// stampIn returns the stamp with which a name begins, or 0.
func stampIn(name string) stamp {
	t, err := time.Parse(stampLayout, name[:min(len(name), len(stampLayout))])
	if err != nil {
		return 0
	}
	return stampOf(t)
}

// A segment is a file of changes. It brings its shard to a revision which has no write that was sent after its time.
type segment struct {
	shard    string
	at       stamp
	revision int64
	before   stamp // 0 if it begins a chain
}

func (g segment) file() string {
	before := "first"
	if g.before != 0 {
		before = g.before.inName()
	}
	return fmt.Sprintf("%s_%d_%s.changes", g.copyFolder(), g.revision, before)
}

func (g segment) copyFolder() string { return g.shard + "/" + g.at.inName() }
func (g segment) copyFile() string   { return g.copyFolder() + ".copy" }

// segmentPattern is as much of a segment's name as its time tells.
func segmentPattern(shard string, at stamp) string { return shard + "/" + at.inName() + "_*.changes" }

func settingFile(at stamp) string { return at.inName() + ".setting" }

func keptFile(shard string, at stamp) string { return shard + "/" + at.inName() + ".kept" }

// A history is what the names of one shard's files tell.
type history struct {
	segments []segment // in the order of time
	copies   []stamp   // likewise
	stalls   []stamp   // likewise
	kept     stamp     // the files before it have been let go, though some may be left
}

// find returns the place of the segment with a time, or of the first that is later.
func (h history) find(at stamp) (int, bool) {
	return slices.BinarySearchFunc(h.segments, at, func(g segment, at stamp) int { return int(g.at - at) })
}

func (h history) hasCopy(g segment) bool {
	_, found := slices.BinarySearch(h.copies, g.at)
	return found
}

// chainTo returns the segments that lead to one without a break, and that one, oldest first.
func (h history) chainTo(last segment) []segment {
	chain := []segment{last}
	for i, ok := h.find(last.before); ok; i, ok = h.find(h.segments[i].before) {
		chain = append(chain, h.segments[i])
	}
	slices.Reverse(chain)
	return chain
}

// contents is what the names of an archive's files tell. It passes over names that are not ours.
type contents struct {
	settings []stamp // in the order of time
	shards   map[string]history
	newest   stamp // of any segment
}

func readContents(ctx context.Context, s Storage) (contents, error) {
	if _, err := readLabel(ctx, s); err != nil {
		return contents{}, err
	}
	began := time.Now()
	names, err := s.List(ctx)
	c := contentsOf(names)
	if err != nil || time.Since(began) < segmentEvery {
		return c, err
	}
	// A long listing is no one instant: the first shard has grown by the time that it reaches the last.
	var mu sync.Mutex
	var listing errgroup.Group
	for shard, h := range c.shards {
		if len(h.segments) > 0 {
			listing.Go(func() error {
				added, err := s.ListIn(ctx, shard+"/", h.segments[len(h.segments)-1].file())
				mu.Lock()
				defer mu.Unlock()
				names = append(names, added...)
				return err
			})
		}
	}
	if err := listing.Wait(); err != nil {
		return c, err
	}
	settings, err := s.ListIn(ctx, "", "")
	return contentsOf(append(names, settings...)), err
}

// lately is how far back a shard's names fill about one page of a listing.
const lately = 10 * time.Minute

// lastSegment returns a shard's latest, or the zero one. It lists only the latest names if it can, since all may take many seconds.
func lastSegment(ctx context.Context, s Storage, shard string) (segment, error) {
	for _, after := range []string{shard + "/" + stampOf(time.Now().Add(-lately)).inName(), ""} {
		names, err := s.ListIn(ctx, shard+"/", after)
		if err != nil {
			return segment{}, err
		}
		if found := contentsOf(names).shards[shard].segments; len(found) > 0 {
			return found[len(found)-1], nil
		}
	}
	return segment{}, nil
}

func contentsOf(names []string) contents {
	c := contents{shards: map[string]history{}}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		g, h := segment{shard: path.Dir(name), at: stampIn(path.Base(name))}, c.shards[path.Dir(name)]
		if fields := strings.Split(path.Base(name), "_"); len(fields) == 3 {
			g.revision, _ = strconv.ParseInt(fields[1], 10, 64) // or the name is not g's
			g.before = stampIn(fields[2])
		}
		switch {
		case name == settingFile(g.at):
			c.settings = append(c.settings, g.at)
		case name == g.file() && g.before < g.at:
			if i, twin := h.find(g.at); !twin {
				h.segments = append(h.segments, g)
			} else if g.revision > h.segments[i].revision { // of two followers; this one has all that a successor of either builds on
				h.segments[i] = g
			}
			c.shards[g.shard], c.newest = h, max(c.newest, g.at)
		case name == keptFile(g.shard, g.at):
			h.kept = g.at
			c.shards[g.shard] = h
		case name == stallFile(g.shard, g.at):
			h.stalls = append(h.stalls, g.at)
			c.shards[g.shard] = h
		case name == g.copyFile():
			h.copies = append(h.copies, g.at)
			c.shards[g.shard] = h
		}
	}
	return c
}
