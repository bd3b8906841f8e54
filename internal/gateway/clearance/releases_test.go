package clearance

import (
	"testing"

	"k8s.io/apimachinery/pkg/version"
)

func TestOnlyComparedAndAcceptedReleasesPass(t *testing.T) {
	const compared, accepted, refused = "compared", "accepted", "refused"
	for _, c := range []struct{ minor, emulates, flag, want string }{
		{"31+", "", "", compared},
		{"34", "34", "", compared},
		{"34", "33", "", compared},
		{"37", "34", "1.38", compared},
		{"30", "", "", refused},
		{"33", "30", "", refused},
		{"4", "", "", refused},
		{"34.1", "", "", refused},
		{"38", "38", "", refused},
		{"38", "37", "", refused},
		{"38", "38", "1.37", refused},
		{"38", "38", "1.38", accepted},
		{"38+", "37", "1.38", accepted},
		{"39", "38", "1.38", refused},
		{"99", "", "", refused},
		{"", "", "", refused},
	} {
		isCompared, err := checkVersion(version.Info{Major: "1", Minor: c.minor, EmulationMajor: "1", EmulationMinor: c.emulates}, c.flag)
		got := accepted
		if objects(err) {
			got = refused
		} else if isCompared {
			got = compared
		}
		if got != c.want || err != nil && got != refused {
			t.Errorf("%+v: %s, %v", c, got, err)
		}
	}
}

func TestOnlyTheNextReleaseCanBeAccepted(t *testing.T) {
	for release, want := range map[string]bool{"1.38": true, "1.37": true, "1.39": false, "1.30": false, "2.0": false, "v1.38": false, "1.38.0": false, "all": false, ".": false} {
		err := CheckAcceptable(release)
		if (err == nil) != want {
			t.Errorf("%q: %v", release, err)
		}
	}
}
