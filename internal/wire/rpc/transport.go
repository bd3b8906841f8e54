package rpc

import (
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/netpace"
	"example.com/keyspace.git/internal/wire/quick"
)

// Fixed by HTTP/2.
const (
	frameHeaderBytes = 9
	maxFrameBytes    = 16 << 10 // the default, which is never raised here
	headerTableBytes = 4 << 10
	defaultWindow    = 65535
	maxWindow        = math.MaxInt32
	maxStreamID      = math.MaxInt32
)

const (
	// streamWindow bounds what a stream holds for a receiver that has stopped.
	streamWindow = 1 << 20
	// connWindow is given back on arrival, so that a stopped stream blocks no other.
	connWindow = 16 << 20
	// farewellTime is how long a peer has to read the last frames before the socket closes.
	farewellTime = time.Second
)

var errDrained = errors.New("connection closed after GOAWAY")

// side is what differs between the client's and the server's end of a connection.
type side interface {
	// greetedLocked reports the peer's first SETTINGS frame.
	greetedLocked()
	// headersLocked handles a whole header block. An error ends the connection.
	headersLocked(id uint32, h *headers, endStream bool) error
	// goAwayLocked reports that the peer will not process streams above lastID.
	goAwayLocked(lastID uint32)
	// pingAckedLocked reports the answer to a PING, and returns whether this end was waiting for it.
	pingAckedLocked(payload uint64) (expected bool)
}

// transport is one HTTP/2 connection, at either end.
//
// One goroutine reads. Any goroutine adds frames to out, and a writer, which
// exists only while there is something to write, sends all that has gathered
// in one system call. Nobody holds mu during I/O or a user's callback.
type transport struct {
	conn   net.Conn // what is read and written
	socket net.Conn // conn without TLS, whose Close never waits for the peer
	// quick is socket, or nil. It is hurried except while the writer's own goroutine writes.
	quick *quick.Socket
	pacer *netpace.Pacer
	side  side
	// maxMessageBytes limits a received message.
	maxMessageBytes int
	// budget bounds memory. It is nil in a client, whose caller decides what it asks for.
	budget  *budget
	prepaid bool // it is a Pipe
	// poller is nil unless the connection may be polled. In a server, only the reader changes lastStreamID.
	poller    *poller
	openCalls atomic.Int32 // unary ones
	// startWriter is t.write, bound once so that starting it allocates nothing.
	startWriter func()

	in inbound // the reading goroutine's alone
	// corked holds the writer back while a batch of frames is being handled,
	// so that the answers to all of them leave together.
	corked atomic.Bool
	// refusing says that a server has told a call to retry later, since the last read ended.
	refusing atomic.Bool

	mu      sync.Mutex // released with unlock, never directly
	err     error      // once set, there are no streams and no new frames
	streams streamTable
	// lastStreamID is the highest that the client has opened.
	lastStreamID uint32
	// lastAcceptedID is the highest that this end has acted on; 0 in a client.
	lastAcceptedID uint32
	// highestResetID is the highest that this end has reset. Frames of streams up to it may have crossed a reset.
	highestResetID uint32
	// draining connections open no streams, and close when the last one ends.
	draining, closing bool
	// due lists the streams whose callbacks the holder of mu must run.
	due, lastDue *stream
	// polled says that the poller reads the connection, and writes what little has gathered.
	polled bool
	// afterRead is what the reader must do once it is no longer corked.
	afterRead []func()

	out      *frameBuffer // nil if empty
	outTaken sync.Cond
	writing  bool
	// declined says that a stream has declined a hurried turn. It is the writer's alone.
	declined bool
	// writingBytes is the size of the write under way.
	writingBytes int
	encoder      *hpack.Encoder
	// tableVersion counts, from 1, the changes to the encoder's table.
	tableVersion  uint64
	turns         turns
	unsentBytes   int
	sentDataBytes int64 // ever
	// pulls holds the detached streams that want a turn and have room for one.
	pulls         ring
	pullFirst     bool
	overflowBytes int

	sendWindow       int
	peerStreamWindow int
	peerMaxStreams   int
	unackedBytes     int // received since the last connection WINDOW_UPDATE
	// chatter counts the frames that carry no work since a message was last sent.
	chatter int
	sizing  sizing
	// heldBytes is this connection's part of the budget: its streams', and countedOutputBytes.
	heldBytes, countedOutputBytes int
}

func (t *transport) init(conn, socket net.Conn, end side, maxMessageBytes int) {
	t.conn, t.socket, t.side = conn, socket, end
	t.quick, _ = socket.(*quick.Socket)
	t.maxMessageBytes = maxMessageBytes
	t.startWriter = t.write
	t.streams.others = map[uint32]*stream{}
	t.outTaken.L = &t.mu
	t.encoder, t.tableVersion = hpack.NewEncoder((*headerWriter)(t)), 1
	t.in.decoder = hpack.NewDecoder(headerTableBytes, t.in.headers.set)
	t.in.decoder.SetMaxStringLength(maxHeaderBytes)
	t.sendWindow, t.peerStreamWindow, t.peerMaxStreams = defaultWindow, defaultWindow, math.MaxInt32
}

// greetLocked sends the frames that open a connection.
func (t *transport) greetLocked(settings ...http2.Setting) {
	t.settingsLocked(append(settings,
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes}))
	t.wordsFrameLocked(http2.FrameWindowUpdate, 0, connWindow-defaultWindow)
}

// unlock releases mu, and then does what the changes made under it call for:
// it starts the writer and runs the callbacks that fell due.
func (t *transport) unlock() {
	t.accountOutputLocked()
	pending := t.out != nil || t.turns.ready() && t.sendWindow > 0 || t.mayPullLocked()
	start := pending && !t.writing && !t.corked.Load() && !t.awaitsPollLocked()
	if start {
		t.writing = true
	}
	if t.draining && !t.closing && !pending && !t.writing && t.streams.count == 0 {
		t.closing = true
		time.AfterFunc(farewellTime, func() { t.fail(errDrained) })
	}
	due := t.due
	t.due, t.lastDue = nil, nil
	t.mu.Unlock()

	if start {
		go t.startWriter()
	}
	for due != nil {
		s := due
		due, s.nextDue = s.nextDue, nil
		s.exchange.notify()
	}
}

// notifyLocked has s notified once mu is released.
func (t *transport) notifyLocked(s *stream) {
	if t.due == nil {
		t.due = s
	} else {
		t.lastDue.nextDue = s
	}
	t.lastDue = s
}

// fail ends the connection and its streams. A peer that broke the protocol is told so.
func (t *transport) fail(err error) {
	violation, explain := errors.AsType[http2.ConnectionError](err)

	t.mu.Lock()
	if t.err != nil {
		t.unlock()
		return
	}
	t.err = err
	if explain {
		t.wordsFrameLocked(http2.FrameGoAway, 0, t.lastAcceptedID, uint32(violation))
	}
	lost := status.New(codes.Unavailable, "connection lost: "+err.Error())
	for s := range t.streams.all() {
		s.closeLocked(lost)
	}
	t.outTaken.Signal()
	t.unlock()

	if explain {
		time.AfterFunc(farewellTime, func() { _ = t.socket.Close() })
	} else {
		_ = t.socket.Close()
	}
}
