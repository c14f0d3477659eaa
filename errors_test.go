package placewell_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"
)

func TestAnErrorFoundByAsIsFaithful(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer slow.Close()
	_, timeout := (&http.Client{Timeout: 10 * time.Millisecond}).Get(slow.URL) //nolint:bodyclose // it fails
	mismatch := json.Unmarshal([]byte(`"text"`), new(int))
	everywhere(t, func(t *testing.T, p *program) {
		_, err := outer.Call(p.Context(), 0)
		if found, ok := errors.AsType[net.Error](err); !ok || !found.Timeout() {
			t.Errorf("%v is no longer a timeout", err)
		}
		found, ok := errors.AsType[*json.UnmarshalTypeError](err)
		if !ok || found.Error() != mismatch.Error() || found.Type != reflect.TypeFor[int]() {
			t.Errorf("got %#v from %v", found, err)
		}
	}, module(outer, func(ctx context.Context, _ int) (int, error) {
		return inner.Call(ctx, 0)
	}), module(inner, func(context.Context, int) (int, error) {
		return 0, errors.Join(timeout, mismatch)
	}))
}
