package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

const idHeader = "Placewell-Request-Id"

// startProgram starts three machines, on which a program that fails on purpose is not rolled back.
func startProgram(t *testing.T, dir string) cluster {
	c := startEmpty(t, local.Options{Machines: 3})
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok("deploy", must.Get(filepath.Abs(dir)), "--judge-for", "0")
	return c
}

// awaitOutput runs a command until its output has all that is wanted.
func (c cluster) awaitOutput(args string, wanted ...string) {
	c.t.Helper()
	var out string
	defer func() { c.t.Logf("placewell %s\n%.3000s", args, out) }()
	must.Eventually(c.t, fmt.Sprintf("%s says %q", args, wanted), func() bool {
		out, _, _ = c.try(strings.Fields(args)...)
		return !slices.ContainsFunc(wanted, func(part string) bool { return !strings.Contains(out, part) })
	})
}

func TestWhyARequestFailed(t *testing.T) {
	t.Parallel()
	c := startProgram(t, "chain")
	gateway := c.Machines[0].Gateway
	response, err := fresh.Get(gateway + "/quote/rare")
	must.Pass(t, err)
	response.Body.Close()
	rare := response.Header.Get(idHeader)
	rareStory := []string{"failed, status 500", "version   1", "modules   front rates tax", "cause     quoting: no rate for Narnia",
		"gateway on " + c.Machines[0].Name, "handler of front on ", "tax.Levy on ", "the table of rates looks old"}
	c.awaitOutput("why "+rare, rareStory...)

	// The flood goes on until it has pushed its own first failure out of every machine's records.
	pooled := &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 8}}
	defer pooled.CloseIdleConnections()
	send(pooled, http.MethodGet, gateway+"/quote/flood", idHeader, "flood-1")
	c.awaitOutput("why flood-1", "handler of front on ", "over its quota")
	for round := 0; strings.Contains(c.ok("why", "flood-1"), "handler of front on "); round++ {
		if round == 50 {
			t.Fatal("the records have no bound")
		}
		var senders sync.WaitGroup
		for range 8 {
			senders.Go(func() {
				for range 250 {
					send(pooled, http.MethodGet, gateway+"/quote/flood")
				}
			})
		}
		senders.Wait()
	}
	c.awaitOutput("why "+rare, rareStory...)
	c.awaitOutput("why", rare, "over its quota")
	contains(t, c.ok("logs", "--contains", rare), "request failed", "no rate for Narnia")

	for _, each := range [][]string{
		{"own", "/quote/rare?own=1", "done, status 502", "cause     quoting: no rate for Narnia", "the handler answered: sorry"},
		{"late", "/brief/hang", "unknown, status 504", "modules   front rates tax", "deadline exceeded"},
		{"crash", "/quote/exit", "unknown, status 504", "call of tax.Levy, with no answer from ", "a process has crashed", "exit status 1"},
	} {
		send(fresh, http.MethodGet, gateway+each[1], "X-Request-Id", each[0])
		c.awaitOutput("why "+each[0], each[2:]...)
	}
	contains(t, c.fails("why", "never-sent"), "no machine that answered remembers")
	contains(t, c.fails("why", "not an ID"), "no gateway accepts")

	c.Machines[1].Kill()
	c.Machines[2].Pause()
	defer c.Machines[2].Resume()
	c.awaitOutput("why "+rare, "failed, status 500", "did not answer: "+c.Machines[1].Name+" "+c.Machines[2].Name)
}

