package placewelltest_test

import (
	"net/http"
	"net/http/httptrace"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
)

// A client calls its connection idle just before it hands over a response that has no body.
func TestTheEndOfOneProgramFailsNoRequestToAnother(t *testing.T) {
	config := placewelltest.Config{Modules: []placewell.Module{placewell.Define("empty", placewell.New[struct{}])}}
	p := placewelltest.Start(t, placewelltest.Together, config)
	ended := make(chan struct{})
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{PutIdleConn: func(error) {
		defer close(ended)
		t.Run("another", func(t *testing.T) { placewelltest.Start(t, placewelltest.Together, config) })
	}})
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodHead, p.URL, nil)))
	<-ended
	must.Pass(t, err)
	response.Body.Close()
}
