package main

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/placewell/placewell/bench/drive"
)

func TestARatioOfBestRatesHasBothMediansBesideIt(t *testing.T) {
	r := newResults()
	r.Systems["placewell"] = served{Point: drive.Point{Rate: 3000, P50: 9}}
	r.Systems["weaver-direct"] = served{Point: drive.Point{Rate: 2000, P50: 7}}
	r.derive()

	var printed strings.Builder
	r.print(&printed)
	row := regexp.MustCompile(`vs_weaver_direct +1\.50* +p50 9[.0]* ms, and the peer's 7[.0]*\n`)
	if text := printed.String(); !row.MatchString(text) || strings.Count(text, "vs_") != 1 {
		t.Errorf("want one ratio, with its medians, but got:%s", text)
	}
	text, err := json.Marshal(r)
	if want := `"p50_ms":{"vs_weaver_direct":{"placewell":9,"peer":7}}`; err != nil || !strings.Contains(string(text), want) {
		t.Errorf("got %s, %v; want it to hold %s", text, err, want)
	}
}
