package placewell_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
)

func TestRequireKeyHoldsBehindAnyGateway(t *testing.T) {
	for gateway, outcome := range map[string]string{"current": "refused", "older": "done"} {
		var runs atomic.Int32
		count := func(*empty, http.ResponseWriter, *http.Request) { runs.Add(1) }
		front := placewell.Define("front", placewell.New[empty], placewell.Route("/", count, placewell.RequireKey(), placewell.Atomic()))
		program := must.Have(decl.Compile([]placewell.Module{front}))(t)
		if gateway == "older" {
			program.Description.Routes[0].RequiresKey = false
		}
		values := must.Have(settings.Parse(nil, program.Modules))(t)
		box := must.Have(onebox.Start(t.Context(), onebox.Config{Program: program, Settings: values}, onebox.Together(1)))(t)
		defer box.Close()
		for method, needsKey := range map[string]bool{"POST": true, "PATCH": true, "PUT": true, "DELETE": true, "GET": false, "OPTIONS": false} {
			for _, keyed := range []bool{false, true} {
				w, r := httptest.NewRecorder(), httptest.NewRequest(method, "/", nil)
				if keyed {
					r.Header.Set("Idempotency-Key", method)
				}
				box.Gateway.ServeHTTP(w, r)
				ran := runs.Swap(0) == 1
				rejected := w.Code == http.StatusBadRequest && w.Header().Get("Placewell-Outcome") == outcome && strings.Contains(w.Body.String(), "Idempotency-Key")
				if want := keyed || !needsKey; ran != want || rejected == want {
					t.Errorf("behind the %s gateway, a %s (keyed: %v) ran: %v, and got %d %v %q", gateway, method, keyed, ran, w.Code, w.Header(), w.Body)
				}
			}
		}
	}
}

func TestRequireKeyIsRejectedWhereItWouldDoNothing(t *testing.T) {
	serve := func(*empty, http.ResponseWriter, *http.Request) {}
	front := placewell.Define("front", placewell.New[empty], placewell.Route("GET /", serve, placewell.RequireKey()))
	if _, err := decl.Compile([]placewell.Module{front}); err == nil || !strings.Contains(err.Error(), "RequireKey") {
		t.Errorf("it gave %v", err)
	}
}
