package fleet

import (
	"errors"
	"fmt"
	"strings"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
)

// A notFound is a 404 to a node's call for one of its pods. It acknowledges nothing, and is judged if the pod turns up later.
type notFound struct {
	at      time.Time
	verb    string
	message string
	// byInformer says that NodeRestriction refused a DELETE before it reached the store, since that apiserver's informer lacked the pod.
	// Such an answer names the kind "pod", where the store's names "pods". See journal/bugs/a-404-that-deleted-nothing.md.
	byInformer bool
	judged     bool
}

// notFoundIn returns nil unless err is a 404.
func notFoundIn(err error, verb string) *notFound {
	status, answered := errors.AsType[*apierrors.StatusError](err)
	if !answered || !apierrors.IsNotFound(err) {
		return nil
	}
	details := status.ErrStatus.Details
	return &notFound{at: time.Now(), verb: verb, message: status.ErrStatus.Message, byInformer: verb == "delete" && details != nil && details.Kind == "pod"}
}

// refute notes, once, that a read which began after the 404 has found the pod. Only an informer may be that late.
func (n *notFound) refute(notes *notebook, pod ObjectName, read string) {
	switch {
	case n.judged:
	case n.byInformer:
		notes.count(fmt.Sprintf("deletes of pods that exist which a late informer refused with 404 (%s)", strings.ReplaceAll(n.message, `"`+pod.Name+`"`, "NAME")))
	default:
		notes.wrong("a %s of the pod %v was answered with 404 (%s), and a later %s has the pod", n.verb, pod, n.message, read)
	}
	n.judged = true
}
