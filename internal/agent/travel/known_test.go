package travel

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAFreshErrorDoesNotMatchASentinelWithItsText(t *testing.T) {
	var wrong error
	if errors.Is(Copy(fmt.Errorf("lookup: %w", io.EOF)), errNoCustomer) {
		wrong = errors.New("the copy matches a sentinel that the original did not")
	}
	knownbug.Expect(t, "fresh-error-matches-sentinel", wrong)
}
