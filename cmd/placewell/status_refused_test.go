package main

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestStatusShowsRequestsThatHadNoRoute(t *testing.T) {
	var out strings.Builder
	showSummary(&out, clusterStatus{Status: admin.Status{TurnedAway: 7}})
	if !strings.Contains(out.String(), "7 requests") {
		t.Errorf("status says %q", out.String())
	}
}
