package resume

import (
	"errors"
	"io"
	"net/http"

	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

// A body is that of a watch which its caller must resume itself.
type body struct {
	io.ReadCloser
	uri  string
	hold func(bytes int) bool

	following bool // so only whole frames are passed on
	failed    bool // the caller has been given an error
	splitter  watchstream.Splitter
	progress  progress
	ready     []byte
	err       error
}

// ForCallerToResume returns the body of an accepted watch, changed to end cleanly whatever cuts it short, unless its caller would then miss events.
// hold is as in Options.
func ForCallerToResume(uri string, response *http.Response, hold func(bytes int) bool) io.ReadCloser {
	encoding, readable := watchstream.EncodingOf(response.Header.Get("Content-Type"))
	following := readable && response.Header.Get("Content-Encoding") == "" && !SafeToCutAnywhere(uri)
	return &body{ReadCloser: response.Body, uri: uri, hold: hold, following: following, splitter: watchstream.Splitter{Encoding: encoding}}
}

func (b *body) Read(p []byte) (int, error) {
	for len(b.ready) == 0 && b.err == nil {
		n, err := b.ReadCloser.Read(p)
		if !b.following && err == nil {
			return n, nil
		}
		b.take(p[:n])
		if err != nil {
			b.end(err)
		}
	}
	n := copy(p, b.ready)
	b.ready = b.ready[n:]
	if len(b.ready) > 0 {
		return n, nil
	}
	b.ready = nil
	b.hold(b.splitter.Held())
	return n, b.err
}

func (b *body) take(data []byte) {
	for len(data) > 0 && b.following {
		frame, rest, err := b.splitter.Next(data)
		if err != nil {
			b.following = false
			break
		}
		if frame != nil {
			b.takeFrame(frame)
		}
		data = rest
	}
	b.following = b.following && b.hold(len(b.ready)+b.splitter.Held())
	if !b.following {
		b.ready = append(append(b.ready, b.splitter.Reset()...), data...)
	}
}

func (b *body) takeFrame(frame []byte) {
	b.ready = append(b.ready, frame...)
	switch event, err := b.splitter.Encoding.Read(frame); {
	case err != nil:
		b.following = false
	case event.Type == watch.Error:
		b.failed = true
	default:
		b.progress.note(event)
	}
}

func (b *body) end(err error) {
	b.err = io.EOF
	unfinished := b.splitter.Reset()
	switch {
	case errors.Is(err, io.EOF), b.failed: // the apiserver's own end
		b.ready = append(b.ready, unfinished...)
	case !b.following && b.progress.any:
		b.err = ErrUnsafeCut
	case !b.progress.safeToCut(b.uri):
		b.ready = append(b.ready, ListAgain(b.splitter.Encoding)...)
	}
}
