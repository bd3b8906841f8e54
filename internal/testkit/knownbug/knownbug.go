// Package knownbug marks a test's assertion as expected to fail, for a bug in the README's known issues.
//
// A marker excuses only the error that it is given, so a set-up that fails still fails the test.
// With the fix, the marker becomes an ordinary check of that error.
package knownbug

import "testing"

// Shows takes the outcome of an assertion that a bug breaks every time. It fails the test if the assertion held.
func Shows(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known bug %q did not show: if it is fixed, remove this marker and its known issue", bug)
		return
	}
	t.Logf("expected failure, of the known bug %q: %v", bug, broken)
}