func TestWhereTheTimeGoesAndWhatARecordHolds(t *testing.T) {
	t.Parallel()
	c := startProgram(t, "chain")
	// One request is enough.
	if a := send(fresh, http.MethodPost, c.Machines[0].Gateway+"/yearly/sleep", "Idempotency-Key", "k"); a.outcome != "done" {
		t.Fatal(a)
	}
	c.awaitOutput("latency yearly", "mean of 1 samples", "tax", "rates", "front", "(network)", "(store)", "(ledger)")
	routes := c.status().Routes
	spent := routes[slices.IndexFunc(routes, func(r admin.Route) bool { return r.Pattern == "/yearly/{how}" })].Time
	if tax := slices.IndexFunc(spent.Parts, func(p admin.TimePart) bool { return p.Module == "tax" }); spent.Parts[tax].MS < 400 {
		t.Errorf("the time went to %+v", spent.Parts)
	}
	contains(t, c.ok("status"), "MOST TIME IN", spent.Parts[0].Name()+" ")
	contains(t, c.fails("latency", "nowhere"), "no route")

	contains(t, c.ok("record", "tally", "sleep"), `"Levies": 1`)
	contains(t, c.ok("record", "tally", "sleep", "--json"), `"revision"`, `"current": true`)
	contains(t, c.ok("record", "tally"), `"sleep"`)
	contains(t, c.ok("export", "tally"), `{"key":"sleep","schema":0,"value":{`, `"Levies":1`)
	contains(t, c.fails("export", "tallies"), "no such table")
	contains(t, c.fails("record", "tally", "other"), `has no record with the key "other"`)
	contains(t, c.fails("record", "tallies"), "no such table")
	contains(t, c.fails("record", "~ledger", "k"), "no table can be named")
}

func TestABookingSurvivesACrashBetweenAnyTwoSteps(t *testing.T) {
	t.Parallel()
	c := startProgram(t, "crashing")
	book := func(client *http.Client, machine int, customer, id string) answer {
		url := c.Machines[machine].Gateway + "/bookings/lisbon?customer=" + customer
		return send(client, http.MethodPost, url, "Idempotency-Key", customer, idHeader, id)
	}
	// The first booking loses its gateway as well, which then records no end for its key.
	customers := []string{"hang-after-bank.Charge"}
	lost := make(chan answer)
	go func() { lost <- book(fresh, 2, customers[0], customers[0]) }()
	must.Eventually(t, "the booking hangs", func() bool { return strings.Contains(c.ok("logs"), "hanging") })
	c.Machines[2].Kill()
	t.Log(<-lost)
	var replaced []string
	for i, point := range []string{"before-ships.Reserve", "before-bank.Charge", "before-books.Record", "after-books.Record"} {
		// A request can be lost with the process or the machine that ended before it. It then opens no booking,
		// and its key stays unknown, so another customer takes its place. A booking is open until it is paid.
		id, tries := "exit-"+point, 0
		var customer string
		must.Eventually(t, id+" has been sent", func() bool {
			if tries++; tries > 1 {
				replaced = append(replaced, customer)
			}
			customer = fmt.Sprint(id, "_", tries)
			a := book(fresh, i%2, customer, customer)
			if a.outcome != "refused" && a.outcome != "unknown" {
				t.Fatalf("%s gave %v", customer, a)
			}
			return a.outcome == "unknown" && strings.Contains(c.ok("export", "open-bookings")+c.ok("export", "payments"), `"`+customer+`"`)
		})
		customers = append(customers, customer)
	}
	for _, customer := range customers {
		var a answer
		must.Eventually(t, customer+" has its answer", func() bool {
			a = book(fresh, 1, customer, "retry")
			return a.outcome == "done"
		})
		var place int
		if _, err := fmt.Sscanf(a.body, customer+" has place %d", &place); err != nil || a.status != http.StatusCreated {
			t.Fatalf("%s got %v", customer, a)
		}
		if paid := c.ok("export", "payments"); strings.Count(paid, `"`+customer+`"`) != 1 ||
			!strings.Contains(paid, `{"Cents":2500,"Customer":"`+customer+`"}`) {
			t.Errorf("%s has not paid just once: %s", customer, paid)
		}
		contains(t, c.ok("record", "receipts", fmt.Sprint("lisbon/", place)), `"Customer": "`+customer+`"`)
		contains(t, c.ok("lookup", customer), "done", "status 201")
	}
	if held := strings.Count(c.ok("record", "voyages", "lisbon"), `"k1.`); held != len(customers) {
		t.Errorf("%d places are held", held)
	}
	c.awaitOutput("logs", "exiting for")
	logs := c.ok("logs")
	for _, customer := range replaced {
		if strings.Contains(logs, "exiting for "+customer+".") {
			t.Errorf("%s reached its crash, and yet had no open booking", customer)
		}
	}
}
