// Package adminapi is the client of the admin ports: it asks a cluster's processes and supervisors
// how they are, and judges from their answers how each shard is.
package adminapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	reportTimeout  = 3 * time.Second
	patientTimeout = 2 * time.Second
	// A connection is still being made after its call has given up, so those to a dead or frozen machine would pile up.
	connectTimeout = 30 * time.Second
	// A call with no deadline asks this often whether its server still answers, and waits twice as long for that.
	probeEvery = 5 * time.Second
)

// A Client talks to the admin servers of a cluster's processes. It is safe for concurrent use.
type Client struct {
	Cluster *topology.Cluster
	Trust   *trust.Store // nil in a plaintext cluster; its ClientTLS suits the etcd ports too

	probeEvery   time.Duration
	local        Local // nil if the client came from a cluster file
	http         *http.Client
	downAfter    time.Duration // how long Describe waits for a process
	asking       chan struct{} // a slot for each process that it is waiting for
	hung         *hangs
	lineage      uint64
	silent       map[string]bool    // the machines that do not answer the catalog's leader
	restingSplit *catalog.Operation // see BeforeSplit
}

// OpenFile returns a client for the cluster that a cluster file describes. If
// the cluster has TLS, it presents cert and key, which must be an administrator's.
func OpenFile(name, cert, key string) (*Client, error) {
	cluster, err := topology.Load(name)
	if err != nil {
		return nil, err
	}
	config := cluster.Machines[0].TLS
	if config != nil {
		if cert == "" || key == "" {
			return nil, fmt.Errorf("the cluster in %s uses TLS: give an administrator's --cert and --key", name)
		}
		own := *config
		own.Cert, own.Key = cert, key
		config = &own
	}
	c, err := OpenLocal(cluster, config, nil)
	if err == nil && c.Trust != nil && c.Trust.Role() < trust.Admin {
		return nil, fmt.Errorf("%s has the role %s, and this needs an administrator's certificate", cert, c.Trust.Role())
	}
	return c, err
}

// Local is the part of a cluster that runs on this machine.
type Local interface {
	// Locate returns a process's command, and its pid or 0. ok is false if it runs elsewhere.
	Locate(ctx context.Context, p topology.Process) (argv []string, pid int, ok bool)
	DataDir(id string) string
	RunDir() string
}

// OpenLocal returns a client that also knows what runs on this machine, unless local is nil.
func OpenLocal(cluster *topology.Cluster, config *trust.Config, local Local) (*Client, error) {
	store, err := trust.Open(config)
	if err != nil {
		return nil, err
	}
	return NewClient(cluster, store, local), nil
}

// NewClient is OpenLocal with certificates that are open already.
func NewClient(cluster *topology.Cluster, store *trust.Store, local Local) *Client {
	transport := &http.Transport{TLSClientConfig: store.ClientTLS(), DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout} // and no proxy
	return &Client{
		Cluster: cluster, Trust: store, local: local, http: &http.Client{Transport: transport},
		downAfter: statusTimeout, hung: &hangs{}, probeEvery: probeEvery, asking: make(chan struct{}, asksPerCore*runtime.GOMAXPROCS(0)),
	}
}

// Patient returns a client that gives a busy process longer to answer before
// describing it as down, for callers that act on the answer.
func (c *Client) Patient() *Client { return c.Within(patientTimeout) }

// Within returns a client that takes a process for down after so long.
func (c *Client) Within(d time.Duration) *Client {
	other := *c
	other.downAfter = d
	return &other
}

// LineageHeader names the caller's lineage. Replicas and routers of another refuse it.
const LineageHeader = "Keyspace-Lineage"

// Of returns a client that calls in the name of a lineage, and does not wait long for its silent machines.
func (c *Client) Of(lineage uint64, silent []string) *Client {
	kin := *c
	kin.lineage, kin.silent = lineage, map[string]bool{}
	for _, name := range silent {
		kin.silent[name] = true
	}
	return &kin
}

// Close closes idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Do sends a request to an admin address. Any status but success is an error
// that holds the server's explanation. The caller closes the body.
func (c *Client) Do(ctx context.Context, method, address, path string, body io.Reader) (io.ReadCloser, error) {
	response, err := c.send(ctx, method, address, path, body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func (c *Client) send(ctx context.Context, method, address, path string, body io.Reader) (*http.Response, error) {
	scheme := "http://"
	if c.Trust != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+address+path, body)
	if err != nil {
		return nil, err
	}
	if c.lineage != 0 {
		request.Header.Set(LineageHeader, fmt.Sprint(c.lineage))
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // as much as arrived
		reason := strings.TrimSpace(string(text))
		return nil, &refusal{fmt.Errorf("%s%s: %s: %s", address, path, response.Status, reason), response.StatusCode, reason}
	}
	return response, nil
}

// A refusal is an answer with another status than success.
type refusal struct {
	error
	status int
	reason string
}

// ReasonOf returns only the server's words, if err is a refusal.
func ReasonOf(err error) error {
	if refused, ok := errors.AsType[*refusal](err); ok {
		return errors.New(refused.reason)
	}
	return err
}

// StatusOf returns the HTTP status with which a server refused a call, or 0.
func StatusOf(err error) int {
	if refused, ok := errors.AsType[*refusal](err); ok {
		return refused.status
	}
	return 0
}

// Get decodes the JSON at a path into reply, unless that is nil.
func (c *Client) Get(ctx context.Context, address, path string, reply any) error {
	_, err := c.call(ctx, http.MethodGet, address, path, nil, reply)
	return err
}

// Post sends request as JSON, and decodes the answer into reply unless that is nil.
func (c *Client) Post(ctx context.Context, address, path string, request, reply any) error {
	text, err := json.Marshal(request)
	if err != nil {
		return err
	}
	_, err = c.call(ctx, http.MethodPost, address, path, bytes.NewReader(text), reply)
	return err
}

// call also returns the build that answered.
func (c *Client) call(ctx context.Context, method, address, path string, request io.Reader, reply any) (build.Info, error) {
	if _, limited := ctx.Deadline(); !limited {
		var end context.CancelCauseFunc
		ctx, end = context.WithCancelCause(ctx)
		defer end(nil)
		go func() { end(c.awaitSilence(ctx, address)) }()
	}
	response, err := c.send(ctx, method, address, path, request)
	if err != nil {
		return build.Info{}, err
	}
	defer response.Body.Close()
	if reply == nil {
		_, err = io.Copy(io.Discard, response.Body)
	} else {
		err = json.NewDecoder(response.Body).Decode(reply)
	}
	return build.Parse(response.Header.Get(build.Header)), err
}

// awaitSilence returns once a server has stopped answering, or ctx has ended. So a call may take as long as its work, but no machine can hang it.
func (c *Client) awaitSilence(ctx context.Context, address string) error {
	for pause.For(ctx, c.probeEvery) {
		asking, cancel := context.WithTimeout(ctx, 2*c.probeEvery)
		err := c.Get(asking, address, "/process", nil)
		cancel()
		if refused := new(refusal); err != nil && !errors.As(err, &refused) {
			return fmt.Errorf("it has stopped answering, and may still do what it was asked: %w", err)
		}
	}
	return nil
}

// Report asks the process with that ID, at its admin address, what it runs with.
func (c *Client) Report(ctx context.Context, id, address string) (report ProcessReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if report.Build, err = c.call(ctx, http.MethodGet, address, "/process", nil, &report); err != nil {
		return report, fmt.Errorf("%s does not answer: %w", id, err)
	}
	if report.ID != id {
		return report, fmt.Errorf("the address of %s is answered by %s", id, report.ID)
	}
	return report, nil
}
