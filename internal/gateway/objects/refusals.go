package objects

import (
	"encoding/json"
	"errors"
	"strconv"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/validate/content"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// A kubelet meets these refusals in ordinary use, and needs them to go on. Each must be given the store's present state.

var errModified = errors.New("the object has been modified; please apply your changes to the latest version and try again")

// StaleLease returns the conflict for a PUT that names another version of the stored Lease, or nil.
// A kubelet sends that after it has lost an answer, and then reads its Lease again.
func StaleLease(r Request, stored []byte, storedRevision int64) *apierrors.StatusError {
	var old, lease coordinationv1.Lease
	if !r.decode(leaseKind, &lease) || !decodeProtobuf(stored, leaseKind, &old) || !r.names(&old.ObjectMeta) {
		return nil
	}
	named, err := strconv.ParseInt(lease.ResourceVersion, 10, 64)
	stale := err == nil && named > 0 && named != storedRevision && lease.ResourceVersion == strconv.FormatInt(named, 10)
	same := lease.Name == r.Name && lease.Namespace == r.Namespace && lease.UID == old.UID
	// The apiserver would first warn of repeated owners, or of managed fields that it cannot read.
	quiet := len(lease.OwnerReferences) <= 1 && r.manager() != "" && (len(lease.ManagedFields) == 0 || r.renewedEntries(lease.ManagedFields) != nil)
	if !stale || !same || !quiet {
		return nil
	}
	return apierrors.NewConflict(coordinationv1.Resource("leases"), r.Name, errModified)
}

// MissingEvent returns the refusal of a patch of an Event that is not stored, or nil.
// A kubelet sends that if the Event has expired or its creation was refused, and then creates it.
func MissingEvent(r Request, api schema.GroupResource) *apierrors.StatusError {
	if !r.merges() || len(r.Body) > MaxBytes || !json.Valid(r.Body) || r.manager() == "" || len(content.IsDNS1123Subdomain(r.Name)) > 0 {
		return nil
	}
	return apierrors.NewNotFound(api, r.Name)
}

// ExistingEvent returns the refusal of a create that was taken, and whose name a stored Event has, or nil.
// A kubelet sends that after it has lost an answer. With a generated name, an apiserver would try another.
func ExistingEvent(r Request, api schema.GroupResource, stored []byte) *apierrors.StatusError {
	var old corev1.Event
	sent, ok := Sent(r, api)
	if !ok || sent.Meta().GetName() == "" || !decodeProtobuf(stored, eventKind, &old) || old.DeletionTimestamp != nil {
		return nil
	}
	return apierrors.NewAlreadyExists(api, sent.Meta().GetName())
}

// AppendRefusal appends the body of the answer to a request that was refused.
func AppendRefusal(b []byte, refusal *apierrors.StatusError, json bool) []byte {
	kind := metav1.Unversioned.WithKind("Status")
	if json {
		return appendJSON(b, kind, &refusal.ErrStatus)
	}
	return appendProtobuf(b, kind, &refusal.ErrStatus)
}
