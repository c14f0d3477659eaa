package mirror_test

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAnotherStatusHidesNothingElse(t *testing.T) {
	selling := func(status int, cents int64) *build {
		return &build{other: func(_ *desk, w http.ResponseWriter, r *http.Request) {
			must.Pass(t, receipts.Put(r.Context(), "r", order{Cents: cents}))
			w.WriteHeader(status)
		}}
	}
	for _, status := range []int{http.StatusCreated, http.StatusSeeOther} {
		s := openShop(t, layouts["together"], selling(http.StatusOK, 10), selling(status, 1))
		sample := s.request("/other", http.StatusOK)
		if round, _ := s.round(sample, "status"); !slices.Equal(round.Differed(), []string{"write:receipts.Cents"}) {
			t.Errorf("with %d expected, %q differ", status, round.Differed())
		}
		if status == http.StatusCreated {
			s.wantDiffering(sample, "status", "write:receipts.Cents")
		}
	}
}

func TestACopyThatWouldListWhatItsRequestLeftIsStopped(t *testing.T) {
	for name, list := range map[string]func(context.Context) (int, error){
		"index": func(ctx context.Context) (int, error) {
			page, _, err := byCustomer.List(ctx, "ada", "", 5)
			return len(page), err
		},
		"scan": func(ctx context.Context) (int, error) {
			page, _, err := orders.Scan(ctx, "", 5)
			return len(page), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := serving(func(_ *desk, ctx context.Context) (any, error) {
				found, err := list(ctx)
				if found > 0 {
					err = errors.Join(err, orders.Delete(ctx, "a"))
				}
				return nil, err
			})
			s := openShop(t, layouts["together"], b, b)
			must.Pass(t, orders.Put(s.ctx, "a", order{Customer: "ada"}))
			s.wantStopped(s.request("/other", http.StatusOK), "it lists a table to which it writes")
		})
	}
}

func TestCopiesThatTakeAnotherPathThanTheirRequestAreNotTried(t *testing.T) {
	for name, handler := range map[string]func(*desk, http.ResponseWriter, *http.Request){
		"status": func(_ *desk, w http.ResponseWriter, r *http.Request) {
			if isCopy(r.Context()) {
				w.WriteHeader(http.StatusConflict)
			}
		},
		"writes": func(_ *desk, _ http.ResponseWriter, r *http.Request) {
			if !isCopy(r.Context()) {
				must.Pass(t, receipts.Put(r.Context(), "r", order{}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openShop(t, layouts["together"], &build{other: handler}, &build{other: handler})
			s.wantStopped(s.request("/other", http.StatusOK), "the old version's copies do not end as the request did")
		})
	}
}

func TestAnAnswerThatIsTooLongToCompareIsNotTakenForTheSame(t *testing.T) {
	zipping := func(first string) *build {
		return &build{other: func(_ *desk, w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			z := gzip.NewWriter(w)
			fmt.Fprintf(z, `{%s"lines": %q}`, first, strings.Repeat("a", 1<<20))
			z.Close()
		}}
	}
	s := openShop(t, layouts["together"], zipping(""), zipping(`"added": 1, `))
	if round, stopped := s.round(s.request("/other", http.StatusOK)); round.Partly() != "its answer holds over 1 MiB" || len(round.Differed()) > 0 {
		t.Errorf("the round is %+v; stopped: %q", round, stopped)
	}
}

func TestARequestThatCannotBeCopiedIsCountedWithItsReason(t *testing.T) {
	s := openShop(t, layouts["together"], &build{other: func(_ *desk, w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) == "flush" {
			fmt.Fprint(w, "a part")
			must.Pass(t, http.NewResponseController(w).Flush())
		}
	}}, new(build))
	for cause, body := range map[scratch.Cause]io.Reader{
		"its body is streamed to the handler, as a gRPC call's is": io.MultiReader(strings.NewReader("of no declared length")),
		"its body is too large to copy":                            strings.NewReader(strings.Repeat("a", 300<<10)),
		"its answer is streamed":                                   strings.NewReader("flush"),
	} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/other", body)
		r.ProtoMajor, r.ProtoMinor, s.samples = 2, 0, nil
		if s.old.Gateway.ServeHTTP(httptest.NewRecorder(), r); len(s.samples) != 1 || s.samples[0].PassedOver != cause {
			t.Errorf("where %s, the samples are %+v", cause, s.samples)
		}
	}
}

func TestACopyThatOutlastsItsRoutesTimeoutHasNoFields(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hanging := serving(func(_ *desk, ctx context.Context) (any, error) { <-ctx.Done(); return nil, ctx.Err() })
		s := openShop(t, layouts["together"], answering(nil), hanging)
		if round, stopped := s.round(s.request("/other", http.StatusOK)); !round.Hung() || stopped != "" || len(round.Differed()) > 0 {
			t.Errorf("the round is %+v; stopped: %q", round, stopped)
		}
	})
}
