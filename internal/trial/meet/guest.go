package meet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"
)

const (
	clockSamples = 40
	maxPlanBytes = 64 << 20
)

// Guest is a client host's side.
type Guest struct {
	// Share is its number among the hosts.
	Share int
	// Origin is the trial's time 0, on this host's clock.
	Origin time.Time

	base   string
	client http.Client
	error0 time.Duration // of Origin, when it was measured
}

// Join waits for the conductor at HOST:PORT to listen and to begin, and decodes its plan.
func Join[Plan any](ctx context.Context, address string) (*Guest, Plan, error) {
	g := &Guest{base: "http://" + address + prefix, client: http.Client{Transport: new(http.Transport)}}
	var in invitation[Plan]
	body, err := g.ask(ctx, http.MethodPost, "/join", nil)
	for deadline := time.Now().Add(5 * time.Minute); ctx.Err() == nil && time.Now().Before(deadline); {
		if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "dial" {
			break
		}
		time.Sleep(250 * time.Millisecond)
		body, err = g.ask(ctx, http.MethodPost, "/join", nil)
	}
	if err == nil {
		err = json.Unmarshal(body, &in)
	}
	if err == nil {
		g.Share = in.Share
		g.Origin, g.error0, err = g.findOrigin(ctx)
	}
	return g, in.Plan, err
}

// findOrigin reads the conductor's clock. The reading was made at some time in
// the round trip, so the shortest trip gives the least error.
func (g *Guest) findOrigin(ctx context.Context) (origin time.Time, within time.Duration, err error) {
	for i := range clockSamples {
		sent := time.Now()
		body, err := g.ask(ctx, http.MethodGet, "/clock", nil)
		half := time.Since(sent) / 2
		if err != nil {
			return origin, 0, err
		}
		theirs, err := strconv.ParseInt(string(body), 10, 64)
		if err != nil {
			return origin, 0, fmt.Errorf("reading the conductor's clock: %w", err)
		}
		if i == 0 || half < within {
			origin, within = sent.Add(half-time.Duration(theirs)), half
		}
	}
	return origin, within, nil
}

// ClockError measures the clock again, and bounds its error since Join, given
// that it drifted at a steady rate.
func (g *Guest) ClockError(ctx context.Context) (time.Duration, error) {
	origin, within, err := g.findOrigin(ctx)
	return max(g.error0, origin.Sub(g.Origin).Abs()+within), err
}

// HandIn sends the host's evidence.
func (g *Guest) HandIn(ctx context.Context, evidence []byte) error {
	_, err := g.ask(ctx, http.MethodPut, "/evidence/"+strconv.Itoa(g.Share), evidence)
	g.client.CloseIdleConnections()
	return err
}

func (g *Guest) ask(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, g.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := g.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxPlanBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the conductor says %s: %.200s", response.Status, bytes.TrimSpace(reply))
	}
	return reply, err
}
