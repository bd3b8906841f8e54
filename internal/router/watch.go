package router

import (
	"slices"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/fanout"
	"keyspace/internal/rpc"
	"keyspace/internal/shardapi"
)

func (p *port) watch(stream *rpc.Stream) error {
	p.watchStreams.Store(stream, nil)
	defer p.watchStreams.Delete(stream)
	peer, doomed := stream.Peer(), false
	return fanout.Serve(stream, func(key, end []byte) (*fanout.Hub, []shardapi.KeyRange, error) {
		if handover := p.cluster.PendingHandover(); handover != nil && !doomed && len(p.cluster.Moving(key, end)) > 0 {
			doomed = true
			go endAtHandover(stream, handover)
		}
		spans := []etcdwire.Span{{Key: key, End: end}}
		s, err := p.route("watch", spans)
		if err != nil {
			return nil, nil, err
		}
		c, err := p.admit(peer, s, admission.Watch, spans, len(key)+len(end))
		if err != nil {
			return nil, nil, err
		}
		c.count(shardapi.OK)
		return s.hub, []shardapi.KeyRange{keyRange(key, end)}, nil
	})
}

// keyRange turns etcd's convention into a half-open range.
func keyRange(key, end []byte) shardapi.KeyRange {
	switch string(end) {
	case "":
		end = append(slices.Clip(key), 0)
	case "\x00":
		end = nil
	}
	return shardapi.KeyRange{Start: key, End: end}
}
