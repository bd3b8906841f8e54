package apicall

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/gateway/h2"
)

// RetryAfter returns a value for the header of that name: 1, 2 or 3 seconds, so that those who were refused together do not return together.
func RetryAfter() string {
	return strconv.Itoa(int(admission.Hint(2*time.Second).Round(time.Second) / time.Second))
}

// An Answer is one that the gateway gives by itself.
type Answer struct {
	Status int
	Fields []h2.Field
	Body   []byte
}

// WithRetryAfter adds the header at which client-go sends a request again.
func (a Answer) WithRetryAfter() Answer {
	a.Fields = append(a.Fields, h2.Field{Name: "retry-after", Value: RetryAfter()})
	return a
}

// WithRecordersRetryAfter is WithRetryAfter for an Event in an outage. client-go's recorder tries for two minutes
// while it cannot connect, but drops an Event after ten answers with Retry-After. This makes those last as long.
func (a Answer) WithRecordersRetryAfter() Answer {
	a.Fields = append(a.Fields, h2.Field{Name: "retry-after", Value: strconv.Itoa(11 + rand.N(3))})
	return a
}

// Shed is the 429 for a request that was not applied. It has no body, so that it takes one frame.
func Shed() Answer { return Answer{Status: http.StatusTooManyRequests}.WithRetryAfter() }

// Failure answers with a Status, as an apiserver does.
func Failure(failure *apierrors.StatusError) Answer {
	status := failure.Status()
	status.Kind, status.APIVersion = "Status", "v1"
	body, _ := json.Marshal(status) // which cannot fail
	return Answer{int(status.Code), []h2.Field{
		{Name: "content-type", Value: "application/json"}, NoCache, {Name: "x-content-type-options", Value: "nosniff"},
	}, append(body, '\n')}
}

// NoCache is in each of an apiserver's answers.
var NoCache = h2.Field{Name: "cache-control", Value: "no-cache, private"}

// Serve gives the answer through net/http.
func (a Answer) Serve(w http.ResponseWriter) {
	for _, field := range a.Fields {
		w.Header().Add(field.Name, field.Value)
	}
	w.WriteHeader(a.Status)
	if len(a.Body) > 0 {
		_, _ = w.Write(a.Body) // it fails only if the caller has left
	}
}
