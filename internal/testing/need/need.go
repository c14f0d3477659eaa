// Package need ends the tests whose host lacks a program or a privilege.
package need

import (
	"os"
	"testing"
)

// Missing skips a test, except in CI, where a skip would pass unseen. There it fails the test.
func Missing(t testing.TB, what ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(what...)
	}
	t.Skip(what...)
}
