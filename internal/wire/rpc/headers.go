package rpc

import (
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
)

const (
	contentType = "application/grpc"
	// maxStatusBytes cuts a status message short, so that trailers fit one frame.
	maxStatusBytes = 2 << 10
)

// headers holds the fields of one header block that gRPC or etcd give a meaning.
type headers struct {
	method, path, timeout, encoding string
	httpStatus, code, message       string
	scheme, authority, length       string
	isGRPC, requiresLeader          bool
	userAgent                       string
	byClientV3                      bool
	origin                          string // see StepHeader
	cleansUp                        bool
	traceParent                     string

	// hasPseudo and hasRegular say which kinds of field have come. malformed means that the block breaks HTTP/2's rules.
	hasPseudo, hasRegular, malformed bool
}

// isRequest reports whether the block may open a stream.
func (h *headers) isRequest() bool {
	return !h.malformed && h.method != "" && h.scheme != "" && h.path != "" && h.httpStatus == ""
}

func (h *headers) setPseudo(f hpack.HeaderField) {
	var field *string
	switch f.Name {
	case ":method":
		field = &h.method
	case ":path":
		field = &h.path
	case ":scheme":
		field = &h.scheme
	case ":authority":
		field = &h.authority
	case ":status":
		field = &h.httpStatus
	}
	if h.hasPseudo = true; field == nil || *field != "" || h.hasRegular {
		h.malformed = true
	} else {
		*field = f.Value
	}
}

func (h *headers) set(f hpack.HeaderField) {
	if f.IsPseudo() {
		h.setPseudo(f)
		return
	}
	switch h.hasRegular = true; f.Name {
	case "content-length":
		h.length = f.Value
	case "te":
		h.malformed = h.malformed || f.Value != "trailers"
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		h.malformed = true
	case "content-type":
		subtype, ok := strings.CutPrefix(f.Value, contentType)
		h.isGRPC = ok && (subtype == "" || subtype[0] == '+' || subtype[0] == ';')
	case "grpc-timeout":
		h.timeout = f.Value
	case "grpc-encoding":
		h.encoding = f.Value
	case "grpc-status":
		h.code = f.Value
	case "grpc-message":
		h.message = f.Value
	case "traceparent":
		h.traceParent = f.Value
	case "hasleader":
		h.requiresLeader = f.Value == "true"
	case "user-agent":
		h.userAgent = f.Value
	case "client-api-version":
		h.byClientV3 = true
	case StepHeader, CleanUpHeader:
		h.origin, h.cleansUp = f.Value, f.Name == CleanUpHeader
	default:
		for i := range len(f.Name) {
			if c := f.Name[i]; c <= ' ' || c > '~' || 'A' <= c && c <= 'Z' {
				h.malformed = true
			}
		}
	}
}

// A grpc-timeout is at most eight digits, and a letter for the unit.
const (
	timeoutLetters  = "numSMH"
	maxTimeoutCount = 99_999_999
)

var timeoutUnits = [len(timeoutLetters)]time.Duration{
	time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour,
}

func parseTimeout(s string) (timeout time.Duration, ok bool) {
	if len(s) < 2 || len(s) > 9 {
		return 0, false
	}
	i := strings.IndexByte(timeoutLetters, s[len(s)-1])
	count, err := strconv.ParseUint(s[:len(s)-1], 10, 32)
	if i < 0 || err != nil {
		return 0, false
	}
	unit := uint64(timeoutUnits[i])
	return time.Duration(min(count, math.MaxInt64/unit) * unit), true
}

// formatTimeout rounds up, so that the server never gives up first. No timeout gives "".
func formatTimeout(timeout time.Duration) string {
	if timeout <= 0 {
		return ""
	}
	i := 0
	for (timeout-1)/timeoutUnits[i] >= maxTimeoutCount {
		i++
	}
	return strconv.FormatInt(int64((timeout-1)/timeoutUnits[i]+1), 10) + timeoutLetters[i:i+1]
}

// escapeMessage percent-encodes a status message for the grpc-message field.
func escapeMessage(message string) string {
	message = message[:min(len(message), maxStatusBytes)]
	special := func(c rune) bool { return c < ' ' || c > '~' || c == '%' }
	if !strings.ContainsFunc(message, special) {
		return message
	}
	const hex = "0123456789ABCDEF"
	var escaped []byte
	for _, c := range []byte(message) {
		if special(rune(c)) {
			escaped = append(escaped, '%', hex[c>>4], hex[c&15])
		} else {
			escaped = append(escaped, c)
		}
	}
	return string(escaped)
}

// unescapeMessage undoes escapeMessage. gRPC wants a malformed message kept as it is.
func unescapeMessage(field string) string {
	if message, err := url.PathUnescape(field); err == nil {
		return message
	}
	return field
}
