package travel

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"unsafe"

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

func TestAValueThatIsHalfWrittenUnderAnotherLockIsNotCopied(t *testing.T) {
	// A writer is replacing "old" with "longer", and has been paused after it stored the length.
	// With an interface in place of the string, following the torn value can end the process.
	memory := []byte("oldXYZ")
	state := map[string]string{"k": unsafe.String(&memory[0], len("longer"))}
	got, _ := errors.AsType[*sharingError](Copy(&sharingError{7, state}))
	var wrong error
	if copied, _ := got.Value.(map[string]string); copied != nil && copied["k"] != "old" && copied["k"] != "longer" {
		wrong = fmt.Errorf("it arrived as %q", copied["k"])
	}
	knownbug.Expect(t, "error-map-under-other-lock-still-crashes", wrong)
}
