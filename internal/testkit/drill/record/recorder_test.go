package record

import (
	"context"
	"testing"
)

func TestAFailedFinalReadIsCountedAndNamedOnce(t *testing.T) {
	var r Recorder
	r.Unchecked(Quiet, context.DeadlineExceeded)
	s := r.Take()
	if s.Counts[Unchecked] != 1 || s.Errors["the final read of quiet tenant: context deadline exceeded"] != 1 {
		t.Errorf("counts %v, errors %v", s.Counts, s.Errors)
	}
	if s = r.Take(); len(s.Counts)+len(s.Errors) != 0 {
		t.Errorf("taken again: counts %v, errors %v", s.Counts, s.Errors)
	}
}
