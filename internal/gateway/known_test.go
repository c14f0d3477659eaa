package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAnUnlistedHeaderTellsCallersApartWhateverItsName(t *testing.T) {
	r := undeclaredRig(t, private)
	r.expect(r.post("/only", "order", keyHeader, "k", "X-Guest-Request-Id", "ann"), 200, "done")
	var wrong error
	if r.post("/only", "order", keyHeader, "k", "X-Guest-Request-Id", "bob").Body.String() == "secret" {
		wrong = errors.New("the second caller got the first one's answer")
	}
	knownbug.Expect(t, "header-name-hides-caller", wrong)
}

func TestAKeyedPutRunsOnceAcrossHosts(t *testing.T) {
	var runs atomic.Int32
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		runs.Add(1)
		http.Redirect(w, r, "http://b.example/app/a/", http.StatusTemporaryRedirect)
	})
	for _, host := range []string{"a.example", "b.example"} {
		request := httptest.NewRequest(http.MethodPut, "http://"+host+"/app/a/", strings.NewReader("order"))
		request.Header.Set(keyHeader, "k")
		r.ServeHTTP(httptest.NewRecorder(), request)
	}
	var wrong error
	if runs.Load() > 1 {
		wrong = fmt.Errorf("its handler ran %d times", runs.Load())
	}
	knownbug.Expect(t, "redirected-put-runs-again", wrong)
}
