package kubernetes

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	audit "k8s.io/apiserver/pkg/apis/audit/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
)

// logsNodes has each level, and each thing that a rule can omit.
const logsNodes = `{apiVersion: audit.k8s.io/v1, kind: Policy, rules: [
  {level: Metadata, users: ['system:node:a'], verbs: [get]},
  {level: RequestResponse, users: ['system:node:a']},
  {level: Metadata, users: ['system:node:b'], verbs: [create], omitStages: [RequestReceived]},
  {level: Request, users: ['system:node:b'], verbs: [patch]},
  {level: RequestResponse, userGroups: ['system:nodes'], omitManagedFields: true},
  {level: None}]}`

// auditLogs names the files of the apiservers and of the gateway.
type auditLogs []string

// read returns the records of some users by their IDs, each in the order of its file.
func (logs auditLogs) read(t *testing.T, users ...string) map[string][]audit.Event {
	records := map[string][]audit.Event{}
	for _, path := range logs {
		text, err := os.ReadFile(path)
		must(t, err)
		for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
			var record audit.Event
			must(t, json.Unmarshal(line, &record))
			if slices.Contains(users, record.User.Username) {
				records[string(record.AuditID)] = append(records[string(record.AuditID)], record)
			}
		}
	}
	return records
}

// await returns the users' records once those of all the given requests are complete.
func (logs auditLogs) await(t *testing.T, ids []string, users ...string) (records map[string][]audit.Event) {
	eventually(t, patience, "the audit records of all requests", func() bool {
		records = logs.read(t, users...)
		return !slices.ContainsFunc(ids, func(id string) bool {
			return !slices.ContainsFunc(records[id], func(e audit.Event) bool { return e.Stage == audit.StageResponseComplete })
		})
	})
	return records
}

// audited describes the records of the requests that the nodes have made since the last call. No others may have been logged.
func (p *player) audited() (described []string) {
	if p.auditLogs == nil {
		return nil
	}
	records := p.auditLogs.await(p.t, p.auditIDs, "system:node:a", "system:node:b")
	if len(records) != p.nodeRequests {
		p.t.Errorf("%d requests have the records of %d", p.nodeRequests, len(records))
	}
	for _, id := range p.auditIDs {
		described = append(described, describeRecords(p.t, records[id]))
	}
	p.auditIDs = nil
	return described
}

// describeRecords leaves out what differs from run to run.
func describeRecords(t *testing.T, records []audit.Event) (text string) {
	for _, e := range records {
		if e.Stage == audit.StageRequestReceived != e.StageTimestamp.Equal(&e.RequestReceivedTimestamp) || e.RequestReceivedTimestamp.IsZero() {
			t.Errorf("the times of a record are wrong: %+v", e)
		}
		bodies := fmt.Sprintln(describeBody(e.RequestObject), describeBody(e.ResponseObject))
		e.AuditID, e.RequestObject, e.ResponseObject = "", nil, nil
		e.StageTimestamp, e.RequestReceivedTimestamp = metav1.MicroTime{}, metav1.MicroTime{}
		maps.DeleteFunc(e.Annotations, func(name, _ string) bool { return strings.HasPrefix(name, "apiserver.latency.k8s.io/") })
		text += describe(&e) + "\n" + bodies
	}
	return text
}

func describeBody(body *runtime.Unknown) string {
	if body == nil {
		return "none"
	}
	object, partial := decoded(body.Raw), new(metav1.PartialObjectMetadata)
	if json.Unmarshal(body.Raw, partial) == nil && partial.Kind == "PartialObjectMetadata" {
		object = partial
	}
	if object == nil { // as a patch is
		return string(body.Raw)
	}
	return describe(object)
}

