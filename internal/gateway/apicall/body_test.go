package apicall

import (
	"encoding/json"
	"testing"

	coordination "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

func TestOnlyAUIDWithAVersionReplacesOneVersion(t *testing.T) {
	for i, meta := range []metav1.ObjectMeta{{UID: "a", ResourceVersion: "7"}, {UID: "a"}, {ResourceVersion: "7"}, {}} {
		lease := coordination.Lease{ObjectMeta: meta, Spec: coordination.LeaseSpec{HolderIdentity: new(string)}}
		inJSON, _ := json.Marshal(lease)
		raw, _ := lease.Marshal()
		envelope, _ := (&runtime.Unknown{Raw: raw}).Marshal()
		for _, body := range [][]byte{inJSON, append([]byte("k8s\x00"), envelope...)} {
			if got := ReplacesOneVersion(body); got != (i == 0) {
				t.Errorf("got %v for %q", got, body)
			}
		}
	}
}
