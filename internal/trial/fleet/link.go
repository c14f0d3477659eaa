package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/placewell/placewell/internal/trial/synth"
)

// errRefused marks an answer from the first host, which asking again would not change.
var errRefused = errors.New("the first host says")

// link is every host's side of the protocol.
type link struct {
	base, token string
	client      http.Client
}

func newLink(first string, host int, token string) *link {
	return &link{
		base: fmt.Sprintf("http://%s:%d%s/%d/", first, conductorPort+1, prefix, host), token: token,
		client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4}},
	}
}

// ask tries until the first host answers, or ctx ends.
func (l *link) ask(ctx context.Context, path string, in, out any) error {
	for {
		err := l.askOnce(ctx, path, in, out)
		if err == nil || errors.Is(err, errRefused) {
			return err
		}
		if synth.Sleep(ctx, 250*time.Millisecond) != nil {
			return fmt.Errorf("%w (asking the first host: %w)", context.Cause(ctx), err)
		}
	}
}

func (l *link) askOnce(ctx context.Context, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", l.token)
	response, err := l.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, 16<<20)); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%w: %.500s", errRefused, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, out)
}

func (l *link) step(ctx context.Context, name string) error {
	return l.ask(ctx, "step", name, new(struct{}))
}

// learn waits for a fact, and returns it with the time at which it was published.
func learn[T any](ctx context.Context, l *link, name string) (value T, at time.Time, err error) {
	var f fact
	if err := l.ask(ctx, "fact", name, &f); err != nil {
		return value, at, err
	}
	at = time.Now().Add(-f.Age)
	return value, at, json.Unmarshal(f.Value, &value)
}
