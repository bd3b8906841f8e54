package h2

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A Head is a request without its body.
type Head struct {
	Method, URI, Authority string
	Length                 int64 // of the body, or -1
	Fields                 []Field
}

// headOf reports whether the headers are those of a request. Each has been checked by itself.
func headOf(b *headerBlock) (h Head, ok bool) {
	pseudo := b.fields[:b.pseudo]
	h = Head{Value(pseudo, ":method"), Value(pseudo, ":path"), Value(pseudo, ":authority"), -1, b.fields[b.pseudo:]}
	for _, field := range h.Fields {
		switch field.Name {
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || h.Length >= 0 || b.last && length > 0 {
				return h, false
			}
			h.Length = int64(length)
		case "te":
			if field.Value != "trailers" {
				return h, false
			}
		case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
			return h, false
		}
	}
	if b.last {
		h.Length = 0
	}
	isToken := httpguts.ValidHeaderFieldName
	return h, isToken(h.Method) && strings.HasPrefix(h.URI, "/") && Value(pseudo, ":scheme") != "" && Value(pseudo, ":status") == ""
}

func (h Head) request() (r *http.Request, ok bool) {
	header, values := make(http.Header, len(h.Fields)), make([]string, len(h.Fields))
	for i, field := range h.Fields {
		if name := http.CanonicalHeaderKey(field.Name); header[name] == nil {
			values[i] = field.Value
			header[name] = values[i : i+1 : i+1]
		} else {
			header[name] = append(header[name], field.Value)
		}
	}
	if crumbs := header["Cookie"]; len(crumbs) > 1 {
		header.Set("Cookie", strings.Join(crumbs, "; "))
	}
	u, err := url.ParseRequestURI(h.URI)
	r = &http.Request{
		Method: h.Method, URL: u, RequestURI: h.URI, Proto: "HTTP/2.0", ProtoMajor: 2,
		Host: cmp.Or(h.Authority, header.Get("Host")), Header: header, ContentLength: h.Length,
	}
	return r, err == nil && httpguts.ValidHostHeader(r.Host)
}
