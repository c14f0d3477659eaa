package agent_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/placewelltest"
)

func TestAPriorityFollowsItsWorkToAnotherProcess(t *testing.T) {
	t.Parallel()
	seen, fromJob := make(chan kv.Priority, 1), make(chan int, 1)
	ask := placewell.Method[struct{}, int]("far.Ask")
	serve := func(_ *empty, _ http.ResponseWriter, r *http.Request) {
		seen <- kv.Priority(must.Get(ask.Call(r.Context(), struct{}{})))
	}
	p := placewelltest.Start(t, placewelltest.Apart, placewelltest.Config{Modules: []placewell.Module{
		placewell.Define("far", placewell.New[empty],
			placewell.Bind(ask, func(_ *empty, ctx context.Context, _ struct{}) (int, error) { return int(kv.PriorityOf(ctx)), nil })),
		placewell.Define("front", placewell.New[empty],
			placewell.Route("GET /search", serve, placewell.Sheddable()), placewell.Route("GET /quote", serve), placewell.Route("GET /book", serve, placewell.Critical()),
			placewell.Job("report", func(_ *empty, ctx context.Context) error {
				priority, err := ask.Call(ctx, struct{}{})
				if err == nil {
					fromJob <- priority
					<-ctx.Done()
				}
				return err
			})),
	}})
	for path, want := range map[string]kv.Priority{"/search": kv.Sheddable, "/quote": kv.Normal, "/book": kv.Critical} {
		request := must.Have(http.NewRequestWithContext(t.Context(), http.MethodGet, p.URL+path, nil))(t)
		response, err := http.DefaultClient.Do(request)
		must.Pass(t, err)
		response.Body.Close()
		if got := <-seen; got != want {
			t.Errorf("the work of %s has the priority %d, and not %d", path, got, want)
		}
	}
	if got := kv.Priority(<-fromJob); got != kv.Background {
		t.Errorf("the work of a job has the priority %d", got)
	}
}
