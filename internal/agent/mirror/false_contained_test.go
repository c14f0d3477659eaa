package mirror_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// A module that only counts its calls for a metric does the same, and is rightly Contained.
func TestACopyRepeatsNoOutsideEffectOfAModuleThatIsFalselyContained(t *testing.T) {
	var mails atomic.Int64
	mailing := serving(func(*desk, context.Context) (any, error) {
		mails.Add(1)
		return nil, nil
	})
	s := openShop(t, layouts["together"], mailing, mailing)
	s.wantDiffering(s.request("/other", http.StatusOK))
	var wrong error
	if sent := mails.Load(); sent != 1 {
		wrong = fmt.Errorf("one request sent %d mails", sent)
	}
	knownbug.Expect(t, "false-contained-repeats-effects", wrong)
}
