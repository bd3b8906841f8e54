package clearance

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"example.com/keyspace.git/internal/gateway/upstream"
)

// An apiserver that has just started refuses much, so a refusal must last this long to count.
const refusalPatience = 5 * time.Second

// errNoEvidence marks an answer that lacks what the gateway looked for. What is missing is never taken to be in order.
var errNoEvidence = errors.New("the gateway cannot tell what it would do")

// withheld reports whether an apiserver has answered, and given no evidence. Any other failure is silence:
// the apiserver is gone, frozen or overloaded.
func withheld(err error) bool {
	status, ok := errors.AsType[*upstream.StatusError](err)
	return ok && status.Code <= http.StatusInternalServerError && status.Code != http.StatusTooManyRequests || errors.Is(err, errNoEvidence)
}

// concluded reports whether a check has passed or found an objection.
func concluded(err error) bool { return err == nil || objects(err) }

// A finding is what checks have shown of one of an apiserver's settings. Silence does not change it, and the clock says when a pass ends.
type finding struct {
	passed        bool
	err           error     // the objection, or else why no check has passed yet
	withheldSince time.Time // or zero
	// inherited is when the apiserver was last seen with the settings under which it passed, if it has loaded others since.
	inherited *moment
}

// learn takes the result of a check. An apiserver that is ready, and withholds the evidence in check after check, is objected to.
func (f *finding) learn(err error, ready bool) {
	if ready && withheld(err) {
		f.withheldSince = cmp.Or(f.withheldSince, time.Now())
		if time.Since(f.withheldSince) >= refusalPatience {
			err = ObjectionError(err.Error())
		}
	} else {
		f.withheldSince = time.Time{}
	}
	switch {
	case concluded(err):
		*f = finding{passed: err == nil, err: err}
	case !objects(f.err):
		f.err = err
	}
}

// inherit is for an apiserver that has loaded its settings anew, and was last seen with the old ones at some moment.
func (f *finding) inherit(last moment) { f.inherited = cmp.Or(f.inherited, &last) }

func (f finding) fault() error {
	if f.passed {
		return nil
	}
	return cmp.Or(f.err, errUnasked)
}

// worst returns the first objection, or else the first error.
func worst(all ...error) error {
	for _, err := range all {
		if objects(err) {
			return err
		}
	}
	return cmp.Or(all...)
}
