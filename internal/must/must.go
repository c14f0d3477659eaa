// Package must is for errors that only a mistake in this repository can cause: in
// a test, or from options that are constants. Nothing that has input may use it.
package must

// Get returns value, and panics if there is an error.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A Test is the part of testing.TB that Pass needs.
type Test interface {
	Helper()
	Fatal(args ...any)
}

// Pass ends the test if there is an error.
func Pass(t Test, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
