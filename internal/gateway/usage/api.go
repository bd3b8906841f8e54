package usage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Path is where a gateway answers a GET with its Report, and takes a Cap in a PUT.
const Path = "/keyspace-gateway/usage"

const (
	mostCapBytes = 16 << 10
	patience     = 5 * time.Second
)

// A Report is one gateway's, or the sum of several.
type Report struct {
	Rows []Row `json:"rows"`
	Caps []Cap `json:"caps"`
}

// Serve answers an operator's request at Path.
func Serve(w http.ResponseWriter, r *http.Request, ledger *Ledger, caps *Caps, log *slog.Logger) {
	switch r.Method {
	case http.MethodGet:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(Report{ledger.Rows(), caps.List()}) // it fails only if the caller has left
	case http.MethodPut:
		var wanted Cap
		err := json.NewDecoder(io.LimitReader(r.Body, mostCapBytes)).Decode(&wanted)
		if err == nil {
			err = caps.Set(wanted)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		log.Warn("a cap is set or lifted", "user", wanted.User, "resource", wanted.Resource, "verb", wanted.Verb, "rate", wanted.PerSecond, "for", wanted.For)
	default:
		w.WriteHeader(http.StatusMethodNotAllowed)
	}
}

// Gateways is an operator's way to all of them.
type Gateways struct {
	Addresses []string // as HOST:PORT
	Client    *http.Client
}

// Report returns the sum of those that answer, and an error that names any other.
func (g Gateways) Report(ctx context.Context) (Report, error) {
	rows, caps := map[Key]Row{}, map[Key]Cap{}
	answers, err := g.askAll(ctx, http.MethodGet, nil)
	for _, answer := range answers {
		var one Report
		err = errors.Join(err, json.Unmarshal(answer, &one))
		for _, row := range one.Rows {
			rows[row.Key] = rows[row.Key].plus(row)
		}
		for _, c := range one.Caps {
			caps[c.Key] = Cap{c.Key, caps[c.Key].PerSecond + c.PerSecond, max(caps[c.Key].For, c.For)}
		}
	}
	return Report{slices.Collect(maps.Values(rows)), slices.Collect(maps.Values(caps))}, err
}

// Set gives each gateway an equal part of a cap. If some fail, the others still have theirs.
func (g Gateways) Set(ctx context.Context, whole Cap) error {
	err := whole.Check()
	if err != nil {
		return err
	}
	body, _ := json.Marshal(Cap{whole.Key, whole.PerSecond / float64(len(g.Addresses)), whole.For}) // which cannot fail
	_, err = g.askAll(ctx, http.MethodPut, body)
	return err
}

func (g Gateways) askAll(ctx context.Context, method string, body []byte) (answers [][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, address := range g.Addresses {
		all.Go(func() {
			answer, failure := g.ask(ctx, method, address, body)
			mu.Lock()
			defer mu.Unlock()
			if failure != nil {
				err = errors.Join(err, fmt.Errorf("the gateway %s: %w", address, failure))
			} else {
				answers = append(answers, answer)
			}
		})
	}
	all.Wait()
	return answers, err
}

func (g Gateways) ask(ctx context.Context, method, address string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := g.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		return answer, err
	case http.StatusForbidden:
		return nil, errors.New("it takes only a certificate of the user keyspace-gateway, or of the group system:masters")
	default:
		return nil, fmt.Errorf("%s: %.200q", response.Status, answer)
	}
}
