package placewell_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/placewelltest"
)

func TestWorkOutsideTheStoreIsNotRepeatedAfterAPermanentRedirect(t *testing.T) {
	var charges atomic.Int32 // stands for a database of the program's own
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/fee", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		charges.Add(1)
		if r.Host != "b.example" {
			http.Redirect(w, r, "http://b.example/fee", http.StatusPermanentRedirect)
		}
	}))
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front}})
	put := func(host string) (wrong error) {
		request := must.Get(http.NewRequest(http.MethodPut, p.URL+"/fee", nil))
		request.Host, request.Header["Idempotency-Key"] = host, []string{"one"}
		response, err := http.DefaultTransport.RoundTrip(request)
		must.Pass(t, err)
		response.Body.Close()
		if n := charges.Load(); n != 1 {
			wrong = fmt.Errorf("one key has charged %d fees, and %s answers %s", n, host, response.Status)
		}
		return wrong
	}
	must.Pass(t, put("a.example"))
	must.Pass(t, put("a.example"))
	knownbug.Expect(t, "redirected-put-runs-again", put("b.example"))
}
