package travel

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAFreshErrorDoesNotMatchASentinelThatNoVariableHolds(t *testing.T) {
	sentinels := map[int]error{404: fmt.Errorf("lookup: %w", io.EOF)}
	var wrong error
	if errors.Is(Copy(fmt.Errorf("lookup: %w", io.EOF)), sentinels[404]) {
		wrong = errors.New("the copy matches a sentinel that the original did not")
	}
	knownbug.Expect(t, "fresh-error-matches-sentinel", wrong)
}
