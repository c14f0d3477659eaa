package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/relay"
)

// commitTime is how long a postingStore takes for a write.
const commitTime = 5 * time.Millisecond

// A postFate is what becomes of a posted write.
type postFate int

const (
	postDelivered postFate = iota
	postLost
	postRefused
	postLate
	postWithoutReceipt
	postFates
)

// postingStore is one client's view of a rig's store, as a kv.Poster.
type postingStore struct {
	*flakyStore
	inboxes map[uint64]*kv.Inbox
	name    uint64
	fate    postFate
	posts   atomic.Int32
	steps   atomic.Int32
}

func (s *postingStore) Leader(kv.Key) (kv.Leader, bool) { return 1, true }
func (s *postingStore) Inbox() *kv.Inbox                { return s.inboxes[s.name] }

func (s *postingStore) Await(_ context.Context, tag uint64, _ kv.Key, _ time.Time) uint64 {
	revision, _ := s.Inbox().Await(tag)
	return revision
}

func (s *postingStore) Post(w kv.Write, _ kv.Leader, p kv.Posting) bool {
	s.posts.Add(1)
	go func(fate postFate) {
		if fate == postLate {
			time.Sleep(3 * kv.ReceiptTimeout)
		}
		receipt := p.Receipt(0)
		if fate != postLost && fate != postRefused {
			if written, won := s.apply(w, p.Step); won {
				receipt = p.Receipt(written.Revision)
			}
		}
		if fate != postLost && fate != postWithoutReceipt {
			s.inboxes[receipt.Client].Deliver(receipt)
		}
	}(s.fate)
	return true
}

func (s *postingStore) apply(w kv.Write, step *kv.Step) (kv.Record, bool) {
	if step == nil {
		written, won, _ := s.Swap(context.Background(), w)
		return written, won
	}
	answer, err := s.Step(context.Background(), w, *step)
	return answer.Record, err == nil && answer.Status == kv.OK
}

func (s *postingStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	time.Sleep(commitTime)
	s.steps.Add(1)
	return s.flakyStore.Step(ctx, w, step)
}

// overlapRig is a rig whose store takes posted writes.
type overlapRig struct {
	*rig
	ofGateway, ofProcess *postingStore
	// applied counts the writes that have won, and swaps all of them.
	applied, swaps atomic.Int32
}

func newOverlapRig(t *testing.T, handler http.HandlerFunc, changes ...func(*rig)) *overlapRig {
	const gateway, process = 7, 0 // A rig's connection demands no incarnation.
	r := &overlapRig{rig: newRigWithCallers(t, handler, "", changes...)}
	inboxes := map[uint64]*kv.Inbox{gateway: kv.NewInbox(gateway), process: kv.NewInbox(process)}
	r.ofGateway = &postingStore{flakyStore: r.store, inboxes: inboxes, name: gateway}
	r.ofProcess = &postingStore{flakyStore: r.store, inboxes: inboxes, name: process}
	r.ledger, r.processStore = ledger.New(r.ofGateway, ledger.Retention{}), r.ofProcess
	r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
		time.Sleep(commitTime)
		r.swaps.Add(1)
		written, won, err := r.store.Store.Swap(ctx, w)
		if won {
			r.applied.Add(1)
		}
		return written, won, err
	}
	t.Cleanup(func() { time.Sleep(time.Second) }) // Late writes end first.
	return r
}

func (r *overlapRig) book(key string) *httptest.ResponseRecorder {
	return r.post("/only", "cargo", keyHeader, key)
}

func (r *overlapRig) mustBook(key, want string) {
	r.t.Helper()
	if got := r.book(key); got.Body.String() != want || got.Header().Get(OutcomeHeader) != "done" {
		r.t.Fatalf("got %d, %.80q and %v", got.Code, got.Body, got.Header())
	}
}

