// Command app is the audit's application. It logs every step that it runs to a file.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/audit/wire"
)

// build is set by the linker. It chooses the schema, the route's timeout, the chores and what fails.
var build string

type work struct {
	Order   wire.Order
	Attempt string
	Padding string
}

// padding differs from one attempt to the next, and from one part of itself to another.
func (w work) padding() string {
	var text []byte
	for len(text) < w.Order.Padding {
		text = fmt.Append(text, w.Attempt, ":", len(text), " ")
	}
	return string(text)
}

var hops = []placewell.Contract[work, wire.Answer]{
	placewell.Method[work, wire.Answer]("relay.Pass"),
	placewell.Method[work, wire.Answer]("owner.Pass"),
}

type settings struct{ Log string }

type module struct {
	step int
	log  *os.File
	health
}

func open(step int) func(context.Context, settings) (*module, error) {
	return func(ctx context.Context, s settings) (*module, error) {
		for ctx.Err() == nil && isHeld(s) {
			time.Sleep(beat)
		}
		log, err := os.OpenFile(s.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		m := &module{step: step, log: log}
		if err == nil && hasChores() {
			go m.stray(ctx)
		}
		return m, err
	}
}

// isHeld reports whether a test keeps this build from opening.
func isHeld(s settings) bool {
	_, err := os.Stat(wire.HoldFile(filepath.Dir(s.Log), build))
	return err == nil
}

func (m *module) Close() error { return m.log.Close() }

// record logs an event in one write, so that it outlives a kill and mixes with no other.
func (m *module) record(event wire.Event) error {
	event.Build, event.Process = build, os.Getpid()
	return json.NewEncoder(m.log).Encode(event)
}

func (m *module) note(ctx context.Context, w work, step int, what string) {
	event := wire.Event{Attempt: w.Attempt, What: what, Step: step, Version: placewell.Version(ctx), At: wire.Now(), RequestID: placewell.RequestID(ctx)}
	if err := m.record(event); err != nil {
		panic(err)
	}
}

func (m *module) pass(ctx context.Context, w work) (answer wire.Answer, err error) {
	m.note(ctx, w, m.step, wire.Began)
	m.suffer(w.Order)
	next := m.step + 1
	if m.step < w.Order.Hops {
		answer, err = hops[m.step].Call(ctx, w)
	} else {
		next = wire.TableStep
		time.Sleep(w.Order.Sleep)
		m.note(ctx, w, next, wire.Began)
		answer, err = operate(ctx, w)
		answer.Padding = w.Padding
	}
	switch {
	case err == nil && answer.Padding != w.padding():
		m.note(ctx, w, next, wire.Garbled)
	case errors.Is(err, placewell.ErrRefused):
		m.note(ctx, w, next, wire.Refused)
	case errors.Is(err, placewell.ErrUnknown):
		m.note(ctx, w, next, wire.Unknown)
	}
	return answer, err
}

func (m *module) serve(w http.ResponseWriter, r *http.Request) {
	job := work{Attempt: r.Header.Get(wire.AttemptHeader)}
	if err := json.NewDecoder(r.Body).Decode(&job.Order); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if err := keepToken(r, job.Order); err != nil {
		placewell.Fail(w, r, err)
		return
	}
	job.Padding = job.padding()
	answer, err := m.pass(r.Context(), job)
	if err == nil && job.Order.FailsOn(build) {
		err = errors.New("failing as ordered")
	}
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	answer.Order, answer.Attempt, answer.Build = job.Order.ID, job.Attempt, build
	for _, name := range wire.CredentialHeaders {
		answer.Caller += r.Header.Get(name)
	}
	w.Header().Set("Set-Cookie", answer.Caller)
	_ = json.NewEncoder(w).Encode(answer) // the client records a broken answer
}

func main() {
	// A rollout waits out the longest timeout after it loses a gateway, so only one build has a long one.
	timeout := 8 * time.Second
	if build == "patient" {
		timeout = 10 * time.Minute
	}
	placewell.Main(
		placewell.DefineWith("front", open(0), withChores(0, placewell.Route("POST /order", (*module).serve, placewell.Timeout(timeout)),
			placewell.Route("POST /settle", (*module).settle, placewell.Timeout(timeout)), placewell.TellCauses())...),
		placewell.DefineWith("relay", open(1), withChores(1, placewell.Bind(hops[0], (*module).pass))...),
		placewell.DefineWith("owner", open(2), withChores(2, placewell.Isolated(),
			placewell.BindKeyed(hops[1], (*module).pass, func(w work) string { return w.Order.Key }))...))
}
