package objects

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// mostManagers is well below the number at which the apiserver merges the oldest.
const mostManagers = 4

// GetLease takes a GET. Its Write is only for the reply.
func GetLease(r Request, stored []byte) (Write, bool) {
	var lease coordinationv1.Lease
	return Write{Name: r.Name, Value: stored, kind: &leaseKind}, decodeProtobuf(stored, leaseKind, &lease) && r.names(&lease.ObjectMeta) && lease.GetSelfLink() == ""
}

// UpdateLease takes a PUT that names the stored version of a Lease, and changes its renewTime alone.
// The stored Lease was valid, so the new one is.
func UpdateLease(r Request, stored []byte, storedRevision int64) (Write, bool) {
	var old coordinationv1.Lease
	lease := new(coordinationv1.Lease)
	if !r.decode(leaseKind, lease) || storedRevision <= 0 || lease.ResourceVersion != strconv.FormatInt(storedRevision, 10) ||
		!decodeProtobuf(stored, leaseKind, &old) || !r.names(&old.ObjectMeta) ||
		// The apiserver warns of some finalizers, merges repeated owners, and keeps the last two fields behind a feature gate.
		len(old.Finalizers) > 0 || len(old.OwnerReferences) > 1 || old.Spec.Strategy != nil || old.Spec.PreferredHolder != nil {
		return Write{}, false
	}
	renewed, entries := lease.Spec.RenewTime, r.renewedEntries(old.ManagedFields)
	if renewed == nil || old.Spec.RenewTime == nil || renewed.Equal(old.Spec.RenewTime) || !exact(*renewed) || entries == nil {
		return Write{}, false
	}
	if lease.ManagedFields == nil { // a client may leave them out, as it may the UID and the time of creation, but an empty list clears them
		lease.ManagedFields = old.ManagedFields
	}
	lease.UID, lease.CreationTimestamp = cmp.Or(lease.UID, old.UID), cmp.Or(lease.CreationTimestamp, old.CreationTimestamp)
	lease.ResourceVersion, lease.Spec.RenewTime = "", old.Spec.RenewTime
	if !bytes.Equal(appendProtobuf(nil, leaseKind, lease), stored) {
		return Write{}, false
	}
	lease.Spec.RenewTime, lease.ManagedFields = renewed, entries
	return newWrite(&leaseKind, lease)
}

// renewedEntries returns a Lease's managed fields after a renewal, or nil unless the caller alone manages its renewTime.
func (r Request) renewedEntries(old []metav1.ManagedFieldsEntry) (entries []metav1.ManagedFieldsEntry) {
	renewers := 0
	for i, e := range old {
		if e.Operation != metav1.ManagedFieldsOperationUpdate || e.APIVersion != old[0].APIVersion || e.Time == nil || e.FieldsV1 == nil || e.Subresource != "" {
			return nil
		}
		if fields := r.soleFields(leaseKind, old[i:i+1]); strings.HasSuffix(fields, `"f:renewTime":{}}}`) && json.Valid([]byte(fields)) { // it is the last field of the last part, spec
			e = r.entries(leaseKind, fields)[0]
			renewers++
		} else if strings.Contains(e.FieldsV1.GetRawString(), `"f:renewTime"`) {
			return nil
		}
		entries = append(entries, e)
	}
	if renewers != 1 || len(entries) > mostManagers {
		return nil
	}
	slices.SortFunc(entries, func(a, b metav1.ManagedFieldsEntry) int {
		return cmp.Or(a.Time.Compare(b.Time.Time), cmp.Compare(a.Manager, b.Manager))
	})
	return entries
}
