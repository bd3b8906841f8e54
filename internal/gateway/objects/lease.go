package objects

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"

	coordinationv1 "k8s.io/api/coordination/v1"
)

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
	renewed, fields := lease.Spec.RenewTime, r.soleFields(leaseKind, old.ManagedFields)
	if renewed == nil || old.Spec.RenewTime == nil || renewed.Equal(old.Spec.RenewTime) || !exact(*renewed) ||
		!strings.HasSuffix(fields, `"f:renewTime":{}}}`) || !json.Valid([]byte(fields)) { // it is the last field of the last part, spec
		return Write{}, false
	}
	if len(lease.ManagedFields) == 0 { // a client may leave them out
		lease.ManagedFields = old.ManagedFields
	}
	lease.ResourceVersion, lease.Spec.RenewTime = "", old.Spec.RenewTime
	if !bytes.Equal(appendProtobuf(nil, leaseKind, lease), stored) {
		return Write{}, false
	}
	lease.Spec.RenewTime, lease.ManagedFields = renewed, r.entries(leaseKind, fields)
	return newWrite(&leaseKind, lease)
}
