// Features is the program that this directory's benchmarks deploy, to time each
// feature as a user meets it, small and large, beside a yardstick.
//
//	go test ./features -run '^$' -bench . -benchtime 500ms -timeout 1h
package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/placewell/placewell"
)

// warmUps is how many runs of a step are not timed.
const warmUps = 3

// extraModules is set by the linker.
var extraModules = "0"

type module struct{}

func main() {
	if address := os.Getenv("PLAIN_HTTP"); address != "" {
		fmt.Println(http.ListenAndServe(address, plain()))
		return
	}
	long := placewell.Timeout(10 * time.Minute)
	modules := []placewell.Module{
		define(local, placewell.RequireLabel(local),
			placewell.Route("GET /time/{name...}", (*module).time, long),
			placewell.Mount("/", func(*module) http.Handler { return plain() }, long)),
		define(remote, placewell.RequireLabel(remote)),
		define(keyed+local, placewell.RequireLabel(local)),
		define(keyed+remote, placewell.RequireLabel(remote)),
	}
	for i := range number(extraModules) {
		name := fmt.Sprint("extra", i)
		modules = append(modules, placewell.Define(name, placewell.New[module],
			placewell.Bind(placewell.Method[[]order, []order](name+".Echo"), echo),
			placewell.Mount("GET /"+name+"/", func(*module) http.Handler { return plain() })))
	}
	placewell.Main(modules...)
}

func define(name string, options ...placewell.Option) placewell.Module {
	return placewell.Define(name, placewell.New[module], append(options, bindings[name]...)...)
}

func number(text string) int {
	n, _ := strconv.Atoi(text) // 0 makes the answer wrong, which is noticed
	return n
}

// time runs a step n times, and answers with the nanoseconds that it took.
func (*module) time(w http.ResponseWriter, r *http.Request) {
	s, err := steps[r.PathValue("name")](r.Context())
	var total time.Duration
	for i, n := -warmUps, number(r.FormValue("n")); i < n && err == nil; i++ {
		if i == 0 {
			total = 0
		}
		began := time.Now()
		err = s.run()
		if total += time.Since(began); err == nil && s.right != nil && !s.right() {
			err = errWrong
		}
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	fmt.Fprint(w, total.Nanoseconds())
}

// plain is served both through a gateway and by net/http alone.
func plain() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /echo", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the client checks what comes back
		_, _ = w.Write(body)
	})
	mux.HandleFunc("POST /up", func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write(digest(r.Body, 32<<10)) })
	mux.HandleFunc("POST /sips", func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write(digest(r.Body, 4<<10)) })
	mux.HandleFunc("POST /down/{parts}/{size}", func(w http.ResponseWriter, r *http.Request) {
		for range number(r.PathValue("parts")) {
			_, _ = w.Write(noise[:number(r.PathValue("size"))])
			if r.URL.RawQuery == "flush" {
				w.(http.Flusher).Flush()
			}
		}
	})
	mux.HandleFunc("POST /pipeline", func(w http.ResponseWriter, _ *http.Request) {
		stage := make(chan byte)
		go func() {
			defer close(stage)
			for _, b := range noise {
				stage <- b
			}
		}()
		var all []byte
		for b := range stage {
			all = append(all, b)
		}
		_, _ = w.Write(all)
	})
	return mux
}
