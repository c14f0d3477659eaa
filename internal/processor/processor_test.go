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
