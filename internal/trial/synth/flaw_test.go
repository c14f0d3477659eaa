package synth

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAFlawStrikesItsShareOfRequestsInItsOwnWay(t *testing.T) {
	const requests = 2000
	for _, how := range []string{Fails, WrongAnswers, WrongWrites, Slow} {
		bubble.Test(t, func(t *testing.T) {
			seen, flaw := map[string]int{}, &Flaw{How: how, Percent: 10, Factor: 2}
			m := &Method{Build: &Build{}, Wait: time.Second, Flaw: flaw, State: &State{
				Do:      func(context.Context, string) (int64, error) { return 0, nil },
				DoWrong: func(context.Context, string) (int64, error) { seen[WrongWrites]++; return 0, nil },
			}}
			for n := range requests {
				w, began := httptest.NewRecorder(), time.Now()
				switch err := flaw.Answer(m)(w, httptest.NewRequest(http.MethodGet, fmt.Sprint("/?key=7&id=s1-", n), nil)); {
				case err != nil:
					t.Fatal(err)
				case w.Code == http.StatusInternalServerError:
					seen[Fails]++
				case !strings.Contains(w.Body.String(), `"price":107,`):
					seen[WrongAnswers]++
				case time.Since(began) == 2*time.Second:
					seen[Slow]++
				}
			}
			if len(seen) != 1 || seen[how] < requests/20 || seen[how] > requests/5 {
				t.Errorf("%s in a tenth of %d requests: %v", how, requests, seen)
			}
		})
	}
}

func TestOnlyAKeysFirstRunMissesItsCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, began := &Method{Build: &Build{}, Miss: time.Second}, time.Now()
		for _, key := range []int64{1, 2, 1, 2, 1} {
			if _, err := m.Enter(t.Context(), key, "x"); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("two keys took %v", took)
		}
	})
}
