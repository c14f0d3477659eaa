package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestOldWritesThatNeverChangeASumKeepTheFieldThatDefaultsToIt(t *testing.T) {
	type counts struct{ Free, Held, Sold int }
	type stock struct{ Free, Held, Sold, Delivered int }
	up := func(c counts) stock { return stock{c.Free, c.Held, c.Sold, c.Free + c.Held + c.Sold} }
	down := func(s stock) counts { return counts{s.Free, s.Held, s.Sold} }
	c, m := ignoringPrevious(t, up, down), ignoringPrevious(t, eachEntry(up), eachEntry(down))
	must.Pass(t, c.next.Put(c.after, "k", stock{10, 0, 0, 12}))
	must.Pass(t, m.next.Put(m.after, "k", map[int]stock{1: {10, 0, 0, 12}}))
	for _, write := range []counts{{9, 1, 0}, {9, 0, 1}, {7, 2, 1}, {10, 0, 0}, {5, 0, 5}, {10, 0, 0}} {
		want := stock{write.Free, write.Held, write.Sold, 12}
		must.Pass(t, replace(c.before, c.old, write))
		expectRecord(c.after, t, c.next, want)
		must.Pass(t, replace(m.before, m.old, map[int]counts{1: write}))
		expectRecord(m.after, t, m.next, map[int]stock{1: want})
	}
}

func TestASecondPartThatComesBackInALargeRecordRevivesNothing(t *testing.T) {
	type dollars struct {
		Cash, Debt int
		Text       string
	}
	type cents struct {
		CashCents, DebtCents int
		Text                 string
	}
	c := ignoringPrevious(t, func(d dollars) cents { return cents{d.Cash * 100, d.Debt * 100, d.Text} },
		func(c cents) dollars { return dollars{c.CashCents / 100, c.DebtCents / 100, c.Text} })
	text := strings.Repeat("x", 130<<10)
	must.Pass(t, c.next.Put(c.after, "k", cents{1050, 250, text}))
	for _, write := range []dollars{{0, 2, text}, {10, 2, text}, {10, 3, text}, {10, 2, text}} {
		must.Pass(t, replace(c.before, c.old, write))
	}
	got, _, err := c.next.Get(c.after, "k")
	must.Pass(t, err)
	if got.CashCents != 1000 {
		t.Errorf("the first part that came back reads as %d cents", got.CashCents)
	}
	var wrong error
	if got.DebtCents != 200 {
		wrong = fmt.Errorf("the second part that came back reads as %d cents", got.DebtCents)
	}
	knownbug.Expect(t, "old-writes-back-revive-replaced-value", wrong)
}