func TestOverlapKeepsThePromisesWhateverBecomesOfItsWrites(t *testing.T) {
	for claimFate := range postFates {
		for answerFate := range postFates {
			bubble.Test(t, func(t *testing.T) {
				var r *overlapRig
				r = newOverlapRig(t, func(w http.ResponseWriter, _ *http.Request) {
					fmt.Fprint(w, "writes before the run: ", r.applied.Load())
				})
				r.ofGateway.fate, r.ofProcess.fate = claimFate, answerFate
				for range 3 {
					r.mustBook("k", "writes before the run: 1")
					if r.applied.Load() != 2 || r.runs.Load() != 1 {
						t.Fatalf("fates %d and %d gave %d writes and %d runs", claimFate, answerFate, r.applied.Load(), r.runs.Load())
					}
					time.Sleep(2 * kv.ReceiptTimeout)
				}
			})
		}
	}
}

func booked(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "booked") }

func TestAnOverlappedRequestMakesOnlyItsTwoPostedWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newOverlapRig(t, booked)
		r.mustBook("k", "booked")
		if claims, answers := r.ofGateway.posts.Load(), r.ofProcess.posts.Load(); claims != 1 || answers != 1 || r.swaps.Load() != 2 {
			t.Errorf("the gateway posted %d writes and the process %d, of %d in all", claims, answers, r.swaps.Load())
		}
		began := time.Now()
		r.mustBook("k", "booked")
		if took := time.Since(began); took > 2*commitTime {
			t.Errorf("the replay took %v, so it waited for the process", took)
		}
	})
}

func TestTheGatewayStoresWhatAProcessCannotPost(t *testing.T) {
	large := strings.Repeat("x", 100<<10)
	for want, handler := range map[string]http.HandlerFunc{
		large: func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, large) },
		"booked": func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			booked(w, r)
		},
		"": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/app/a/b", http.StatusSeeOther) },
	} {
		bubble.Test(t, func(t *testing.T) {
			r := newOverlapRig(t, handler)
			r.mustBook("k", want)
			if r.ofProcess.posts.Load() != 0 || r.swaps.Load() != 2 {
				t.Errorf("the process posted %d of %d writes", r.ofProcess.posts.Load(), r.swaps.Load())
			}
			r.mustBook("k", want)
			if r.runs.Load() != 1 {
				t.Errorf("it ran %d times", r.runs.Load())
			}
		})
	}
}

func TestAnOverlappedRequestThatIsRefusedFreesItsKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newOverlapRig(t, booked)
		r.refusals.Store(3)
		if got := r.book("k").Header().Get(OutcomeHeader); got != "refused" || r.ofGateway.posts.Load() != 1 {
			t.Fatalf("the outcome is %s, after %d posts", got, r.ofGateway.posts.Load())
		}
		r.mustBook("k", "booked")
	})
}

// The gateway has never heard its claim's revision, and must still record that the client was told unknown.
func TestLosingTheProcessOfAnOverlappedRequestLeavesItsKeyToBeSettled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r *overlapRig
		r = newOverlapRig(t, func(http.ResponseWriter, *http.Request) { r.versions[1].router.(twice).conn.Close() })
		r.ofProcess.fate = postLost
		if got := r.book("k").Header().Get(OutcomeHeader); got != "unknown" || r.applied.Load() != 2 {
			t.Fatalf("the outcome is %s, after %d writes", got, r.applied.Load())
		}
		if got := r.book("k"); got.Header().Get(OutcomeHeader) != "unknown" || got.Header().Get(OriginalVersionHeader) != "1" || r.runs.Load() != 1 {
			t.Errorf("the retry got %v, after %d runs", got.Header(), r.runs.Load())
		}
	})
}

// stalledStore holds up the process that uses it.
type stalledStore struct {
	*postingStore
	stall time.Duration
}

func (s stalledStore) Await(ctx context.Context, tag uint64, key kv.Key, since time.Time) uint64 {
	time.Sleep(s.stall)
	return s.postingStore.Await(ctx, tag, key, since)
}

func TestARepeatThatTimesOutAtItsProcessGetsTheStoredAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const timeout = 4 * kv.ReceiptTimeout
		r := newOverlapRig(t, booked)
		r.versions[1].entries[1].Timeout = timeout
		r.mustBook("k", "booked")
		r.ofGateway.fate, r.processStore = postLost, stalledStore{r.ofProcess, 2 * timeout}
		r.mustBook("k", "booked")
		r.expectRuns(1)
	})
}

// lastPostStore calls after once its process has posted a write.
type lastPostStore struct {
	*postingStore
	after func()
}

