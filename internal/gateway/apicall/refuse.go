package apicall

import (
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/cluster/admission"
)

// RetryAfter returns a value for the header of that name: 1, 2 or 3 seconds, so that those who were refused together do not return together.
func RetryAfter() string {
	return strconv.Itoa(int(admission.Hint(2*time.Second).Round(time.Second) / time.Second))
}

// Shed answers a request that no apiserver has been sent with 429. The answer has no body, so that it takes one frame.
func Shed(w http.ResponseWriter) {
	w.Header().Set("Retry-After", RetryAfter())
	w.WriteHeader(http.StatusTooManyRequests)
}

// Fail answers with a Status, as an apiserver does.
func Fail(w http.ResponseWriter, failure *apierrors.StatusError) {
	status := failure.Status()
	status.Kind, status.APIVersion = "Status", "v1"
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-cache, private")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(int(status.Code))
	_ = json.NewEncoder(w).Encode(status) // it fails only if the caller has left
}
