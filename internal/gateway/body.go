package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/upstream"
)

const (
	// mostBodyBytes is kube-apiserver's limit on an object.
	mostBodyBytes = 3 << 20
	bodyTimeout   = time.Minute
	// requestBytes covers a request's stacks and buffers, and fieldBytes each header beside its text.
	requestBytes = 32 << 10
	fieldBytes   = 64
)

// heldBytes returns the most that holdBody keeps. Other bodies, which may be streams to a pod, pass as they come.
func heldBytes(r *Request) int64 {
	switch {
	case 0 <= r.ContentLength && r.ContentLength <= mostBodyBytes:
		return r.ContentLength
	case r.Kind == apicall.Event || r.Kind == apicall.Lease:
		return mostBodyBytes
	default:
		return 0
	}
}

// claimOf returns the room that a request needs. Its headers are copied on the way.
func claimOf(r *Request) room.Claim {
	head := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			head += len(name) + len(value) + fieldBytes
		}
	}
	ahead := int64(h2.Window)
	if r.ContentLength >= 0 {
		ahead = min(ahead, r.ContentLength)
	}
	claim := room.Claim{
		Account: r.Caller.Account(), Urgent: r.Kind == apicall.Lease && r.Caller.Known,
		Bytes: heldBytes(r) + ahead + int64(requestBytes+2*head+upstream.Window(r.Kind)),
	}
	if upstream.TravelsAlone(r.Request, r.Caller) {
		claim.Files = 1
	}
	return claim
}

// holdBody reads a request's body into memory, and does not decode it. So a slow caller holds
// no seat, and a request that one apiserver has not begun can go to another.
func holdBody(w http.ResponseWriter, r *Request) *apierrors.StatusError {
	most := heldBytes(r)
	if most == 0 {
		return nil
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout)) // it fails only if the read will
	var body []byte
	var err error
	if r.ContentLength == most {
		body = make([]byte, most)
		_, err = io.ReadFull(r.Body, body)
	} else if r.ContentLength < 0 {
		body, err = io.ReadAll(io.LimitReader(r.Body, most+1))
	}
	if max(r.ContentLength, int64(len(body))) > most {
		return apierrors.NewRequestEntityTooLargeError(fmt.Sprintf("limit is %d", most))
	}
	if err != nil {
		return apierrors.NewBadRequest("the request's body did not arrive: " + err.Error())
	}
	_ = control.SetReadDeadline(time.Time{}) // it fails only if the caller has left
	r.body, r.ContentLength, r.TransferEncoding = body, int64(len(body)), nil
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	r.Body, _ = r.GetBody()
	return nil
}
