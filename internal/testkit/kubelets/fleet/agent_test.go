package fleet

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
)

func TestAnAgentReadsEveryPage(t *testing.T) {
	for _, mediaType := range []string{runtime.ContentTypeJSON, runtime.ContentTypeProtobuf} {
		format, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), mediaType)
		next := map[string]string{"": "a+b=", "a+b=": "c"}
		var asked []string
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			token := r.URL.Query().Get("continue")
			asked = append(asked, token)
			page := &corev1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: "7", Continue: next[token]}, Items: make([]corev1.Pod, 1000)}
			out := io.Writer(w)
			if token != "" { // so that both sorts of page are read
				compressor := gzip.NewWriter(w)
				defer compressor.Close()
				out = compressor
			}
			err := scheme.Codecs.EncoderForVersion(format.Serializer, corev1.SchemeGroupVersion).Encode(page, out)
			if err != nil {
				t.Error(err)
			}
		}))
		err := readInPages(t.Context(), coreclient.NewForConfigOrDie(&rest.Config{Host: server.URL}).RESTClient(), "/api/v1/pods?limit=1")
		server.Close()
		if err != nil || !slices.Equal(asked, []string{"", "a+b=", "c"}) {
			t.Errorf("in %s the agent asked for %q, and got %v", mediaType, asked, err)
		}
	}
}
