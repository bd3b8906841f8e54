package rpc

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

func TestAShutDoorAnswersOpenCallsAndEndsStreams(t *testing.T) {
	door := NewDoor()
	server := startServer(t, ServerOptions{Door: func(*Peer) *Door { return door }}, defaultLimits)
	conn := dial(t, server.address, nil)
	stream := must(conn.NewStream(t.Context(), methodPour))
	result := begin(t, conn, methodHold, nil, 0)
	call := await(t, server.held)
	door.Set(true)
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
	call.Reply([]byte("late"))
	if got := await(t, result); string(got.reply) != "late" {
		t.Errorf("the open call got %q, %v", got.reply, got.status)
	}
}

// This client would wait for an hour after any dial that it takes for failed.
func TestAClientAtAShutDoorNeverBacksOff(t *testing.T) {
	door, brief := NewDoor(), defaultLimits
	brief.atDoor = 20 * time.Millisecond
	door.Set(true)
	var dials atomic.Int64
	server := startServer(t, ServerOptions{Door: func(*Peer) *Door { dials.Add(1); return door }}, brief)
	conn := must(grpc.NewClient(server.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "round_robin"}`), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{})),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Hour, MaxDelay: time.Hour}})))
	defer conn.Close()
	conn.Connect()
	eventually(t, "the client has dialed many times", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), brief.atDoor)
		defer cancel()
		if _, err := invoke(ctx, conn, methodEcho, nil); err == nil {
			t.Fatal("a call passed the door")
		}
		return dials.Load() > 10
	})
	door.Set(false)
	eventually(t, "the client is back", func() bool { _, err := invoke(t.Context(), conn, methodEcho, nil); return err == nil })
}
