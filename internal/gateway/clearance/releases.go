package clearance

import (
	"context"
	"fmt"
	"strings"

	"k8s.io/apimachinery/pkg/util/version"
	apiversion "k8s.io/apimachinery/pkg/version"
)

// The gateway was compared with real apiservers of these releases, and of those between. A release is added once TestDirect,
// in conformance/kubernetes, has passed with it, and its admission plugins, authorizers and validation have been read.
// A test links a gateway with another newestCompared. See journal/upgrades-of-kubernetes.md.
var oldestCompared, newestCompared = "1.31", "1.37"

// NextRelease is the first release of Kubernetes that is newer than all the compared ones.
func NextRelease() string { return version.MustParseMajorMinor(newestCompared).AddMinor(1).String() }

func isCompared(release string) bool {
	v, err := version.ParseMajorMinor(release)
	return err == nil && v.String() == release && v.AtLeast(version.MustParseMajorMinor(oldestCompared)) && !v.GreaterThan(version.MustParseMajorMinor(newestCompared))
}

// CheckAcceptable takes a compared release too, so that the operator's flags outlast an upgrade of the gateway.
func CheckAcceptable(release string) error {
	if release != NextRelease() && !isCompared(release) {
		return fmt.Errorf("this gateway was compared with Kubernetes %s to %s, so it can accept %s, and not %q", oldestCompared, newestCompared, NextRelease(), release)
	}
	return nil
}

// checkRelease objects unless the apiserver's release, and any that it emulates, is compared or accepted.
func checkRelease(ctx context.Context, server APIServer, accepted string) (compared bool, _ error) {
	var v apiversion.Info
	err := get(ctx, server, "/version", &v)
	if err != nil {
		return false, err
	}
	return checkVersion(v, accepted)
}

func checkVersion(v apiversion.Info, accepted string) (compared bool, _ error) {
	releases := []string{v.Major + "." + strings.TrimSuffix(v.Minor, "+")}
	if v.EmulationMinor != "" {
		releases = append(releases, v.EmulationMajor+"."+v.EmulationMinor)
	}
	compared = true
	for _, release := range releases {
		switch {
		case isCompared(release):
		case release == accepted:
			compared = false
		default:
			objection := fmt.Sprintf("it runs or emulates Kubernetes %s, and this gateway was compared only with %s to %s", release, oldestCompared, newestCompared)
			if release == NextRelease() {
				objection += ": upgrade the gateway, or give it --direct-accept-release=" + release
			}
			return false, ObjectionError(objection)
		}
	}
	return compared, nil
}
