package main

import (
	"testing"
	"time"
)

func TestAMomentReadsAsPeopleAndLogsWriteIt(t *testing.T) {
	now := time.Date(2027, 1, 8, 16, 40, 0, 0, time.FixedZone("", 2*3600))
	for _, text := range []string{
		"2027-01-08T14:30:00Z", "2027-01-08T14:30:00.000Z\r", "2027-01-08 16:30", " 2027-01-08 16:30:00", "2027-01-08T09:30:00-05:00",
		"2027-01-08 14:30:00 +0000 UTC", "2027-01-08 14:30 UTC", "10m ago", "-10m", "600s",
	} {
		if got, err := parseTime(text, now); err != nil || now.Sub(got) != 10*time.Minute {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "2027-01-08", "16:30", "01/08/2027 16:30", "2027-01-08 16:30 EST"} {
		if got, err := parseTime(text, now); err == nil {
			t.Errorf("%q was taken for %v", text, got)
		}
	}
}
