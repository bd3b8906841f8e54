package kubernetes

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// An objectVersion is an object as far as the transcript tells it. Each write sets either id or mark to a new ID, and a deletion has neither.
type objectVersion struct {
	revision int64
	id, mark string
}

func versionOf(object runtime.Object) (v objectVersion) {
	switch o := object.(type) {
	case *core.Event:
		v.id, _, _ = strings.Cut(o.Message, " ")
	case *coordination.Lease:
		v.id = fmt.Sprint(o.Name, "@", o.Spec.RenewTime.UnixMicro())
	case *core.Node:
		v.id = o.Status.Conditions[0].Message
	}
	if o, ok := object.(metav1.Object); ok {
		v.revision, _ = strconv.ParseInt(o.GetResourceVersion(), 10, 64) // a stored object has none
		v.mark = o.GetLabels()["mark"]
	}
	return v
}

// A call is a request and its answer.
type call struct {
	kind, key, id  string
	expects        int64 // a renewal's resource version
	sent, returned time.Time
	status         int
	err            error
	answer         objectVersion
}

// refused reports whether the answer says that nothing was applied.
func (c call) refused() bool { return c.status/100 == 4 || c.status == http.StatusServiceUnavailable }

func (c call) String() string {
	return fmt.Sprintf("the %s %s of %s at %s, with status %d, answer %v and error %v", c.kind, c.id, c.key, c.sent.Format(time.StampMilli), c.status, c.answer, c.err)
}

// A transcript has the calls, and for each key the store's history and what a node's watch delivered.
type transcript struct {
	lock             sync.Mutex
	calls            []call
	history, watched map[string][]objectVersion
}

func (r *transcript) note(change func()) {
	r.lock.Lock()
	defer r.lock.Unlock()
	change()
}

func (r *transcript) check(t *testing.T) {
	byKey, tally, violations := map[string][]call{}, map[string]int{}, []string{}
	for _, c := range r.calls {
		byKey[c.key] = append(byKey[c.key], c)
		tally[fmt.Sprint(c.kind, " ", c.status)]++
	}
	for key, calls := range byKey {
		k := keyTranscript{calls: calls, history: r.history[key]}
		k.findWriters(!strings.HasPrefix(key, eventKeys))
		for _, c := range calls {
			k.checkAnswer(c)
		}
		if w := r.watched[key]; w != nil && !slices.Equal(w, k.history[1:min(len(w)+1, len(k.history))]) {
			k.broken("the watch of %s is not its history", key)
		}
		tally["watched"] += len(r.watched[key])
		violations = append(violations, k.violations...)
	}
	t.Log(len(r.calls), "calls were recorded:", tally)
	for _, v := range violations[:min(len(violations), 10)] {
		t.Error("BROKEN:", v)
	}
}

// A keyTranscript is one key's part of a transcript.
type keyTranscript struct {
	calls      []call
	history    []objectVersion
	writers    []call // of each version
	violations []string
}

func (k *keyTranscript) broken(format string, args ...any) {
	k.violations = append(k.violations, fmt.Sprintf(format, args...))
}

// findWriters requires each change to be the work of one call, which made no other.
func (k *keyTranscript) findWriters(registered bool) {
	var before objectVersion
	used := map[int]bool{}
	for i, v := range k.history {
		n := slices.IndexFunc(k.calls, func(c call) bool { return c.makes(before, v) })
		k.writers = append(k.writers, call{})
		switch {
		case i == 0 && registered:
		case n < 0:
			k.broken("no call changes %s from %v to %v", k.calls[0].key, before, v)
		case used[n]:
			k.broken("%v ran twice", k.calls[n])
		default:
			k.writers[i], used[n] = k.calls[n], true
		}
		before = v
	}
}

func (c call) makes(before, after objectVersion) bool {
	switch c.kind {
	case "create":
		return before.id == "" && after.id == c.id
	case "delete":
		return after.id == "" && !c.refused()
	case "mark":
		return after.mark == c.id && before.mark != c.id && after.id == before.id
	case "repeat":
		return after.id == c.id && after.mark == before.mark && before.id != ""
	case "renew":
		return after.id == c.id && after.mark == before.mark && before.revision == c.expects
	}
	return c.kind == "status" && after.id == c.id
}

func (k *keyTranscript) checkAnswer(c call) {
	made := slices.IndexFunc(k.writers, func(w call) bool { return w.id == c.id })
	// mayHaveSeen reports whether a version of some kind had been asked for when the call returned.
	mayHaveSeen := func(is func(objectVersion) bool) bool {
		i := slices.IndexFunc(k.history, is)
		return i >= 0 && k.writers[i].sent.Before(c.returned)
	}
	var known int64
	for _, earlier := range k.calls {
		if earlier.returned.Before(c.sent) {
			known = max(known, earlier.answer.revision)
		}
	}
	deleted := mayHaveSeen(func(v objectVersion) bool { return v.id == "" })
	switch {
	case c.status == http.StatusNotFound && known > 0 && !deleted:
		k.broken("%v found no object, though it was there", c)
	case c.status == http.StatusConflict && c.kind == "renew" && !mayHaveSeen(func(v objectVersion) bool { return v.revision > c.expects }):
		k.broken("%v had nothing to conflict with", c)
	case c.kind == "delete":
		if c.err == nil && !deleted {
			k.broken("%v is not stored", c)
		}
	case c.kind == "get":
		if c.err == nil && (c.answer.revision < known || !slices.Contains(k.history, c.answer)) {
			k.broken("%v is not the object at revision %d or later", c, known)
		}
	case c.err == nil && (made < 0 || k.history[made] != c.answer || c.answer.revision <= known):
		k.broken("%v is not stored so", c)
	case c.refused() && made >= 0:
		k.broken("%v was applied", c)
	}
}
