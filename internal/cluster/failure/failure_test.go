package failure

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func TestARareFailureOutlastsAFloodOnItsRoute(t *testing.T) {
	book := NewBook(1 << 20)
	rare := Record{
		RequestID: "r1", Version: 3, Route: "POST /book", Module: "booking", Outcome: "failed", Status: 500,
		Calls: []Call{{Module: "tax", Method: "tax.Rate", Error: "no rate for Narnia", Remote: true}},
	}
	book.Add(rare)
	const flood = 50_000
	for i := range flood {
		r := rare
		r.RequestID, r.EndedMicros, r.Calls = fmt.Sprint("r1", i), int64(i+1), nil
		r.Cause = fmt.Sprintf("order %d: the bank is down", i)
		book.Add(r)
	}
	if got := book.Find(Query{"r1", 10}); !reflect.DeepEqual(got, []Record{rare}) {
		t.Errorf("got %+v", got)
	}
	if first, last := book.Find(Query{"r10", 10}), book.Find(Query{fmt.Sprint("r1", flood-1), 10}); len(first) != 0 || len(last) != 1 {
		t.Errorf("of the flood, it keeps %+v and %+v", first, last)
	}
	if kinds := book.Find(Query{Limit: 10}); len(kinds) != 2 || kinds[0].RequestID != "r1" || kinds[1].EndedMicros != flood {
		t.Errorf("the kinds are %+v", kinds)
	}
}

func TestTextsAreBoundedAndValid(t *testing.T) {
	book := NewBook(1 << 20)
	book.Add(Record{RequestID: "a", Cause: "outer " + strings.Repeat("é\xff", 1<<20) + " root"})
	<-book.Added()
	got := book.Take()
	if len(got) != 1 || len(got[0].Cause) > maxText || !strings.HasPrefix(got[0].Cause, "outer") || !strings.HasSuffix(got[0].Cause, "root") {
		t.Errorf("got %+v", got)
	}
	if left := book.Take(); len(left) > 0 {
		t.Errorf("%+v is left", left)
	}
}

func BenchmarkAdd(b *testing.B) {
	book := NewBook(16 << 20)
	for b.Loop() {
		book.Add(Record{RequestID: "0123456789abcdef", Route: "POST /book", Outcome: "refused", Status: 503, Cause: "the service is overloaded"})
	}
}
