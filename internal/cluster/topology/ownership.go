package topology

import (
	"fmt"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Ownership returns the keys that the file gives a shard, or will once it has been copied.
// A cutover does not change it: calls that were routed before may still be on their way.
func (c *Cluster) Ownership(s *Shard) (o shardapi.Ownership) {
	spans := c.spans
	if s.Split == Copying {
		spans = c.cutover.spans
	}
	for i, span := range spans {
		if span.shard != s.Served() {
			continue
		}
		if i == 0 || spans[i-1].shard != s.Served() {
			o.Ranges = append(o.Ranges, shardapi.KeyRange{Start: []byte(span.start)})
		}
		var end []byte
		if i+1 < len(spans) {
			end = []byte(spans[i+1].start)
		}
		o.Ranges[len(o.Ranges)-1].End = end
	}
	if s.Whole != nil {
		o.Part = fmt.Sprintf("stripe %d of %d", s.Stripe, s.Edition.Stripes)
	}
	return o
}

// Layout returns what the file says of the changes to a shard.
func (c *Cluster) Layout(s *Shard) (l shardapi.Layout) {
	whole := s.Served()
	if l.Edition = whole.Edition.Number; whole.Spares != nil {
		l.Edition = whole.Spares[0].Edition.Number
	}
	if c.cutover != nil && c.cutover.to.From == whole {
		l.Leaving = c.Ownership(c.cutover.to)
	}
	return l
}
