package apicall

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// MostRefusalBytes is more than a body has for which StoreRefused holds.
const MostRefusalBytes = 1 << 10

// StoreRefused reports whether the body of an apiserver's 500 says that the store is busy or has no leader, and so has not applied the write.
func StoreRefused(body []byte) bool {
	var status metav1.Status
	if !decode(body, &status) {
		return false
	}
	return status.Message == rpctypes.ErrNoLeader.Error() || status.Message == rpctypes.ErrTooManyRequests.Error()
}
