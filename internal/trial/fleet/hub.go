package fleet

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// prefix carries the protocol's version.
const prefix = "/fleet/1"

// The facts that the first host publishes. Each is published once, and never changes.
const (
	founded = "founded" // the managers take nodes
	filling = "filling" // the admin's credential, once the store has all its shards
	begun   = "begun"   // the time from then until the traffic starts
	over    = "over"    // why the run failed, or ""
)

func victimsOf(event int) string { return "victims" + strconv.Itoa(event) }

// The steps that a host says it has made, beside having struck the victims of each event.
const (
	joined    = "joined"
	listening = "listening"
	proxying  = "proxying"
	filled    = "filled"
	stopped   = "stopped"
)

// hello is what a host joins with. Its Plan must be the first host's.
type hello struct{ Plan, Trouble string }

type welcome struct {
	Credential []byte
	// Again is set if the host had joined before, and so must keep its disks.
	Again bool
}

// beat is what a host sends each second.
type beat struct {
	Sample sample
	// Crashes quotes its members that have exited by themselves, and Trouble is why it cannot go on.
	Crashes []string
	Trouble string
}

type fact struct {
	known chan struct{}
	// Value and at are set before known is closed. Age is the time since at, in a reply.
	Value json.RawMessage
	Age   time.Duration
	at    time.Time
}

// guest is what the hub knows of one host.
type guest struct {
	role      string
	runsProxy bool
	steps     map[string]bool
	heard     time.Time
	samples   []sample
	crashes   []string
	// outages run from the last that was heard of each earlier life to when the next one's members listened.
	outages [][2]time.Time
}

// hub is the first host's side of the protocol.
type hub struct {
	site        *site
	token, plan string
	// credentials are by the names of their files.
	credentials map[string][]byte
	// fail ends the run.
	fail   context.CancelCauseFunc
	server http.Server

	mu      sync.Mutex
	facts   map[string]*fact
	guests  []guest
	changed chan struct{} // closed and replaced when a guest changes
}

func (h *hub) serve(l net.Listener) {
	h.facts, h.guests, h.changed = map[string]*fact{}, make([]guest, len(h.site.Hosts)), make(chan struct{})
	for i := range h.guests {
		h.guests[i] = guest{role: h.site.role(i), runsProxy: h.site.runsProxy(i), steps: map[string]bool{}}
	}
	mux := http.NewServeMux()
	route(h, mux, "join", h.join)
	route(h, mux, "beat", h.beat)
	route(h, mux, "step", h.step)
	route(h, mux, "fact", h.tell)
	h.server.Handler, h.server.ReadHeaderTimeout = mux, time.Minute
	go func() { _ = h.server.Serve(l) }() // a listener that fails shows as hosts that never come
}

func route[In, Out any](h *hub, mux *http.ServeMux, name string, answer func(ctx context.Context, host int, in In) (Out, error)) {
	mux.HandleFunc("POST "+prefix+"/{host}/"+name, func(w http.ResponseWriter, r *http.Request) {
		var in In
		var out Out
		host, err := strconv.Atoi(r.PathValue("host"))
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(h.token)) != 1 {
			err = errors.New("this host has another bundle")
		} else if err != nil || host < 0 || host >= len(h.guests) {
			err = errors.New("there is no such host")
		} else if err = json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&in); err == nil {
			out, err = answer(r.Context(), host, in)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		_ = json.NewEncoder(w).Encode(out) // the host asks again
	})
}

func (h *hub) update(host int, f func(*guest)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f(&h.guests[host])
	h.guests[host].heard = time.Now()
	close(h.changed)
	h.changed = make(chan struct{})
}

func (h *hub) join(_ context.Context, host int, in hello) (out welcome, err error) {
	role := h.site.role(host)
	h.update(host, func(g *guest) {
		switch out.Again = g.steps[listening]; {
		case in.Trouble != "":
			err = errors.New(in.Trouble)
		case in.Plan != h.plan:
			err = errors.New("its flags, or its addresses for the hosts, differ from the first host's")
		case out.Again && role == clientRole:
			err = errors.New("it was restarted, and a client's evidence does not survive that")
		case out.Again && (len(g.outages) == 0 || !g.outages[len(g.outages)-1][1].IsZero()):
			g.outages = append(g.outages, [2]time.Time{g.heard})
		}
		g.steps[joined], g.steps[stopped] = true, err != nil
	})
	if err != nil {
		err = fmt.Errorf("%s: %w", h.site.Hosts[host], err)
		h.fail(err)
	}
	out.Credential = h.credentials[credentialOf(role)]
	return out, err
}

// credentialOf names the file that a host of that role is given. A proxy needs only to read the plan.
func credentialOf(role string) string {
	if role == clientRole || role == proxyRole {
		return "viewer.json"
	}
	return role + ".json"
}

func (h *hub) beat(_ context.Context, host int, in beat) (struct{}, error) {
	if in.Trouble != "" {
		h.fail(fmt.Errorf("%s: %s", h.site.Hosts[host], in.Trouble))
	}
	in.Sample.ended = time.Now()
	h.update(host, func(g *guest) { g.samples, g.crashes = append(g.samples, in.Sample), append(g.crashes, in.Crashes...) })
	return struct{}{}, nil
}

func (h *hub) step(_ context.Context, host int, name string) (struct{}, error) {
	h.update(host, func(g *guest) {
		if g.steps[name] = true; name == listening && len(g.outages) > 0 {
			g.outages[len(g.outages)-1][1] = time.Now()
		}
	})
	return struct{}{}, nil
}

func (h *hub) fact(name string) *fact {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.facts[name] == nil {
		h.facts[name] = &fact{known: make(chan struct{})}
	}
	return h.facts[name]
}

// publish keeps the first value that it is given. Only one goroutine may publish each fact.
func (h *hub) publish(name string, value any) {
	if f := h.fact(name); f.at.IsZero() {
		f.Value, _ = json.Marshal(value) // facts are strings, numbers and names
		f.at = time.Now()
		close(f.known)
	}
}

func (h *hub) tell(ctx context.Context, _ int, name string) (fact, error) {
	f := h.fact(name)
	select {
	case <-f.known:
		return fact{Value: f.Value, Age: time.Since(f.at)}, nil
	case <-ctx.Done():
		return fact{}, ctx.Err()
	}
}

// await returns when every host has done something, or else names those that have not.
func (h *hub) await(ctx context.Context, patience time.Duration, what string, done func(*guest) bool) error {
	for timeout, late := time.After(patience), false; ; {
		var names []string
		h.mu.Lock()
		for i := range h.guests {
			if !done(&h.guests[i]) {
				names = append(names, h.site.Hosts[i])
			}
		}
		changed := h.changed
		h.mu.Unlock()
		if len(names) == 0 {
			return nil
		}
		if late {
			return fmt.Errorf("after %v, %d hosts have not %s: %.300s", patience, len(names), what, strings.Join(names, " "))
		}
		select {
		case <-changed:
		case <-timeout:
			late = true
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func made(step string) func(*guest) bool { return func(g *guest) bool { return g.steps[step] } }
