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
	// handledBytes covers a handled request's stacks and buffers.
	handledBytes = 32 << 10
)

// heldBytes returns the most that holdBody keeps. Other bodies, which may be streams to a pod, pass as they come.
func (r *handled) heldBytes() int64 {
	switch {
	case 0 <= r.in.ContentLength && r.in.ContentLength <= mostBodyBytes:
		return r.in.ContentLength
	case r.Kind == apicall.Event, r.Kind == apicall.Lease, r.method != http.MethodGet && r.window() != nil:
		return mostBodyBytes
	default:
		return 0
	}
}

// waitingBytes is the most that a request holds before its body is read.
func (r *handled) waitingBytes(fields []h2.Field) int64 {
	ahead := int64(h2.Window)
	if r.in.ContentLength >= 0 {
		ahead = min(ahead, r.in.ContentLength)
	}
	return handledBytes + headBytes(r.in.RequestURI, fields) + ahead
}

// fullClaim returns the room that a request needs.
func (r *handled) fullClaim(fields []h2.Field) room.Claim {
	claim := r.claim(r.waitingBytes(fields) + r.heldBytes())
	if upstream.TravelsAlone(r.in, r.caller) {
		claim.Files = 1
	}
	return claim
}

// holdBody reads a request's body into memory, and does not decode it. So a slow caller holds
// no seat, and a request that one apiserver has not begun can go to another.
func (r *handled) holdBody(w http.ResponseWriter) *apierrors.StatusError {
	most := r.heldBytes()
	if most == 0 {
		return nil
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout)) // it fails only if the read will
	var body []byte
	var err error
	if r.in.ContentLength == most {
		body = make([]byte, most)
		_, err = io.ReadFull(r.in.Body, body)
	} else if r.in.ContentLength < 0 {
		body, err = io.ReadAll(io.LimitReader(r.in.Body, most+1))
	}
	if max(r.in.ContentLength, int64(len(body))) > most {
		return apierrors.NewRequestEntityTooLargeError(fmt.Sprintf("limit is %d", most))
	}
	if err != nil {
		return apierrors.NewBadRequest("the request's body did not arrive: " + err.Error())
	}
	_ = control.SetReadDeadline(time.Time{}) // it fails only if the caller has left
	r.body, r.in.ContentLength, r.in.TransferEncoding = body, int64(len(body)), nil
	r.in.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	r.in.Body, _ = r.in.GetBody()
	return nil
}
