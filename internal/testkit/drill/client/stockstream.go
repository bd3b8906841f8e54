package client

import (
	"context"
	"math"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// A stockStream is a stream on clientv3's connections.
type stockStream struct {
	grpc    grpc.ClientStream
	cancel  context.CancelFunc
	sending sync.Mutex
	spare   []byte     // the memory for the next message
	ended   chan error // made by Each
}

func (s *stockClient) newStream(ctx context.Context, method string) (stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	opened, err := s.client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method,
		grpc.ForceCodecV2(undecoded{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		cancel()
		return nil, err
	}
	return &stockStream{grpc: opened, cancel: cancel}, nil
}

func (s *stockStream) Send(parts ...[]byte) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	return s.grpc.SendMsg(slices.Concat(parts...))
}

func (s *stockStream) CloseSend() { _ = s.grpc.CloseSend() } // it never fails

func (s *stockStream) Recv() ([]byte, error) {
	message := s.spare[:0]
	s.spare = nil
	err := s.grpc.RecvMsg(&message)
	return message, err
}

func (s *stockStream) Each(each func(message []byte)) {
	s.ended = make(chan error, 1)
	go func() {
		message, err := s.Recv()
		for ; err == nil; message, err = s.Recv() {
			each(message)
		}
		s.ended <- err
	}()
}

func (s *stockStream) Wait() error {
	if s.ended == nil {
		s.Each(func([]byte) {})
	}
	return <-s.ended
}

func (s *stockStream) Reuse(message []byte) { s.spare = message }

// Widen leaves the window to gRPC, which grows it as it sees fit.
func (s *stockStream) Widen() {}

func (s *stockStream) Close() { s.cancel() }

// undecoded is a gRPC codec that sends a []byte and receives into a *[]byte.
type undecoded struct{}

func (undecoded) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(message.([]byte))}, nil
}

func (undecoded) Unmarshal(data mem.BufferSlice, into any) error {
	message := into.(*[]byte)
	*message = slices.Grow(*message, data.Len())[:data.Len()]
	data.CopyTo(*message)
	return nil
}

// Name is empty so that the content type is the plain one that clientv3 sends.
func (undecoded) Name() string { return "" }