// recordsOfATokensUser compares the user, whom only an apiserver can name, and the addresses that a caller claims.
func (d *directTest) recordsOfATokensUser(t *testing.T) {
	create := func(server string) (id string, err error) {
		client, err := rest.HTTPClientFor(&rest.Config{BearerToken: kubeletToken, UserAgent: strings.Repeat("k/", 600), TLSClientConfig: rest.TLSClientConfig{CAFile: d.admin.CAFile}})
		must(t, err)
		body := `{"apiVersion":"v1","kind":"Event","metadata":{"generateName":"e-"},"involvedObject":{"namespace":"shop","name":"web"}}`
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server+"/api/v1/namespaces/"+shop+"/events", strings.NewReader(body))
		must(t, err)
		request.Header.Set("Content-Type", runtime.ContentTypeJSON)
		request.Header.Set("X-Forwarded-For", "192.0.2.7, no address")
		request.Header.Set("X-Real-Ip", "192.0.2.8")
		response, err := client.Do(request)
		if err != nil {
			return "", err
		}
		return response.Header.Get("Audit-Id"), response.Body.Close()
	}
	var ours string
	eventually(t, patience, "a direct write with a node's token", func() bool {
		return d.way(t, "event", func() (err error) { ours, err = create(d.gateway.url); return err }) == "direct"
	})
	theirs, err := create(d.plane.apiservers[0])
	must(t, err)
	records := d.auditLogs.await(t, []string{ours, theirs}, "system:node:any")
	records[ours][1].ResponseObject, records[theirs][1].ResponseObject = nil, nil // whose names differ
	if got, want := describeRecords(t, records[ours]), describeRecords(t, records[theirs]); got != want {
		t.Errorf("the gateway has logged\n%sand an apiserver\n%s", got, want)
	}
}

// aWriteThatIsBegunAndDeclined has an apiserver change an Event behind the gateway's copy, into one that the gateway does not patch.
func (d *directTest) aWriteThatIsBegunAndDeclined(t *testing.T) {
	const user = "system:node:surprised"
	events := kubernetes.NewForConfigOrDie(&rest.Config{Host: d.gateway.url, TLSClientConfig: d.plane.issue(user, "system:nodes")}).CoreV1().Events(shop)
	event, err := events.Create(t.Context(), newEvent(shop), metav1.CreateOptions{})
	must(t, err)
	d.run(t, "-n "+shop+" label event "+event.Name+" seen=yes")
	patched, err := events.Patch(t.Context(), event.Name, "application/merge-patch+json", []byte(`{"count":7}`), metav1.PatchOptions{})
	if err != nil || patched.Count != 7 || patched.Labels["seen"] != "yes" {
		t.Fatalf("the patch gave %v, %v", patched, err)
	}
	want := []string{"0: patch 200", "1: create 201", "1: patch 429"}
	eventually(t, patience, fmt.Sprint("the records ", want), func() bool {
		var got []string
		for i := range d.auditLogs {
			for _, records := range d.auditLogs[i:i+1].read(t, user) {
				if len(records) == 2 && records[0].Stage == audit.StageRequestReceived {
					got = append(got, fmt.Sprint(i, ": ", records[1].Verb, " ", records[1].ResponseStatus.Code))
				}
			}
		}
		slices.Sort(got)
		return slices.Equal(got, want) && len(d.auditLogs.read(t, user)) == len(want)
	})
}

// aFullLog starts gateways whose logs take nothing.
func (d *directTest) aFullLog(t *testing.T) {
	d.useNewGateway(t, "--audit-log-path=/dev/full", "--audit-log-maxsize=0", "--audit-log-mode=blocking")
	d.awaitWays(t, "direct", "direct")
	if strings.Contains(page(d.gateway.metricsURL), "keyspace_gateway_audit_records_lost_total 0\n") {
		t.Error("no record is counted as lost")
	}

	d.useNewGateway(t, "--audit-log-mode=blocking-strict")
	d.awaitWays(t, ".*failed to store audit event", ".*failed to store audit event")
	name, admin := fmt.Sprint("event-", d.names.Load()), d.plane.client(0, adminToken)
	_, err := admin.CoreV1().Events(shop).Get(t.Context(), name, metav1.GetOptions{})
	if !apierrors.IsNotFound(err) {
		t.Errorf("the Event that was refused: %v", err)
	}
	stored, err := admin.CoordinationV1().Leases(d.lease.Namespace).Get(t.Context(), d.lease.Name, metav1.GetOptions{})
	if err != nil || stored.ResourceVersion != d.lease.ResourceVersion {
		t.Errorf("the Lease whose renewal was refused: %v, %v", stored, err)
	}
}
