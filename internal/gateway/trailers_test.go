package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestNoResponseEndsCleanlyWithoutItsTrailers(t *testing.T) {
	address, client := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Trailer", "Failure")
		_, _ = io.WriteString(w, "a row")
		if strings.Contains(r.URL.Path, "stream") {
			w.(http.Flusher).Flush()
		}
		if strings.Contains(r.URL.Path, "fails") {
			w.Header().Set("Failure", "the other rows are missing")
		}
	}).listen(1)
	for _, name := range []string{"whole", "whole-fails", "stream", "stream-fails"} {
		for _, key := range [][]string{nil, {name}, {name}} {
			request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/app/"+name+"/", nil))
			request.Header = http.Header{dropsTrailersHeader: {"true"}, "Idempotency-Key": key}
			response, err := client.Do(request)
			must.Pass(t, err)
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
			if clean := err == nil && response.StatusCode == http.StatusOK; clean == strings.Contains(name, "fails") {
				t.Errorf("%s with the key %q gave %s and %v", name, key, response.Status, err)
			}
		}
	}
}

func TestAKeyThatWasDoneIsNotUnknownBehindAProxyThatDropsTrailers(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(http.TrailerPrefix+"Sum", "1") })
	r.expect(r.post("/only", "", keyHeader, "k"), http.StatusOK, "done")
	r.expect(r.post("/only", "", keyHeader, "k", dropsTrailersHeader, "true"), http.StatusNotAcceptable, "refused")
	r.expect(r.post("/only", "", keyHeader, "k"), http.StatusOK, "done")
	r.expectRuns(1)
}
