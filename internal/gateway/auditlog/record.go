package auditlog

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	authentication "k8s.io/api/authentication/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	"k8s.io/apimachinery/pkg/util/uuid"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/audit"
	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/apiserver/pkg/authorization/authorizer"
)

// These are an apiserver's.
const (
	mostUserAgentBytes = 1024
	slowRequest        = 500 * time.Millisecond
)

// An Origin is what a request's connection and head say of it.
type Origin struct {
	Received    time.Time
	IP          string // of the connection
	Behind      string // the caller's address, if a load balancer has stated it
	Path, Query string
	// These are headers.
	UserAgent, ForwardedFor, RealIP string
}

// A Request is one that an apiserver's authorizers would allow.
type Request struct {
	Origin
	// Attributes are those by which the policy was evaluated.
	Attributes authorizer.AttributesRecord
	// Reason is the one that the authorizers give.
	Reason string
	// Urgent records wait for no others. They must be few.
	Urgent bool
}

// A Result is how a request has ended.
type Result struct {
	// Status has only its code, after a success.
	Status metav1.Status
	// Sent is the object in the request's body, or nil.
	Sent metav1.Object
	// Request and Response return JSON, or nil for none. Each is called only at a level that logs it.
	Request, Response func(omitManagedFields bool) []byte
}

// A Record is one request's. Its methods never wait, and the functions that they are given must not either.
type Record struct {
	log    *Log
	config audit.RequestAuditConfig
	reason string
	urgent bool
	begun  bool
	event  auditapi.Event // of the stage RequestReceived
}

// Keeps takes what the policy says of a request, and reports whether that is logged here.
func (l *Log) Keeps(config audit.RequestAuditConfig) bool {
	return l != nil && config.Level.GreaterOrEqual(auditapi.LevelMetadata)
}

// NewRecord is for a request that the log Keeps.
func (l *Log) NewRecord(config audit.RequestAuditConfig, r Request) *Record {
	a, received := r.Attributes, metav1.NewMicroTime(r.Received)
	record := &Record{log: l, config: config, reason: r.Reason, urgent: r.Urgent, event: auditapi.Event{
		Level: config.Level, AuditID: uuid.NewUUID(), Stage: auditapi.StageRequestReceived,
		RequestURI: r.Path, Verb: a.Verb, User: userInfoOf(a.User), SourceIPs: r.sourceIPs(), UserAgent: r.UserAgent,
		ObjectRef: &auditapi.ObjectReference{
			Resource: a.Resource, Namespace: a.Namespace, Name: a.Name, APIGroup: a.APIGroup, APIVersion: a.APIVersion, Subresource: a.Subresource,
		},
		RequestReceivedTimestamp: received, StageTimestamp: received,
	}}
	if r.Query != "" {
		record.event.RequestURI += "?" + r.Query
	}
	if len(r.UserAgent) > mostUserAgentBytes {
		record.event.UserAgent = r.UserAgent[:mostUserAgentBytes] + "...TRUNCATED"
	}
	return record
}

func userInfoOf(u user.Info) authentication.UserInfo {
	info := authentication.UserInfo{Username: u.GetName(), UID: u.GetUID(), Groups: u.GetGroups(), Extra: map[string]authentication.ExtraValue{}}
	for name, values := range u.GetExtra() {
		info.Extra[name] = values
	}
	return info
}

func (o Origin) sourceIPs() (addresses []string) {
	if o.Behind != "" {
		o.ForwardedFor += "," + o.Behind // SourceIPs skips an empty part
	}
	if o.ForwardedFor == "" && o.RealIP == "" {
		return []string{o.IP}
	}
	request := &http.Request{RemoteAddr: o.IP, Header: http.Header{"X-Forwarded-For": {o.ForwardedFor}, "X-Real-Ip": {o.RealIP}}}
	for _, ip := range utilnet.SourceIPs(request) {
		addresses = append(addresses, ip.String())
	}
	return addresses
}

// ID is for the answer's header Audit-Id.
func (r *Record) ID() string { return string(r.event.AuditID) }

// Begun reports whether a backend may have the request's first record. If so, End must follow, and no apiserver may get the request.
func (r *Record) Begun() bool { return r != nil && r.begun }

func (r *Record) omits(stage auditapi.Stage) bool { return slices.Contains(r.config.OmitStages, stage) }

// Begin must come before the request has any effect or answer, and may be repeated. If then gets false, the request must fail, with no End.
//
// Where no request waits for a backend, it leaves the first record to End. So the request can still be forwarded.
func (r *Record) Begin(then func(proceed bool)) {
	if r.begun || !r.log.blocks || r.omits(auditapi.StageRequestReceived) {
		then(true)
		return
	}
	r.begun = true
	r.log.add(step{func(events []*auditapi.Event) []*auditapi.Event { return append(events, &r.event) }, then}, r.urgent)
}

// End logs the result, and then lets the request be answered. As at an apiserver, no failure of a backend can stop that any more.
func (r *Record) End(result func() Result, then func()) {
	owesFirst, owesLast := !r.begun && !r.omits(auditapi.StageRequestReceived), !r.omits(auditapi.StageResponseComplete)
	if !owesFirst && !owesLast {
		then()
		return
	}
	appendEvents := func(events []*auditapi.Event) []*auditapi.Event {
		if owesFirst {
			events = append(events, &r.event)
		}
		if owesLast {
			events = append(events, r.completed(result()))
		}
		return events
	}
	r.log.add(step{appendEvents, func(bool) { then() }}, r.urgent)
}

func (r *Record) completed(result Result) *auditapi.Event {
	event, object, status := r.event, *r.event.ObjectRef, result.Status
	event.Stage, event.StageTimestamp, event.ObjectRef = auditapi.StageResponseComplete, metav1.NowMicro(), &object
	event.ResponseStatus = &metav1.Status{Status: status.Status, Message: status.Message, Reason: status.Reason, Details: status.Details, Code: status.Code}
	event.Annotations = map[string]string{"authorization.k8s.io/decision": "allow", "authorization.k8s.io/reason": r.reason}
	took := event.StageTimestamp.Sub(event.RequestReceivedTimestamp.Time)
	if took > slowRequest {
		event.Annotations["apiserver.latency.k8s.io/total"] = took.String()
	}
	if result.Sent != nil {
		object.Name, object.UID, object.ResourceVersion = cmp.Or(object.Name, result.Sent.GetName()), result.Sent.GetUID(), result.Sent.GetResourceVersion()
	}
	event.RequestObject = r.bodyAt(auditapi.LevelRequest, result.Request)
	event.ResponseObject = r.bodyAt(auditapi.LevelRequestResponse, result.Response)
	return &event
}

func (r *Record) bodyAt(level auditapi.Level, encode func(omitManagedFields bool) []byte) *runtime.Unknown {
	if r.config.Level.Less(level) {
		return nil
	}
	text := encode(r.config.OmitManagedFields)
	if text == nil {
		return nil
	}
	return &runtime.Unknown{Raw: text, ContentType: runtime.ContentTypeJSON}
}
