package rpc

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
)

// DefaultMaxRequestBytes is etcd's limit on one gRPC message.
const DefaultMaxRequestBytes = 2 << 20

// ServerOptions configures a Server.
type ServerOptions struct {
	// TLS is nil for plaintext.
	TLS *tls.Config
	// MaxRequestBytes limits one received message. Zero means DefaultMaxRequestBytes.
	MaxRequestBytes int
	Log             *slog.Logger
}

// Peer describes one client connection.
type Peer struct {
	// ID is unique among the connections of this process.
	ID uint64
	// TLS is nil for plaintext.
	TLS *tls.ConnectionState
}

// Server serves gRPC methods. Register them all before the first Serve.
type Server struct {
	grpc    *grpc.Server
	unary   map[string]func(*Call)
	streams map[string]func(*Stream) error
}

// NewServer returns a server with no methods.
func NewServer(o ServerOptions) *Server {
	if o.MaxRequestBytes == 0 {
		o.MaxRequestBytes = DefaultMaxRequestBytes
	}
	s := &Server{unary: map[string]func(*Call){}, streams: map[string]func(*Stream) error{}}
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.UnknownServiceHandler(s.dispatch),
		grpc.StatsHandler(peerTagger{}),
		grpc.NumStreamWorkers(uint32(64 * runtime.GOMAXPROCS(0))),
		grpc.StaticStreamWindowSize(4 << 20),
		grpc.StaticConnWindowSize(16 << 20),
		grpc.MaxRecvMsgSize(o.MaxRequestBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}
	if o.TLS != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(o.TLS)))
	}
	s.grpc = grpc.NewServer(options...)
	return s
}

// Unary registers a method such as "/etcdserverpb.KV/Range". h must not block.
func (s *Server) Unary(method string, h func(*Call)) { s.unary[method] = h }

// Stream registers a streaming method. h runs on its own goroutine, and its
// error becomes the status of the stream.
func (s *Server) Stream(method string, h func(*Stream) error) { s.streams[method] = h }

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(l net.Listener) error { return s.grpc.Serve(l) }

// Shutdown tells clients to go elsewhere, waits for open calls and streams
// until ctx ends, and closes every connection.
func (s *Server) Shutdown(ctx context.Context) {
	defer context.AfterFunc(ctx, s.grpc.Stop)()
	s.grpc.GracefulStop()
}

func (s *Server) dispatch(_ any, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	if h := s.unary[method]; h != nil {
		return serveCall(stream, h)
	}
	if h := s.streams[method]; h != nil {
		return h(&Stream{stream})
	}
	return status.Errorf(codes.Unimplemented, "unknown method %s", method)
}

// rawCodec passes message bytes through.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

var lastPeerID atomic.Uint64

type peerIDKey struct{}

// peerTagger numbers connections.
type peerTagger struct{}

func (peerTagger) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return context.WithValue(ctx, peerIDKey{}, lastPeerID.Add(1))
}
func (peerTagger) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (peerTagger) HandleRPC(context.Context, stats.RPCStats)                       {}
func (peerTagger) HandleConn(context.Context, stats.ConnStats)                     {}

func peerOf(ctx context.Context) *Peer {
	p := &Peer{ID: ctx.Value(peerIDKey{}).(uint64)}
	if remote, ok := peer.FromContext(ctx); ok {
		if info, ok := remote.AuthInfo.(credentials.TLSInfo); ok {
			p.TLS = &info.State
		}
	}
	return p
}
