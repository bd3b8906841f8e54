package usage

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var agents = Key{"agent", "pods", "list"}

func sum(rows []Row) (all Row) {
	for _, row := range rows {
		all = all.plus(row)
	}
	return all
}

func TestRatesAreThoseOfTheLastSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := NewLedger()
		for range 350 {
			ledger.Tally(agents).Passed(300 * time.Millisecond)
			time.Sleep(100 * time.Millisecond)
		}
		got := sum(ledger.Rows())
		if math.Abs(got.Passed-10) > 0.1 || math.Abs(got.Busy-3) > 0.1 {
			t.Errorf("ten a second, of 0.3 s each, gave %+v", got)
		}
		time.Sleep(2 * period)
		if len(ledger.Rows()) > 0 {
			t.Errorf("%+v are left", ledger.Rows())
		}
	})
}

func TestMadeUpResourcesNeitherFillMemoryNorHideTheirUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := NewLedger()
		for i := range 3 * mostKeys {
			ledger.Tally(Key{"agent", fmt.Sprint(i), "get"}).Refused()
		}
		var page strings.Builder
		_ = Report{Rows: ledger.Rows()}.Print(&page, 1) // which cannot fail
		if len(ledger.Rows()) != mostKeys+1 || !strings.Contains(strings.Join(strings.Fields(page.String()), " "), "agent * * 0.00 0.0 8192.0") {
			t.Errorf("there are %d rows:\n%s", len(ledger.Rows()), &page)
		}
	})
}

func TestACapHoldsItsRateUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var caps Caps
		err := caps.Set(Cap{Key{User: "agent", Verb: "list"}, 5, time.Minute})
		passed := 0
		for range 1000 {
			if caps.Allow(agents) {
				passed++
			}
			if !caps.Allow(Key{"agent", "pods", "get"}) || !caps.Allow(Key{"other", "pods", "list"}) {
				t.Fatal("the cap covers too much")
			}
			time.Sleep(10 * time.Millisecond)
		}
		if err != nil || passed < 50 || passed > 55 {
			t.Errorf("%d passed in 10 s, and the error is %v", passed, err)
		}
		time.Sleep(50 * time.Second)
		for range 100 {
			if !caps.Allow(agents) || len(caps.List()) > 0 {
				t.Fatal("the cap has not ended")
			}
		}
	})
}

func TestUsersTextStaysText(t *testing.T) {
	var page strings.Builder
	hostile := Key{"a\x1b[2J\n", "b\tc", "get"}
	_ = Report{[]Row{{Key: hostile, Busy: 1}}, []Cap{{Key: hostile}}}.Print(&page, 1) // which cannot fail
	if strings.Count(page.String(), `"a\x1b[2J\n"  "b\tc"`) != 2 {
		t.Error(page.String())
	}
}
