package upstream

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/identity"
)

// UserAgent is that of the gateway's own requests.
const UserAgent = "keyspace-gateway"

// WhoAmI is the path at which an apiserver says whom it takes a caller for.
const WhoAmI = "/apis/authentication.k8s.io/v1/selfsubjectreviews"

// A StatusError is an answer other than success to one of the gateway's own requests.
type StatusError struct {
	Request string
	Code    int
	// NoCache says that the apiserver has lost its cache of the resource, and has yet to fill it again.
	NoCache bool
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s: %d %s", e.Request, e.Code, http.StatusText(e.Code))
}

// Open sends a GET as the kubeconfig's user, and returns the body of a success.
func (s *Server) Open(ctx context.Context, path string) (io.ReadCloser, error) {
	response, err := s.Get(ctx, path, "application/json", "identity") // which spares the apiserver's cores
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// Ask sends a request as the kubeconfig's user. It decodes a success, unless answer is nil.
func (s *Server) Ask(ctx context.Context, method, path, contentType string, body []byte, answer any) error {
	r := s.request(ctx, method, path, string(body))
	r.Header.Set("Content-Type", contentType)
	_, err := ask(s.transports.Load().own, r, answer)
	return err
}

// AskAs is Ask for a made-up user.
func (s *Server) AskAs(ctx context.Context, who user.Info, method, path, contentType string, body []byte, answer any) error {
	r := s.request(ctx, method, path, string(body))
	r.Header.Set("Content-Type", contentType)
	response, err := s.send(r, apicall.Other, identity.Caller{User: &identity.User{Info: who}, Known: true})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return decode(r, response, answer)
}

// Ask is Server's, at the fittest apiserver, with a body of JSON.
func (s *Set) Ask(ctx context.Context, method, path string, body []byte, answer any) error {
	return s.choose(apicall.Other, identity.Caller{}, nil).Ask(ctx, method, path, "application/json", body, answer)
}

// Try returns the status with which an apiserver answers a small read with a stranger's token, or 0.
func (s *Set) Try(caller identity.Caller) (status int) {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	server := s.choose(apicall.Other, caller, nil)
	server.owed[apicall.Other].Add()
	defer server.owed[apicall.Other].Settle()
	r := server.request(ctx, http.MethodGet, "/api", "")
	r.Header.Set("Authorization", caller.Authorization)
	status, _ = ask(server.transports.Load().trials, r, nil) // the caller's own request will meet the error
	return status
}

// Feign sends a request for a made-up user, in a media type that no apiserver takes. It succeeds if the request has been audited and authorized, and then refused.
func (s *Server) Feign(ctx context.Context, who user.Info, method, path string) error {
	const noType = "application/x-keyspace-gateway-probe"
	r := s.request(ctx, method, path, "")
	r.Header.Set("Accept", noType)
	r.Header.Set("Content-Type", noType)
	response, err := s.send(r, apicall.Other, identity.Caller{User: &identity.User{Info: who}, Known: true})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err
	}
	if !slices.Contains([]int{http.StatusForbidden, http.StatusNotAcceptable, http.StatusUnsupportedMediaType}, response.StatusCode) {
		return &StatusError{Request: method + " for a made-up node", Code: response.StatusCode}
	}
	return nil
}

// Review sends a review as a known caller, and decodes the answer into it.
func (s *Set) Review(ctx context.Context, caller identity.Caller, path string, review any) error {
	question, err := json.Marshal(review)
	if err != nil {
		return err
	}
	r := s.servers[0].request(ctx, http.MethodPost, path, string(question)) // Send chooses the host
	r.Header.Set("Authorization", caller.Authorization)
	response, from, err := s.Send(r, apicall.Other, caller, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if from.MayMistakeToken(response.StatusCode) {
		return errStarting
	}
	return decode(r, response, review)
}

// MayMistakeToken reports whether an answer is the 401 of an apiserver that is starting, and may not know good tokens yet. One that has been ready since is believed.
func (s *Server) MayMistakeToken(status int) bool {
	return status == http.StatusUnauthorized && (s.start.underWay() || s.health.Load() == unready && !s.start.over.Load())
}

func (s *Server) request(ctx context.Context, method, path, body string) *http.Request {
	r, _ := http.NewRequestWithContext(ctx, method, "https://"+s.Host+path, strings.NewReader(body)) // New has parsed the host
	r.Header = http.Header{"Accept": {"application/json"}, "Content-Type": {"application/json"}, "User-Agent": {UserAgent}}
	return r
}

// ask returns the answer's status, or 0 if there is none. It decodes a success, unless answer is nil.
func ask(via http.RoundTripper, r *http.Request, answer any) (status int, err error) {
	response, err := via.RoundTrip(r)
	if errors.Is(err, context.Canceled) {
		return 0, cmp.Or(context.Cause(r.Context()), err)
	} else if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return response.StatusCode, decode(r, response, answer)
}

func decode(r *http.Request, response *http.Response, answer any) error {
	body, err := io.ReadAll(response.Body)
	if err = cmp.Or(failureOf(r, response, body), err); err == nil && answer != nil {
		err = json.Unmarshal(body, answer)
	}
	return err
}

func failureOf(r *http.Request, response *http.Response, body []byte) error {
	if response.StatusCode < 300 {
		return nil
	}
	noCache := response.StatusCode == http.StatusTooManyRequests && bytes.Contains(body, []byte("storage is (re)initializing"))
	return &StatusError{r.Method + " " + r.URL.Path, response.StatusCode, noCache}
}
