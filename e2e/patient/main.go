// Patient is a program whose requests take as long as they are asked to, and which
// tells when its background work began.
package main

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

var (
	note  = placewell.Method[string, bool]("diary.Note")
	notes = state.NewTable[bool]("notes")
)

type diary struct{}

func (*diary) Note(ctx context.Context, key string) (bool, error) {
	return true, notes.Put(ctx, key, true)
}

type front struct{ began atomic.Int64 }

func (f *front) work(context.Context) error {
	f.began.Store(time.Now().UnixNano())
	return nil
}

func (f *front) tellBeginning(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, f.began.Load()) }

// wait ends with a call to another process and a write, for which it needs peers and a lease.
func (*front) wait(w http.ResponseWriter, r *http.Request) {
	lasts, _ := time.ParseDuration(r.PathValue("lasts")) // the tests give a valid one
	placewell.Logger(r.Context()).Info("a long request has begun")
	select {
	case <-time.After(lasts):
	case <-r.Context().Done():
	}
	if _, err := note.Call(r.Context(), r.URL.Path); err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, "finished")
}

func main() {
	placewell.Main(
		placewell.Define("diary", placewell.New[diary], placewell.Isolated(), placewell.Bind(note, (*diary).Note)),
		placewell.Define("front", placewell.New[front], placewell.Background((*front).work),
			placewell.Route("GET /began", (*front).tellBeginning),
			placewell.Route("POST /wait/{lasts}", (*front).wait, placewell.Timeout(10*time.Minute))))
}
