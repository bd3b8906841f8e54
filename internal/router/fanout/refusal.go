package fanout

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
)

// A Dialect says which answers a client's library understands. No one form of a refusal is both true and
// reported by all of them: journal/bugs/a-refused-watch-is-silent-in-other-libraries.md has what each does.
type Dialect uint8

const (
	// GoDialect is that of clientv3. It reports etcd's own refusal, which is one response that both creates and cancels.
	GoDialect Dialect = iota
	// NodeDialect is that of npm's etcd3. It reports etcd's refusal, but creates no more watches on that stream.
	// It also reports the reason of a later cancellation. If the stream ends, it opens another for the watches that it has left.
	NodeDialect
	// OtherDialect is taken to report only a compaction, or the end of the stream, as python-etcd3 does.
	OtherDialect
)

// reportsCancellation reports whether a caller learns that its watch was canceled, if no compaction is named.
func (d Dialect) reportsCancellation() bool { return d == GoDialect || d == NodeDialect }

// clientv3 forgets a refused watch before that watch's goroutine has reported back, and waits for ever if its stream's
// last watch ends first. So on a stream without watches, the creation that follows a refusal waits for refusalPause.
const refusalPause = 100 * time.Millisecond

// refuse answers the oldest request, which is a creation, in a form that the client's library reports, and that spares its other watches if a true one can.
func (s *stream) refuse(create *pb.WatchCreateRequest, reply response, why error) {
	dialect, reason := s.client.Dialect, status.Convert(why).Message()
	alone := len(s.watchers) == 0 && len(s.requests) == 1
	// To create and then cancel an ID that is in use would cancel the watch that has it.
	idIsTaken := create.WatchId != 0 && s.watchers[create.WatchId] != nil
	switch {
	case s.mayBeOfProxy(create):
		s.createAndCancel(create, reply, response{revision: pastEveryWatch, compacted: 1, reason: reason})
	case dialect == GoDialect || idIsTaken:
		s.refused = len(s.watchers) == 0
		s.refuseAsEtcd(reply, reason)
	case dialect == NodeDialect && alone:
		s.refuseAsEtcd(reply, reason)
		s.conn.Abort(why)
	case dialect == NodeDialect:
		s.createAndCancel(create, reply, response{reason: reason})
	default:
		s.conn.Abort(why)
	}
}

func (s *stream) refuseAsEtcd(reply response, reason string) {
	reply.id, reply.canceled, reply.reason = noWatchID, true, reason
	s.send(reply)
}

func (s *stream) createAndCancel(create *pb.WatchCreateRequest, creation, cancellation response) {
	creation.id = create.WatchId
	if creation.id == 0 {
		creation.id = s.freeID()
	}
	cancellation.id, cancellation.canceled = creation.id, true
	s.send(creation)
	s.send(cancellation)
}
