package processor

import (
	"errors"
	"io"
	"runtime"
	"testing"
)

func TestLoansOverlapAndAreReturned(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var both, one int
	err := Lend(func() error {
		defer func() { one = runtime.GOMAXPROCS(0) }()
		return Lend(func() error {
			both = runtime.GOMAXPROCS(0)
			return io.EOF
		})
	})
	if after := runtime.GOMAXPROCS(0); both != 3 || one != 2 || after != 1 || !errors.Is(err, io.EOF) {
		t.Errorf("the process had %d, %d and %d processors, and the work gave %v", both, one, after, err)
	}
}

func TestALoanLiftsAConfinement(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	expect := func(when string, confined, want bool, processors int) {
		t.Helper()
		if got := runtime.GOMAXPROCS(0); confined != want || got != processors || Allowed() != 4 {
			t.Errorf("%s: confined is %v, with %d processors of %d", when, confined, got, Allowed())
		}
	}
	expect("to one", Confine(1), true, 1)
	expect("to two", Confine(2), true, 2)
	_ = Lend(func() error {
		expect("in a loan", Confine(2), false, 5)
		return nil
	})
	expect("after it", Confine(3), true, 3)
	expect("to more than it has", Confine(5), false, 4)
	expect("to all that it has", Confine(4), true, 4)
	Confine(1)
	expect("freed", Confine(0), false, 4)
}
