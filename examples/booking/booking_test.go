package main

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func TestNoBookingIsHalfDoneWhenCallsFail(t *testing.T) {
	t.Parallel()
	config := placewelltest.Config{Modules: modules, Refusals: 0.1, LostReplies: 0.1}
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
		ctx := p.Context()
		if err := errors.Join(space.Give(ctx, "lisbon", 100), space.Give(ctx, "santos", 20), credit.Give(ctx, "ada", 1500)); err != nil {
			t.Fatal(err)
		}
		var booked atomic.Int64
		var customers sync.WaitGroup
		for range 30 {
			customers.Go(func() {
				if book(t, p, 1) == http.StatusOK {
					booked.Add(1)
				}
			})
		}
		customers.Wait()

		recorded, _, err := bookings.Scan(ctx, "", 100)
		left := func(c *state.Counter, key string) (count int) {
			for c.Take(ctx, key, 1) == nil {
				count++
			}
			return count
		}
		got := fmt.Sprintln(booked.Load(), len(recorded), err, left(space, "lisbon"), left(space, "santos"), left(credit, "ada"))
		if want := "20 20 <nil> 80 0 500\n"; got != want {
			t.Errorf("answers, records, space and credit are %q, want %q", got, want)
		}
	})
}

// book tries under new keys until a booking is not aborted, and returns its status.
func book(t *testing.T, p *placewelltest.Program, teu int) int {
	c := &http.Client{Transport: &client.Transport{}}
	for {
		response, err := c.Post(p.URL+"/bookings", "", strings.NewReader(fmt.Sprintf(`{"Customer":"ada","Sailings":["lisbon","santos"],"TEU":%d}`, teu)))
		if err == nil {
			response.Body.Close()
			return response.StatusCode
		}
		if !errors.Is(err, client.ErrAborted) {
			t.Error(err)
			return 0
		}
	}
}

func TestAHoldExpiresUnlessItsCargoComes(t *testing.T) {
	t.Parallel()
	placewelltest.Run(t, placewelltest.Config{Modules: modules}, func(t *testing.T, p *placewelltest.Program) {
		ctx := p.Context()
		if err := errors.Join(space.Give(ctx, "lisbon", 3), space.Give(ctx, "santos", 3), credit.Give(ctx, "ada", 150)); err != nil {
			t.Fatal(err)
		}
		for range 3 {
			book(t, p, 1)
		}
		made, _, err := bookings.Scan(ctx, "", 1)
		if err != nil {
			t.Fatal(err)
		}
		response, err := http.Post(p.URL+"/gate/"+made[0].Key, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		for _, want := range []string{"0 0 <nil>", "2 100 <nil>"} {
			err := p.RunTasks(holdFor * 2 / 3)
			free, _, spaceErr := space.Bounds(ctx, "santos")
			funds, _, creditErr := credit.Bounds(ctx, "ada")
			if got := fmt.Sprint(free, funds, errors.Join(err, spaceErr, creditErr)); got != want {
				t.Errorf("space, credit and error are %s, want %s", got, want)
			}
		}
		expectSteps(t, p, "[booked expired] [booked expired] [booked gated in]")
	})
}

// expectSteps checks what the warehouse has of each booking.
func expectSteps(t *testing.T, p *placewelltest.Program, want string) {
	t.Helper()
	records, _, err := warehouse.Scan(p.Context(), "", 100)
	var got []string
	for _, r := range records {
		got = append(got, fmt.Sprint(r.Value))
	}
	if slices.Sort(got); strings.Join(got, " ") != want || err != nil {
		t.Errorf("the warehouse has %v, want %s: %v", got, want, err)
	}
}

func TestABookingThatTheCarrierDeclinesIsRefunded(t *testing.T) {
	t.Parallel()
	placewelltest.Run(t, placewelltest.Config{Modules: modules}, func(t *testing.T, p *placewelltest.Program) {
		ctx := p.Context()
		if err := errors.Join(space.Give(ctx, "lisbon", 99), space.Give(ctx, "santos", 99), credit.Give(ctx, "ada", 9000)); err != nil {
			t.Fatal(err)
		}
		book(t, p, mostTEU+1)
		err := p.RunTasks(holdFor / 2)
		if funds, _, creditErr := credit.Bounds(ctx, "ada"); funds != 9000 || err != nil || creditErr != nil {
			t.Errorf("the credit is %d: %v, %v", funds, err, creditErr)
		}
		expectSteps(t, p, "[booked refunded]")
	})
}
