package resume

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

func TestClientsReadTheEndOfAnUnsafeCutAsExpired(t *testing.T) {
	for _, encoding := range []watchstream.Encoding{watchstream.JSON, watchstream.Protobuf} {
		event, _ := encoding.Read(ListAgain(encoding))
		status, _, err := scheme.Codecs.UniversalDeserializer().Decode(event.Object, nil, nil)
		if err != nil || !apierrors.IsResourceExpired(apierrors.FromObject(status)) {
			t.Errorf("in encoding %d it is %v, %v", encoding, status, err)
		}
	}
}

func TestABodyThatBreaksInAnInitialEventDoesNotEndQuietly(t *testing.T) {
	const whole, half = `{"type":"ADDED","object":{"metadata":{"name":"a","resourceVersion":"5"}}}` + "\n", `{"type":"ADDED","object":{"metadata":{"name":"b","resourceVersion":"3"},"data":"and so on`
	for name, c := range map[string]struct {
		end     error
		room    int
		want    string
		wantErr error
	}{
		"a break":             {io.ErrUnexpectedEOF, 1000, whole + string(ListAgain(watchstream.JSON)), nil},
		"a break and no room": {io.ErrUnexpectedEOF, len(whole), whole + half, ErrUnsafeCut},
		"the apiserver's end": {io.EOF, 1000, whole + half, nil},
	} {
		sent := io.MultiReader(strings.NewReader(whole), iotest.OneByteReader(strings.NewReader(half)), iotest.ErrReader(c.end))
		response := &http.Response{Header: http.Header{"Content-Type": {"application/json"}}, Body: io.NopCloser(sent)}
		got, err := io.ReadAll(ForCallerToResume("/api/v1/pods?watch=true", response, func(bytes int) bool { return bytes <= c.room }))
		if string(got) != c.want || !errors.Is(err, c.wantErr) {
			t.Errorf("after %s the caller has %q and %v", name, got, err)
		}
	}
}
