package h2

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A head is what a request is screened by.
type head struct {
	method, uri, authority, authorization string
	length                                int64 // of the body, or -1
}

// headOf reports whether the headers are those of a request. The framer has checked each by itself.
func headOf(f *http2.MetaHeadersFrame) (h head, ok bool) {
	h = head{method: f.PseudoValue("method"), uri: f.PseudoValue("path"), authority: f.PseudoValue("authority"), length: -1}
	for _, field := range f.RegularFields() {
		switch field.Name {
		case "authorization":
			h.authorization = cmp.Or(h.authorization, field.Value)
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || h.length >= 0 || f.StreamEnded() && length > 0 {
				return h, false
			}
			h.length = int64(length)
		case "te":
			if field.Value != "trailers" {
				return h, false
			}
		case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
			return h, false
		}
	}
	if f.StreamEnded() {
		h.length = 0
	}
	isToken := httpguts.ValidHeaderFieldName
	return h, !f.Truncated && isToken(h.method) && strings.HasPrefix(h.uri, "/") && f.PseudoValue("scheme") != "" && f.PseudoValue("protocol") == ""
}

func (h head) request(fields []hpack.HeaderField) (r *http.Request, ok bool) {
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	for i, field := range fields {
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
	u, err := url.ParseRequestURI(h.uri)
	r = &http.Request{
		Method: h.method, URL: u, RequestURI: h.uri, Proto: "HTTP/2.0", ProtoMajor: 2,
		Host: cmp.Or(h.authority, header.Get("Host")), Header: header, ContentLength: h.length,
	}
	return r, err == nil && httpguts.ValidHostHeader(r.Host)
}
