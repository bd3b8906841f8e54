package etcdapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"
)

const nodeAgent = "grpc-node-js/1.14.0"

// An otherLibrary makes gRPC calls under another library's user agent, which grpc-go cannot, since it always adds its own.
type otherLibrary struct {
	transport      *http.Transport
	address, agent string
}

func dialAs(t *testing.T, agent, address string) otherLibrary {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return otherLibrary{transport, address, agent}
}

// open returns once the response's headers have come.
func (c otherLibrary) open(ctx context.Context, method string, requests io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address+method, requests)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "User-Agent": {c.agent}}
	return c.transport.RoundTrip(request)
}

// call makes a unary call, and drops its answer.
func (c otherLibrary) call(ctx context.Context, method string, request proto.Message) error {
	response, err := c.open(ctx, method, bytes.NewReader(framed(request)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// framed returns a message with gRPC's prefix.
func framed(message proto.Message) []byte {
	prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(proto.Size(message)))
	whole, _ := proto.MarshalOptions{}.MarshalAppend(prefix, message) // etcd's requests have no field that can be invalid
	return whole
}
