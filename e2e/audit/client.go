package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// clientPatience exceeds the route's timeout by the 4 s that the docs ask for.
const clientPatience = 12 * time.Second

// Recorder sends attempts, and holds the history.
type Recorder struct {
	transport http.Transport
	names     atomic.Int64

	mu      sync.Mutex
	history History
}

// NewRecorder returns a recorder with an empty history.
func NewRecorder() *Recorder {
	return &Recorder{transport: http.Transport{MaxIdleConnsPerHost: 64}}
}

// With lends the history to use, under the lock.
func (r *Recorder) With(use func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	use(&r.history)
}

func (r *Recorder) newName() string { return strconv.FormatInt(r.names.Add(1), 36) }

// Send makes one new attempt of the request in like, records it, and returns it.
func (r *Recorder) Send(like Attempt, role, gateway string) Attempt {
	a := Attempt{Name: r.newName(), Role: role, Order: like.Order, Keyed: like.Keyed, Caller: like.Caller, CallerIn: like.CallerIn, Gateway: gateway}
	a.Site = like.Site
	if a.SentID = a.Name; rand.N(2) == 0 {
		a.SentID = "own-" + a.Name
	}
	if role == retry {
		a.Earlier = rand.N(3)
	}
	a.Start = wire.Now()
	if err := r.exchange(&a); err != nil {
		a.Outcome, a.Text, a.Answer = broken, err.Error(), wire.Answer{}
	}
	a.End = wire.Now()
	r.With(func(h *History) { h.Attempts = append(h.Attempts, a) })
	return a
}

func (r *Recorder) exchange(a *Attempt) error {
	ctx, cancel := context.WithTimeout(context.Background(), clientPatience+a.Order.Sleep)
	defer cancel()
	body, err := json.Marshal(a.Order)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.Gateway+"/order", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.GetBody = nil // or the transport would resend a keyed request unrecorded
	request.Header.Set(wire.AttemptHeader, a.Name)
	if a.SentID != a.Name {
		request.Header.Set("Placewell-Request-Id", a.SentID)
	}
	if a.Earlier > 0 {
		request.Header.Set("Retry-Attempt", strconv.Itoa(a.Earlier))
	}
	if a.Keyed {
		request.Header.Set("Idempotency-Key", "order-"+a.Order.ID)
	}
	if a.Site != "" {
		request.Host = a.Site
	}
	if a.Caller != "" {
		request.Header.Set(a.CallerIn, a.Caller)
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	a.Status, a.Outcome, a.Cookie = response.StatusCode, response.Header.Get("Placewell-Outcome"), response.Header.Get("Set-Cookie")
	a.GotID = response.Header.Get("Placewell-Request-Id")
	// A header that is absent or malformed reads as 0, which the checker rejects in an answer.
	a.Version, _ = strconv.ParseUint(response.Header.Get("Placewell-Version"), 10, 64)
	a.Original, _ = strconv.ParseUint(response.Header.Get("Placewell-Original-Version"), 10, 64)
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if a.Status != http.StatusOK || json.Unmarshal(body, &a.Answer) != nil {
		a.Text = string(body)
	}
	return nil
}
