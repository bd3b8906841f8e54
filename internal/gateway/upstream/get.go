package upstream

import (
	"context"
	"net/http"
)

// Get is Open for a chosen Accept and Accept-Encoding. It returns the whole response, whose body is left as the apiserver has sent it.
func (s *Server) Get(ctx context.Context, path, accept, acceptEncoding string) (*http.Response, error) {
	r := s.request(ctx, http.MethodGet, path, "")
	r.Header.Set("Accept", accept)
	r.Header.Set("Accept-Encoding", acceptEncoding)
	response, err := s.transports.Load().own.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, decode(r, response, nil)
	}
	return response, nil
}
