package router

import (
	"encoding/json"
	"expvar"
	"net/http"

	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/status"
)

// httpHandler serves the pages that load balancers and installers expect on an etcd's client port.
func (p *port) httpHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /version", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, version.Versions{Server: version.Version, Cluster: clusterVersion(), Storage: clusterVersion()})
	})
	p.handleHealth(mux)
	mux.Handle("GET /metrics", p.admin)
	mux.Handle("GET /debug/vars", expvar.Handler())
	gateway := func(w http.ResponseWriter, _ *http.Request) {
		st := status.Convert(unsupported("the JSON gateway"))
		writeJSON(w, http.StatusNotImplemented, map[string]any{"code": st.Code(), "message": st.Message()})
	}
	mux.HandleFunc("/v3/", gateway)
	mux.HandleFunc("/v3beta/", gateway)
	return mux
}

func clusterVersion() string { return version.APIVersion + ".0" }

func writeJSON(w http.ResponseWriter, code int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(v) // the client has gone
}
