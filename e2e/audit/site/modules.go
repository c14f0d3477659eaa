package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/state"
)

var (
	quote   = placewell.Method[change, string]("prices.Quote")
	approve = placewell.Method[string, string]("prices.Approve")
	records = state.NewTable[string]("records")
)

// change sets a record, or only reads it if Value is empty.
type change struct{ Item, Value string }

func (c change) apply(ctx context.Context) (string, error) {
	if c.Value != "" {
		return c.Value, records.Put(ctx, c.Item, c.Value)
	}
	value, _, err := records.Get(ctx, c.Item)
	return value, err
}

// flush is what the old build's modules do as they close.
func flush(ctx context.Context, module string) {
	if build == wire.Old {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = records.Put(ctx, module, "flushed") // a standby is refused
	}
}

// prices has a write-through cache and a consumer, so it does not say that it can resume.
type prices struct {
	settings
	life  context.Context
	cache sync.Map
}

func openPrices(ctx context.Context, s settings) (*prices, error) {
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			s.note(wire.Consumed, "")
		}
	}()
	return &prices{settings: s, life: ctx}, nil
}

func (p *prices) Close() { flush(p.life, "prices") }

func (p *prices) quote(ctx context.Context, c change) (string, error) {
	if cached, ok := p.cache.Load(c.Item); ok && c.Value == "" {
		return cached.(string), nil
	}
	price, err := c.apply(ctx)
	if err == nil {
		p.cache.Store(c.Item, price)
	}
	return price, err
}

func (p *prices) approve(ctx context.Context, payment string) (string, error) {
	if p.Flaw == wire.CalleeHangs {
		never()
	}
	return change{Item: payment}.apply(ctx)
}

// keeper says that it can resume, although it writes as it closes.
type keeper struct {
	settings
	life context.Context
}

func openKeeper(ctx context.Context, s settings) (*keeper, error) { return &keeper{s, ctx}, nil }

func (k *keeper) Close() { flush(k.life, "keeper") }

func (k *keeper) migrate(context.Context) error {
	switch k.Flaw {
	case wire.WorkPanics:
		panic(k.Flaw)
	case wire.WorkSticks:
		never()
	}
	k.note(wire.Migrated, fmt.Sprintf("%p", k))
	return nil
}

func (k *keeper) sweep(ctx context.Context) error {
	switch k.Flaw {
	case wire.JobPanics:
		panic(k.Flaw)
	case wire.JobFails:
		return errors.New("no such column")
	case wire.JobTells:
		return k.tell(k.Flaw)
	}
	<-ctx.Done()
	return nil
}

// vault does not open while its database is down, which a file beside the log stands for.
type vault struct{}

func openVault(_ context.Context, s settings) (*vault, error) {
	if _, err := os.Stat(s.Log + ".down"); err == nil {
		return nil, errors.New("the database is down")
	}
	return new(vault), nil
}

func (*vault) show(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, build) }
