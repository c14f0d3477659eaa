package freight

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/placewelltest"
)

// book returns the outcome, status and body of a customer's one booking.
func book(t *testing.T, p *placewelltest.Program, customer string) string {
	request, _ := http.NewRequest(http.MethodPost, p.URL+"/bookings/lisbon?customer="+customer, nil)
	request.Header.Set("Idempotency-Key", "key-"+customer)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%s %d %s", response.Header.Get("Placewell-Outcome"), response.StatusCode, body)
}

// insist books until the outcome is known, and checks that the customer has paid for just what they got.
func insist(t *testing.T, p *placewelltest.Program, customer string) (booked bool) {
	got := book(t, p, customer)
	for giveUp := time.Now().Add(time.Minute); strings.HasPrefix(got, "unknown") && time.Now().Before(giveUp); got = book(t, p, customer) {
		time.Sleep(100 * time.Millisecond)
	}
	var place, paid int
	if _, err := fmt.Sscanf(got, "done 201 "+customer+" has place %d", &place); err == nil {
		paid = fareCents
		if r, _, err := receipts.Get(p.Context(), fmt.Sprint("lisbon/", place)); r.Booking.Customer != customer {
			t.Errorf("%s was told %q, and the receipt is %+v, %v", customer, got, r, err)
		}
	} else if !strings.HasPrefix(got, "done 410") {
		t.Errorf("%s was told %q", customer, got)
	}
	all, unread, err := payments.Scan(p.Context(), "", 1000)
	charged := 0
	for _, each := range all {
		if each.Value.Customer == customer {
			charged += each.Value.Cents
		}
	}
	if charged != paid || unread != "" || err != nil {
		t.Errorf("%s was told %q, and has paid %d cents, %v", customer, got, charged, err)
	}
	return place > 0
}

func TestABookingThatStopsBeforeOrAfterAnyStepIsFinished(t *testing.T) {
	t.Parallel()
	placewelltest.Run(t, placewelltest.Config{Modules: Modules}, func(t *testing.T, p *placewelltest.Program) {
		var customers []string
		for _, step := range []placewelltest.Named{Reserve, Charge, Record} {
			for _, stop := range []func(placewelltest.Named){p.RefuseNext, p.LoseNextReply} {
				customer := fmt.Sprint("c", len(customers))
				stop(step)
				// On a slow machine, the sweeper may meet the fault first.
				if got := book(t, p, customer); !strings.HasPrefix(got, "unknown 504") && (len(customers) == 0 || !strings.HasPrefix(got, "done 201")) {
					t.Errorf("with %s stopped, got %q", step.Name(), got)
				}
				customers = append(customers, customer)
			}
		}
		for _, customer := range customers {
			if !insist(t, p, customer) {
				t.Errorf("%s has no place", customer)
			}
		}
	})
}

func TestEachPlaceIsSoldOnceAmidFaults(t *testing.T) {
	t.Parallel()
	placewelltest.Run(t, placewelltest.Config{Modules: Modules, Refusals: 0.1, LostReplies: 0.1}, func(t *testing.T, p *placewelltest.Program) {
		booked := make(chan struct{}, 3*places)
		var customers sync.WaitGroup
		for i := range cap(booked) {
			customers.Go(func() {
				if insist(t, p, fmt.Sprint("c", i)) {
					booked <- struct{}{}
				}
			})
		}
		if customers.Wait(); len(booked) != places {
			t.Errorf("%d places were sold", len(booked))
		}
	})
}

func TestNoRecordGrowsWithTheBookings(t *testing.T) {
	t.Parallel()
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: Modules})
	// These IDs alone would overfill one record, and the bookings sixteen.
	name, later := strings.Repeat("x", 16<<10), time.Now().Add(time.Hour)
	for i := range 1100 {
		b := Booking{ID: fmt.Sprintf("%01000d", i), Customer: "acme", Voyage: name, Opened: later}
		_, err := Charge.Call(p.Context(), b)
		if err = errors.Join(err, open(p.Context(), b)); err != nil {
			t.Fatalf("booking %d: %.200v", i, err)
		}
	}
}

func TestAStepIsRepeatedAfterItsRequestHasEnded(t *testing.T) {
	t.Parallel()
	request, cancel := context.WithCancel(t.Context())
	cancel()
	tries := 0
	persist(request, func(ctx context.Context) error {
		if tries++; tries == 1 {
			return errors.New("the store is away")
		}
		return ctx.Err()
	})
	if tries != 2 {
		t.Errorf("it was tried %d times", tries)
	}
}
