package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell/placewelltest"
)

// order returns the outcome, status and body of one order for tea.
func order(t *testing.T, p *placewelltest.Program, key string, count int) string {
	t.Helper()
	request, _ := http.NewRequest(http.MethodPost, fmt.Sprint(p.URL, "/orders/tea?count=", count), nil)
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%s %d %s", response.Header.Get("Placewell-Outcome"), response.StatusCode, body)
}

func expect(t *testing.T, got, want string) {
	t.Helper()
	if !strings.HasPrefix(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOrders(t *testing.T) {
	config := placewelltest.Config{Modules: modules, Settings: "inventory.per_item = 5"}
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
		expect(t, order(t, p, "a", 2), "done 200 sold 2, 3 left")
		expect(t, order(t, p, "a", 2), "done 200 sold 2, 3 left")
		expect(t, order(t, p, "b", 4), "done 410 only 3 left")

		p.RefuseNext(Reserve)
		expect(t, order(t, p, "c", 1), "failed 500")
		p.LoseNextReply(Reserve)
		expect(t, order(t, p, "d", 1), "unknown 504")
		expect(t, order(t, p, "e", 1), "done 200 sold 1, 1 left")
	})
}

func TestOrdersWithoutInventory(t *testing.T) {
	soldOut := placewelltest.Fake(Reserve, func(context.Context, Hold) (int, error) { return 0, SoldOut{Left: 7} })
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: modules, Fakes: []placewelltest.FakeMethod{soldOut}})
	expect(t, order(t, p, "a", 8), "done 410 only 7 left")
}
