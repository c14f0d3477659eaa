package shard

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestALateCopyOfAWriteIsNeverAppliedOrDenied(t *testing.T) {
	for delay, want := range map[time.Duration]kv.Status{
		SessionLife - time.Minute: kv.OK, SessionLife + 2*time.Hour: kv.Outdated,
	} {
		for _, always := range []bool{false, true} {
			tb, key := newTable(t, oneShard), kv.Key{Space: "s"}
			late := kv.Request{Ticket: kv.Ticket{Client: 1, Issued: NewView(tb, nil).now()}, Write: kv.Write{Key: key, Always: always}}
			tb.swap(late)
			tb.swap(kv.Request{Ticket: kv.Ticket{Client: 2}, Write: kv.Write{Key: key, Always: true, Value: []byte("later")}})
			tb.run(func(b *Batch) { b.head.now += delay })
			tb.pass(time.Second)
			late.Try++
			if answer := tb.swap(late); answer.Status != want || string(tb.get(key).Value) != "later" {
				t.Errorf("after %v, the copy got %+v and left %q", delay, answer, tb.get(key).Value)
			}
		}
	}
}

func TestATicketFromALostFutureIsOutdated(t *testing.T) {
	tb := newTable(t, oneShard)
	r := kv.Request{Ticket: kv.Ticket{Client: 1, Issued: NewView(tb, nil).now() + 1}, Write: kv.Write{Key: kv.Key{Space: "s"}}}
	if answer := tb.swap(r); answer.Status != kv.Outdated {
		t.Errorf("got %+v", answer)
	}
}

func TestADismissalOutlastsEverySession(t *testing.T) {
	const holder, client = 101, 1
	tb := newTable(t, oneShard)
	tb.swap(*kv.Dismissal(holder))
	tb.swap(*kv.Dismissal(holder))
	w := kv.Write{Key: kv.Key{Space: "s"}, Always: true}
	tb.swap(kv.Request{Ticket: kv.Ticket{Client: client}, Write: w})
	tb.run(func(b *Batch) { b.head.now += 30 * SessionLife })
	tb.pass(time.Second)
	if sessions := tb.count(sessionTag); sessions != 1 {
		t.Errorf("%d sessions are left, want only the dismissal", sessions)
	}
	w.Holder = holder
	if answer := tb.swap(kv.Request{Ticket: kv.Ticket{Client: client, Sequence: 1}, Write: w}); answer.Status != kv.Dismissed {
		t.Errorf("the former run's write got %+v", answer)
	}
}
