package later

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Clients send orders, and record what they are told.
type Clients struct {
	Gateways []string
	Seed     uint64

	requests, orders atomic.Int64
	mu               sync.Mutex
	sends            []Send
}

var client = &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func (c *Clients) post(path string, body, answer any) (ok bool) {
	data, _ := json.Marshal(body) // An order always encodes.
	gateway := c.Gateways[int(c.requests.Add(1))%len(c.Gateways)]
	response, err := client.Post(gateway+path, "application/json", bytes.NewReader(data))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(answer) == nil
}

// Send gives an order its ID, and sends it once.
func (c *Clients) Send(o Order) Send {
	o.ID = strconv.FormatInt(c.orders.Add(1), 10)
	s := Send{Order: o, Start: time.Now()}
	c.post("/send", o, &s.Answer)
	s.End = time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sends = append(c.sends, s)
	return s
}

// Sends returns those that have ended.
func (c *Clients) Sends() []Send {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.sends)
}

// Scan reads the whole table.
func (c *Clients) Scan() (records map[string]Record, ok bool) {
	ok = c.post("/scan", nil, &records)
	return records, ok
}

// Run sends random orders until ctx ends. Some are due in the past, and some stay locked while later ones are claimed.
func (c *Clients) Run(ctx context.Context, perSecond int) {
	random := rand.New(rand.NewPCG(c.Seed, 0))
	var senders errgroup.Group
	senders.SetLimit(perSecond)
	for ticks := time.Tick(time.Second / time.Duration(perSecond)); ctx.Err() == nil; <-ticks {
		o := Order{
			Kind:      oneOf(random, Plain, Retried, Atomic, AtomicRetried),
			Way:       oneOf(random, Alone, Alone, Committed, Committed, Declined),
			Due:       time.Now().Add(oneOf(random, -time.Hour, 0, 0, 200*time.Millisecond, time.Second, 4*time.Second)).Round(0),
			Linger:    oneOf(random, 0, 0, 0, 400*time.Millisecond),
			Work:      oneOf(random, 0, 0, 20*time.Millisecond, 300*time.Millisecond),
			FailFirst: random.IntN(10) == 0,
		}
		senders.TryGo(func() error {
			c.Send(o)
			return nil
		})
	}
	_ = senders.Wait() // None returns an error.
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
