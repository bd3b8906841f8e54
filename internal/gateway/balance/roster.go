package balance

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// RoundTime is how often a gateway tells its Load, and sends callers away.
const RoundTime = 2 * time.Second

// LeasePrefix begins the name of each gateway's Lease.
const LeasePrefix = "keyspace-gateway-load-"

const (
	// leasesPath is in the namespace in which the gateway's role lets it write.
	leasesPath = "/apis/coordination.k8s.io/v1/namespaces/kube-public/leases"
	// loadKey names the label by which the gateways' Leases are found, and the annotation with the Load.
	loadKey = "keyspace-gateway-load"

	staleAfter  = 3 * RoundTime
	deleteAfter = 10 * time.Minute
)

// An Asker sends one request to an apiserver as the gateway's user, and decodes a success unless answer is nil.
type Asker func(ctx context.Context, method, path string, body []byte, answer any) error

// A Roster is one gateway's view of the Kubernetes Leases by which all gateways tell their Loads. It is not safe for concurrent use.
type Roster struct {
	ask   Asker
	name  string
	known map[string]bool // the gateways of the last exchange
}

// NewRoster returns the roster of a gateway that has just started.
func NewRoster(ask Asker) *Roster {
	return &Roster{ask: ask, name: LeasePrefix + strings.ToLower(rand.Text()[:10])}
}

// LeaseName is that of the gateway's own Lease.
func (r *Roster) LeaseName() string { return r.name }

// Rank returns the gateway's place among those of the last exchange, from 0. Each has another.
// Before any exchange it is random, so that gateways which cannot hear each other do not all take the same.
func (r *Roster) Rank() (rank int) {
	if r.known == nil {
		return int(r.name[len(r.name)-1])
	}
	for name := range r.known {
		if name < r.name {
			rank++
		}
	}
	return rank
}

// Exchange tells the gateway's load, and returns those of the others that run. joined says that one of them is new.
func (r *Roster) Exchange(ctx context.Context, own Load) (others []Load, joined bool, err error) {
	var list coordinationv1.LeaseList
	if err := r.ask(ctx, http.MethodGet, leasesPath+"?labelSelector="+loadKey, nil, &list); err != nil {
		return nil, false, err
	}
	known, version := map[string]bool{}, ""
	for _, lease := range list.Items {
		var load Load
		switch {
		case lease.Name == r.name:
			version = lease.ResourceVersion
		case lease.Spec.RenewTime == nil || json.Unmarshal([]byte(lease.Annotations[loadKey]), &load) != nil: // it is no gateway's
		case time.Since(lease.Spec.RenewTime.Time) < staleAfter:
			others, known[lease.Name], joined = append(others, load), true, joined || !r.known[lease.Name]
		case time.Since(lease.Spec.RenewTime.Time) > deleteAfter:
			_ = r.ask(ctx, http.MethodDelete, leasesPath+"/"+lease.Name, nil, nil) // another gateway may have been first
		}
	}
	r.known = known
	return others, joined, r.tell(ctx, own, version)
}

// tell makes the gateway's Lease if it has no version.
func (r *Roster) tell(ctx context.Context, own Load, version string) error {
	load, loadErr := json.Marshal(own)
	body, err := json.Marshal(coordinationv1.Lease{
		ObjectMeta: metav1.ObjectMeta{Name: r.name, ResourceVersion: version, Labels: map[string]string{loadKey: ""}, Annotations: map[string]string{loadKey: string(load)}},
		Spec:       coordinationv1.LeaseSpec{RenewTime: new(metav1.NowMicro())},
	})
	if err := errors.Join(loadErr, err); err != nil {
		return err
	}
	return r.ask(ctx, http.MethodPut, leasesPath+"/"+r.name, body, nil)
}

// Leave tells the others that the gateway takes no more callers.
func (r *Roster) Leave(ctx context.Context) {
	_ = r.ask(ctx, http.MethodDelete, leasesPath+"/"+r.name, nil, nil) // otherwise it goes stale
}
