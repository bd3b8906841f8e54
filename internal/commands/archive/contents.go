package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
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

// A history is what the names of one shard's files tell.
type history struct {
	segments []segment // in the order of time
	copies   []stamp   // likewise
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
	names, err := s.List(ctx)
	return contentsOf(names), err
}

func contentsOf(names []string) contents {
	c := contents{shards: map[string]history{}}
	for _, name := range slices.Sorted(slices.Values(names)) {
		g, h := segment{shard: path.Dir(name), at: stampIn(path.Base(name))}, c.shards[path.Dir(name)]
		if fields := strings.Split(path.Base(name), "_"); len(fields) == 3 {
			g.revision, _ = strconv.ParseInt(fields[1], 10, 64) // or the name is not g's
			g.before = stampIn(fields[2])
		}
		switch {
		case name == settingFile(g.at):
			c.settings = append(c.settings, g.at)
		case name == g.file() && g.before < g.at:
			h.segments, c.newest = append(h.segments, g), max(c.newest, g.at)
			c.shards[g.shard] = h
		case name == g.copyFile():
			h.copies = append(h.copies, g.at)
			c.shards[g.shard] = h
		}
	}
	return c
}
