package placewellotel_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewellotel"
	"github.com/placewell/placewell/placewelltest"
)

func TestATraceHidesASettingThatTheCallerStillSees(t *testing.T) {
	type account struct{ Password string }
	open := func(_ context.Context, a account) (*account, error) { return &a, nil }
	back := placewell.DefineWith("rates", open, placewell.Bind(rate, func(a *account, _ context.Context, _ string) (string, error) {
		return "", fmt.Errorf("cannot use %s", a.Password)
	}))
	serve := func(_ *struct{}, _ http.ResponseWriter, r *http.Request) {
		if _, err := rate.Call(r.Context(), ""); err == nil || err.Error() != "cannot use hunter22" {
			t.Errorf("the caller got %v", err)
		}
	}
	for layout, want := range map[placewelltest.Layout]int{placewelltest.Together: 1, placewelltest.Apart: 2} {
		recorder := tracetest.NewSpanRecorder()
		provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
		front := placewell.Define("front", placewell.New[struct{}], placewell.Route("GET /", serve))
		p := placewelltest.Start(t, layout, placewelltest.Config{Modules: placewellotel.Trace(provider, front, back), Settings: "[rates]\nPassword = 'hunter22'"})
		response, err := http.Get(p.URL)
		must.Pass(t, err)
		response.Body.Close()
		hidden := 0
		for _, span := range recorder.Ended() {
			if span.Status().Description == "cannot use [value of rates.Password]" {
				hidden++
			}
		}
		if hidden != want {
			t.Errorf("%s, %d of its spans hide the setting, want %d", layout, hidden, want)
		}
	}
}
