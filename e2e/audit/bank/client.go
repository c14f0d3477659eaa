package bank

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

const (
	never = time.Duration(math.MaxInt64)
	// attemptPatience bounds one attempt, and keyPatience the wait for a key's verdict.
	attemptPatience = 12 * time.Second
	keyPatience     = time.Minute
	retryEvery      = 100 * time.Millisecond
	// epoch is how many transactions share their lists and counters. So lists stay short, and are often absent.
	epoch = 250
)

// Clients send transactions, and record them.
type Clients struct {
	Gateways []string
	Seed     uint64

	transport http.Transport
	ids       atomic.Int64
	commits   atomic.Int64

	mu   sync.Mutex
	txns []Txn
}

// Run has so many clients send one transaction after another, until ctx ends.
func (c *Clients) Run(ctx context.Context, clients int) {
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for ctx.Err() == nil {
				var together sync.WaitGroup
				for _, order := range c.draw() {
					together.Go(func() { c.record(order) })
				}
				together.Wait()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	all.Wait()
}

// Commits counts the transactions that were told that they committed.
func (c *Clients) Commits() int64 { return c.commits.Load() }

// Txns returns the transactions that have ended.
func (c *Clients) Txns() []Txn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.txns)
}

func (c *Clients) record(order Order) {
	t := Txn{Order: order, Start: wire.Now(), End: never}
	t.Answer = c.Send(order)
	if t.Verdict != Unknown {
		t.End = wire.Now()
	}
	if t.Verdict == Committed {
		c.commits.Add(1)
		c.readBack(order)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.txns = append(c.txns, t)
}

// readBack reads a list just after its writer's commit, when the lock may still be there.
func (c *Clients) readBack(order Order) {
	if i := slices.IndexFunc(order.Ops, Op.writesList); i >= 0 {
		c.record(Order{ID: int(c.ids.Add(1)), Way: Plain, Ops: []Op{{Kind: Read, Key: order.Ops[i].Key}}})
	}
}

// draw makes up orders to send at once. Each that writes also writes a list, so the last lists show whether it committed.
func (c *Clients) draw() []Order {
	id := int(c.ids.Add(1))
	random := rand.New(rand.NewPCG(c.Seed, uint64(id)))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	key := func(among int) string { return fmt.Sprint(id/epoch, "-", random.IntN(among)) }
	o := Order{ID: id, Way: pick(Route, Keyed, Atomically), Decline: random.IntN(10) == 0}
	add := func(kind, key string, amount int64) { o.Ops = append(o.Ops, Op{kind, key, amount, random.IntN(3)}) }
	o.Linger = time.Duration(random.IntN(3)) * 15 * time.Millisecond
	receipt, amount := fmt.Sprint("receipt-", id), 1+random.Int64N(3)
	switch percent := random.IntN(115); {
	case percent >= 100: // The last two go with the commit, and often to other shards.
		add(Insert, receipt, 0)
		add(Give, "late-"+key(8), amount)
		add(pick(Give, Hold, Hold), "late-"+key(8), 2)
	case percent < 15: // Each of two writes what the other has read.
		add(Read, key(10), 0)
		add(Append, key(10), 0)
		rival := Order{ID: int(c.ids.Add(1)), Way: o.Way, Ops: slices.Clone(o.Ops), Linger: o.Linger}
		rival.Ops[0].Key, rival.Ops[1].Key = o.Ops[1].Key, o.Ops[0].Key
		return []Order{o, rival}
	case percent < 40:
		for range 2 + random.IntN(3) {
			add(pick(Read, Read, Append, Rewrite), key(10), 0)
		}
	case percent < 55:
		o.Way, o.Decline = Plain, false
		add(pick(Read, Append), key(10), 0)
	case percent < 65:
		add(Add, fmt.Sprint(random.IntN(Accounts)), -amount)
		add(Add, fmt.Sprint(random.IntN(Accounts)), amount)
		add(Insert, receipt, 0)
	case percent < 70:
		for account := range Accounts {
			add(Balance, fmt.Sprint(account), 0)
		}
	case percent < 82:
		o.Decline = random.IntN(2) == 0
		add(Give, key(2), amount)
		add(Insert, receipt, 0)
	default:
		add(Take, key(2), amount)
		add(pick(Take, Give), key(2), 1)
		add(Insert, receipt, 0)
	}
	return []Order{o}
}

// Send runs an order. One with a key is sent again until it has a verdict.
func (c *Clients) Send(order Order) Answer {
	path, key := "/ordinary", ""
	if order.Way == Route || order.Way == Keyed {
		path = "/atomic"
	}
	if order.Way == Keyed {
		key = fmt.Sprint("transaction-", order.ID)
	}
	for began := time.Now(); ; time.Sleep(retryEvery) {
		var answer Answer
		switch outcome := c.post(path, key, order, &answer); {
		case outcome == "done":
			return answer
		case outcome == "aborted", outcome == "refused" && key == "":
			return Answer{Verdict: Aborted}
		case key == "", time.Since(began) > keyPatience:
			return Answer{Verdict: Unknown}
		}
	}
}

// Look runs one operation outside any transaction, and does not record it.
func (c *Clients) Look(kind, key string) (_ Result, ok bool) {
	answer := c.Send(Order{ID: int(c.ids.Add(1)), Way: Plain, Ops: []Op{{Kind: kind, Key: key}}})
	if answer.Verdict != Committed {
		return Result{}, false
	}
	return answer.Results[0], true
}

// Scan returns all the lists.
func (c *Clients) Scan() (lists map[string][]int, ok bool) {
	ok = c.post("/scan", "", nil, &lists) == "done"
	return lists, ok
}

// post makes one attempt at any gateway. It returns the outcome, or "" if that was lost.
func (c *Clients) post(path, key string, question, answer any) (outcome string) {
	ctx, cancel := context.WithTimeout(context.Background(), attemptPatience)
	defer cancel()
	body, _ := json.Marshal(question) // An Order is plain data.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Gateways[rand.N(len(c.Gateways))]+path, bytes.NewReader(body))
	if err != nil {
		return ""
	}
	request.Header.Set("Authorization", "Bearer bank")
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	outcome = response.Header.Get("Placewell-Outcome")
	if outcome == "done" && json.NewDecoder(response.Body).Decode(answer) != nil {
		return ""
	}
	return outcome
}
