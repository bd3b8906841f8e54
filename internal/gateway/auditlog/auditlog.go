// Package auditlog writes the audit records of requests that the gateway answers in an apiserver's place.
//
// The flags, the policy and the backends are k8s.io/apiserver's own. This package fills in the records, and calls the backends
// from goroutines of its own, since a backend may wait for a disk or a webhook and a request's steps may not.
// See journal/auditing-direct-writes.md.
package auditlog

import (
	"errors"
	"runtime"
	"sync/atomic"

	"github.com/spf13/pflag"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/audit"
	"k8s.io/apiserver/pkg/server"
	"k8s.io/apiserver/pkg/server/options"
)

const (
	// mostQueued is more than the requests that can have seats.
	mostQueued = 8192
	// mostTogether steps share one call of the backends, which for a blocking webhook is one POST.
	mostTogether = 128
)

// Options are kube-apiserver's audit flags.
type Options struct{ options.AuditOptions }

// AddFlags defines all of them. Like kube-apiserver 1.34.3, by its --help, it deletes no old log unless a flag says so.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	o.AuditOptions = *options.NewAuditOptions()
	o.LogOptions.MaxAge, o.LogOptions.MaxBackups = 0, 0
	o.AuditOptions.AddFlags(flags)
}

// HasBackend reports whether a file or a webhook is to get the records.
func (o *Options) HasBackend() bool {
	return o.LogOptions.Path != "" || o.WebhookOptions.ConfigFile != ""
}

// blocks reports whether requests wait for any backend.
func (o *Options) blocks() bool {
	return o.LogOptions.Path != "" && o.LogOptions.BatchOptions.Mode != options.ModeBatch ||
		o.WebhookOptions.ConfigFile != "" && o.WebhookOptions.BatchOptions.Mode != options.ModeBatch
}

// A Log is safe for concurrent use. A nil Log keeps no records.
type Log struct {
	backend audit.Backend
	blocks  bool
	queue   chan step // of requests that are not urgent
	stop    chan struct{}
	records atomic.Int64
}

// A step is what one request has to log at one time.
type step struct {
	appendEvents func([]*auditapi.Event) []*auditapi.Event
	then         func(logged bool)
}

// Open returns nil if the options name no backend.
func Open(o *Options) (*Log, error) {
	if !o.HasBackend() {
		return nil, nil
	}
	err := errors.Join(o.Validate()...)
	if err != nil {
		return nil, err
	}
	var config server.Config
	err = o.ApplyTo(&config)
	if err != nil {
		return nil, err
	}
	if config.AuditBackend == nil {
		return nil, errors.New("an audit log needs a policy, in --audit-policy-file")
	}
	return start(config.AuditBackend, o.blocks())
}

func start(backend audit.Backend, blocks bool) (*Log, error) {
	l := &Log{backend: backend, blocks: blocks, queue: make(chan step, mostQueued), stop: make(chan struct{})}
	err := backend.Run(l.stop)
	if err != nil {
		return nil, err
	}
	// So few records of a flood can be ahead of an urgent one at a backend, and the flood leaves half of the cores to others.
	for range (runtime.GOMAXPROCS(0) + 1) / 2 {
		go l.work()
	}
	return l, nil
}

// Close waits until the backends have sent the records that they have buffered. Requests must have ended.
func (l *Log) Close() {
	if l != nil {
		close(l.stop)
		l.backend.Shutdown()
	}
}

// add never waits. An urgent step passes the queue.
func (l *Log) add(s step, urgent bool) {
	if !urgent {
		select {
		case l.queue <- s:
			return
		default:
		}
	}
	go l.take([]step{s})
}

func (l *Log) work() {
	steps := make([]step, 0, mostTogether)
	for {
		select {
		case first := <-l.queue:
			steps = l.appendWaiting(append(steps[:0], first))
			l.take(steps)
			clear(steps)
		case <-l.stop:
			return
		}
	}
}

func (l *Log) appendWaiting(steps []step) []step {
	for len(steps) < mostTogether {
		select {
		case next := <-l.queue:
			steps = append(steps, next)
		default:
			return steps
		}
	}
	return steps
}

func (l *Log) take(steps []step) {
	events := make([]*auditapi.Event, 0, len(steps))
	for _, s := range steps {
		events = s.appendEvents(events)
	}
	l.records.Add(int64(len(events)))
	logged := l.backend.ProcessEvents(events...) // which is false only in the mode blocking-strict
	for _, s := range steps {
		s.then(logged)
	}
}
