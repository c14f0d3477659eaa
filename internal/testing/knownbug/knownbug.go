// Package knownbug marks a test as an expected failure. The test runs and shows
// a bug that the README describes, and the suite still passes.
//
// A test's set-up fails it in the usual way. Only the check of the right
// behaviour is handed to this package, as an error that is nil if it held.
package knownbug

import "testing"

// Expect passes if wrong is not nil. Once the bug is fixed it fails the test,
// so that the mark and the known issue are removed along with the bug.
func Expect(t testing.TB, name string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Errorf("the known bug %s did not show: assert the right behaviour, and remove it from the README's known issues", name)
		return
	}
	t.Logf("expected failure, %s: %v", name, wrong)
}
