// Package must is for errors that only a mistake in this repository can cause: in
// a test, or from options that are constants. Nothing that has input may use it.
package must

import "time"

// Get returns value, and panics if there is an error.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A Test is the part of testing.TB that the functions below need.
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

// Have is Get for an error that should end only its test: must.Have(f())(t).
func Have[T any](value T, err error) func(Test) T {
	return func(t Test) T {
		t.Helper()
		Pass(t, err)
		return value
	}
}

// Eventually ends the test unless holds is true within a minute, which allows for a busy
// machine. It asks less and less often, since asking may be costly.
func Eventually(t Test, what string, holds func() bool) {
	t.Helper()
	const patience, longestPause = time.Minute, 100 * time.Millisecond
	for began := time.Now(); !holds(); time.Sleep(min(time.Millisecond+time.Since(began)/10, longestPause)) {
		if time.Since(began) > patience {
			t.Fatal("still waiting until " + what)
		}
	}
}
