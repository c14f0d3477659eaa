package notice_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestConditionsLastUntilClearedAndActionsForAnHour(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		changes, began := 0, time.Now()
		board := &notice.Board{Changed: func() { changes++ }}
		job, process := notice.Subject{Kind: "job_failing", Job: "sweep"}, notice.Subject{Kind: "process_replaced"}
		board.Record(process, "first")
		board.Raise(job, "it fails")
		time.Sleep(time.Minute)
		board.Raise(job, "it fails")
		board.Record(process, "second")
		board.Clear(notice.Subject{Kind: "never_raised"})
		list := board.List()
		if changes != 3 || len(list) != 2 || list[0].Subject != job || !list[0].Since.Equal(began) || list[1].Times != 2 || list[1].Text != "second" {
			t.Fatalf("%d changes gave %+v", changes, list)
		}
		time.Sleep(notice.ActionsLast)
		if list := board.List(); len(list) != 1 || list[0].Subject != job {
			t.Fatalf("after an hour: %+v", list)
		}
		board.Clear(job)
		if list := board.List(); list != nil || changes != 4 {
			t.Fatalf("%d changes left %+v", changes, list)
		}
	})
}

func TestAFloodOfActionsIsBoundedAndHidesNoCondition(t *testing.T) {
	var board notice.Board
	board.Raise(notice.Subject{Kind: "standing"}, "\xff"+strings.Repeat("é", 1000))
	for i := range 1000 {
		board.Record(notice.Subject{Kind: "taken", Route: fmt.Sprint(i)}, "")
	}
	list := board.List()
	if len(list) != notice.Most || list[0].Kind != "standing" || list[1].Route != "999" {
		t.Fatalf("the list is %+v", list)
	}
	if text := list[0].Text; len(text) > notice.MaxTextBytes || !utf8.ValidString(text) {
		t.Errorf("the text is %q", text)
	}
}
