package clerk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALateQuestionAboutTheLastHoldLeavesTheNextAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h holds
		h.note("next", 1)
		h.note("last", 0)
		h.note("next", 0)
		if time.Sleep(2 * firstAttach); h.note("next", 0) {
			t.Error("a Hold whose command is connected counts as abandoned")
		}
		h.note("next", -1)
		if time.Sleep(2 * nextAttach); !h.note("next", 0) {
			t.Error("a Hold outlasts its command")
		}
	})
}