func (s lastPostStore) Post(w kv.Write, leader kv.Leader, p kv.Posting) bool {
	defer s.after()
	return s.postingStore.Post(w, leader, p)
}

func TestARequestThatRanIsNotRefusedWhenItsReplyAndTheLeaseAreLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newOverlapRig(t, booked)
		r.processStore = lastPostStore{r.ofProcess, func() {
			time.Sleep(kv.ReceiptTimeout)
			r.SetRights(lease.Rights{})
			r.versions[1].router.(twice).conn.Close()
		}}
		r.expect(r.book("k"), http.StatusGatewayTimeout, "unknown")
		r.expectRuns(1)
	})
}

func TestAnAnswerThatOnlyTheStoreHasIsNoReplayToItsOwnAttempt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newOverlapRig(t, booked)
		r.processStore = lastPostStore{r.ofProcess, func() {
			time.Sleep(kv.ReceiptTimeout)
			r.versions[1].router.(twice).conn.Close()
		}}
		r.expect(r.book("k"), http.StatusOK, "done", VersionHeader, "1", OriginalVersionHeader, "")
		r.expectRuns(1)
	})
}

func TestAGatewayStopsOverlappingWhileThatFails(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newOverlapRig(t, booked)
		triedOf := func(keys string) int32 {
			for i := range 4 * mostCredit {
				r.mustBook(fmt.Sprint(keys, i), "booked")
			}
			return r.ofGateway.posts.Swap(0)
		}
		r.ofGateway.fate = postWithoutReceipt
		if tried := triedOf("a"); tried > 6 {
			t.Errorf("%d requests waited for receipts that do not come", tried)
		}
		r.ofGateway.fate = postDelivered
		if tried := triedOf("b"); tried < 3*mostCredit {
			t.Errorf("only %d requests overlapped once receipts came again", tried)
		}
		if tried := triedOf("b"); tried > 5*mostCredit/refusedCost+1 {
			t.Errorf("%d replays were sent to a process", tried)
		}
	})
}

// The gateway adds a header for a traced program, which must not become a part of what a retry repeats.
func TestForwardingARequestLeavesItsFingerprintAlone(t *testing.T) {
	for name, c := range map[string]struct {
		status       int
		first, retry []string
	}{
		"the retry has kept a cookie": {status: http.StatusOK, retry: []string{"Cookie", "visit=1"}},
		"the answer is a 304":         {http.StatusNotModified, []string{"If-None-Match", `"a"`}, []string{"If-None-Match", `"a"`, "Retry-Attempt", "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newOverlapRig(t, func(w http.ResponseWriter, request *http.Request) {
					if request.Header.Get(relay.WaitedHeader) == "" {
						t.Error("the process was not told how long the request had waited")
					}
					w.Header().Set("Set-Cookie", "visit=1")
					w.WriteHeader(c.status)
				})
				r.versions[1].traced = true
				for _, headers := range [][]string{c.first, c.retry} {
					r.expect(r.post("/only", "", append(headers, keyHeader, "k")...), c.status, "done")
				}
				r.expectRuns(1)
			})
		})
	}
}

func TestASlowStoreRefusesARequestWhoseBindingTookMostOfItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newOverlapRig(t, booked)
		const timeout = time.Second
		r.versions[1].headers.caller, r.versions[1].entries[1].Timeout = "X-Tenant", timeout
		var slow atomic.Bool
		swap := r.store.swap
		r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
			if slow.Load() {
				time.Sleep(timeout - kv.ReceiptTimeout/2)
			}
			return swap(ctx, w)
		}
		slow.Store(true)
		r.expect(r.book("k"), http.StatusServiceUnavailable, "refused")
		slow.Store(false)
		r.expectRuns(0)
		r.mustBook("k", "booked")
	})
}

func TestOneChangeOfLeaderDoesNotEndOverlapping(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var credit overlapCredit
		for range 10 {
			time.Sleep(time.Millisecond)
			credit.spend(2 * kv.ReceiptTimeout)
		}
		if !credit.earn() {
			t.Error("tries that failed together have used up the credit")
		}
		time.Sleep(3 * kv.ReceiptTimeout)
		if credit.spend(2 * kv.ReceiptTimeout); credit.earn() {
			t.Error("a later try that failed too has left credit")
		}
	})
}
