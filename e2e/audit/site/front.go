package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"os"
	"os/exec"
	"path"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/audit/wire"
)

type front struct {
	settings
	warm     sync.Map
	payments atomic.Int64
	// helper is a subprocess, which ends when its input does.
	helper *exec.Cmd
	input  io.Closer
}

func openFront(_ context.Context, s settings) (f *front, err error) {
	switch s.Flaw {
	case wire.OpensSlowly:
		time.Sleep(8 * time.Second)
	case wire.OpenPanics:
		panic(s.tell(s.Flaw))
	case wire.OpenTells:
		return nil, s.tell(s.Flaw)
	}
	f = &front{settings: s, helper: exec.Command("cat")}
	if f.input, err = f.helper.StdinPipe(); err != nil {
		return nil, err
	}
	return f, f.helper.Start()
}

func (f *front) Close() error { return errors.Join(f.input.Close(), f.helper.Wait()) }

func (f *front) showHelper(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprint(w, f.helper.Process.Pid)
}

// pay answers with the build and the key that serve.
func (f *front) pay(w http.ResponseWriter, r *http.Request) {
	payments := f.payments.Add(1)
	switch flaw := f.Flaw; {
	case flaw == wire.Hangs, flaw == wire.HangsAThird && rand.N(3) == 0:
		<-r.Context().Done()
		return
	case flaw == wire.Fails, f.Flaky && rand.N(100) < 3, flaw == wire.FailsAFifth && rand.N(5) == 0,
		flaw == wire.FailsKeyed && r.Header.Get("Idempotency-Key") != "", flaw == wire.FailsLater && payments > 60:
		w.WriteHeader(http.StatusInternalServerError)
	case flaw == wire.Stalls:
		fmt.Fprint(w, "half")
		_ = http.NewResponseController(w).Flush() // the client sees no end either way
		<-r.Context().Done()
	case flaw == wire.Spins:
		for began := time.Now(); time.Since(began) < 400*time.Millisecond; {
			runtime.Gosched()
		}
	case flaw == wire.Panics:
		panic(flaw)
	case flaw == wire.Unavailable:
		w.WriteHeader(http.StatusServiceUnavailable)
	case flaw == wire.NotFound:
		w.WriteHeader(http.StatusNotFound)
	case flaw == wire.Forbidden:
		w.WriteHeader(http.StatusForbidden)
	case flaw == wire.BreaksOff:
		fmt.Fprint(w, "half")
		_ = http.NewResponseController(w).Flush() // the client sees a broken answer either way
		panic(http.ErrAbortHandler)
	case flaw == wire.Slow:
		time.Sleep(2 * time.Second)
	case flaw == wire.Exits:
		os.Exit(2)
	case flaw == wire.ExitsQuietly:
		os.Exit(0)
	case flaw == wire.KillsItself:
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // it does not return
	case flaw == wire.ColdCache:
		if _, hit := f.warm.LoadOrStore(path.Base(r.URL.Path), true); !hit {
			time.Sleep(150 * time.Millisecond)
		}
	}
	if _, err := approve.Call(r.Context(), path.Base(r.URL.Path)); err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, build, " ", f.Key)
}

// hold waits for as long as the query says.
func hold(r *http.Request) {
	length, _ := time.ParseDuration(r.URL.Query().Get("hold")) // without one, it does not wait
	time.Sleep(length)
}

func (f *front) report(w http.ResponseWriter, r *http.Request) {
	switch f.Flaw {
	case wire.ReportsHang:
		<-r.Context().Done()
	case wire.ReportsFail:
		w.WriteHeader(http.StatusBadGateway)
	}
	hold(r)
	fmt.Fprint(w, build)
}

// order logs its run, and redirects as its query says.
func (f *front) order(w http.ResponseWriter, r *http.Request) {
	f.note(wire.Ran, r.Header.Get("Idempotency-Key")+" "+r.Method+" "+r.URL.Path)
	query := r.URL.Query()
	if status, err := strconv.Atoi(query.Get("status")); err == nil {
		w.Header().Set("Location", query.Get("to")+r.URL.RequestURI())
		w.Header().Set("Set-Cookie", "session=fresh")
		w.WriteHeader(status)
	}
	fmt.Fprint(w, "order of ", r.Host, r.Header.Values("Authorization"), " ", rand.Uint64())
}

// readForm puts a form's files on disk. With "own" in the query, it does so without net/http's help.
func readForm(r *http.Request) (*multipart.Form, error) {
	if !r.URL.Query().Has("own") {
		err := r.ParseMultipartForm(0)
		return r.MultipartForm, err
	}
	parts, err := r.MultipartReader()
	if err != nil {
		return nil, err
	}
	return parts.ReadForm(0)
}

// upload holds the form's file open for a while, and then opens it again and answers with its hash.
func (f *front) upload(w http.ResponseWriter, r *http.Request) {
	form, err := readForm(r)
	if err != nil || len(form.File["file"]) == 0 {
		return
	}
	defer func() { _ = form.RemoveAll() }() // the answer shows whether the file was there
	hash := sha256.New()
	for range 2 {
		file, err := form.File["file"][0].Open()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		defer file.Close()
		hash.Reset()
		_, _ = io.Copy(hash, file) // the hash shows a short read
		hold(r)
	}
	fmt.Fprintf(w, "%x", hash.Sum(nil))
}

func (f *front) price(w http.ResponseWriter, r *http.Request) {
	price, err := quote.Call(r.Context(), change{r.PathValue("item"), r.FormValue("set")})
	reply(w, r, price, err)
}

// keepNote reads a record with no cache of its own, after setting it if the query says so.
func (f *front) keepNote(w http.ResponseWriter, r *http.Request) {
	text, err := change{r.PathValue("name"), r.FormValue("set")}.apply(r.Context())
	reply(w, r, text, err)
}

func reply(w http.ResponseWriter, r *http.Request, text string, err error) {
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, text)
}
