//go:build scenarios

package scenario

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// lanesFile writes records for the program tariffs, of about 200 bytes each. A hundred have the same origin.
func (r *rig) lanesFile(rows int, note string) string {
	file := must.Have(os.Create(r.file("lanes.jsonl")))(r.t)
	defer file.Close()
	out := bufio.NewWriter(file)
	for n := range rows {
		fmt.Fprintf(out, `{"key":"lane-%d","schema":0,"value":{"Origin":"P%d","Destination":"NLRTM","Carrier":"Nordlinie","Currency":"EUR",`+
			`"Price":%d,"Fuel":310,"Days":31,"Changed":1700000000000000,"Note":"%-85s"}}`+"\n", n, n/100, 1000+n%9000, note)
	}
	must.Pass(r.t, out.Flush())
	return file.Name()
}

// metric returns a member's figure of that name, which must have only one series, or 0.
func metric(m *local.Member, name string) float64 {
	response, err := client.Get("http://" + m.Metrics + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	var value float64
	if found := regexp.MustCompile(`(?m)^placewell_` + name + `(?:{.*})? (.*)$`).FindSubmatch(page); found != nil {
		value, _ = strconv.ParseFloat(string(found[1]), 64)
	}
	return value
}

// copiesShow waits until every machine's copy gives a record with the phrase.
func (r *rig) copiesShow(key, phrase string) {
	r.t.Helper()
	for _, m := range r.Machines {
		must.Eventually(r.t, fmt.Sprintf("the copy on %s has %q in %s", m.Name, phrase, key), func() bool {
			got := send(m.Gateway + "/do/recent/" + key)
			return got.status == http.StatusOK && strings.Contains(got.body, phrase)
		})
	}
}

func (r *rig) setPrice(key string, price int) {
	r.t.Helper()
	must.Eventually(r.t, "the price is set", func() bool { return r.send(fmt.Sprint("/do/price/", key, "?to=", price)).status == http.StatusOK })
}

func (r *rig) copiedRecords() (counts []float64) {
	for _, m := range r.Machines {
		counts = append(counts, metric(m, "copied_records_total"))
	}
	return counts
}

func TestACopiedTableOutlivesVersionsAndFollowsEveryChange(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			o := local.Options{Machines: 2, Shards: 1, Lease: shortLease, ManagerFlags: []string{"--rollback-window=1s"}}
			if engine == "postgres" {
				server := postgres(t)
				o.Postgres, o.PostgresNoFailover = []string{server.URL(server.Address)}, true
			}
			r := newEmptyRig(t, o)
			deploy := func(name string, flags ...string) {
				must.Pass(t, r.deploy(r.binary(name), append(flags, "--judge-for", "0")...))
			}
			deploy("uncopied")
			r.ok("import", "lanes", r.lanesFile(3000, "SECRET"))
			if counts := r.copiedRecords(); slices.Max(counts) > 0 {
				t.Errorf("with no copied table, the nodes have copied %v records", counts)
			}

			deploy("tariffs")
			loaded := r.copiedRecords()
			if slices.Min(loaded) < 3000 {
				t.Errorf("the version was cut when the nodes had %v records", loaded)
			}
			r.copiesShow("lane-7", "Price:1007 ")
			deploy("uncopied")
			r.ok("rollback")
			r.copiesShow("lane-7", "Price:1007 ")
			if now := r.copiedRecords(); !slices.Equal(now, loaded) {
				t.Errorf("the nodes had copied %v records, and after a deploy and a rollback %v", loaded, now)
			}

			added := r.newShard("added")
			r.Shards = append(r.Shards, added)
			r.ok("shard", "add", addressesOf(added))
			for i, m := range r.Machines {
				m.Kill()
				r.setPrice("lane-7", i)
				r.start(m)
				r.copiesShow("lane-7", fmt.Sprintf("Price:%d ", i))
			}
			if engine == "embedded" {
				r.backUp("store", "store")
				r.setPrice("lane-7", 5)
				r.copiesShow("lane-7", "Price:5 ")
				r.empty(slices.Concat(r.Shards...)...)
				must.Pass(t, r.restore("store", "store"))
				r.copiesShow("lane-7", "Price:1 ")
			}

			deploy("tenths", "--allow-breaking")
			r.copiesShow("lane-8", "Price:10080 ")
			must.Eventually(t, "the sweep ends", func() bool {
				tables := r.ok("tables")
				if strings.Contains(tables, "due to be swept") {
					deploy("tenths")
				}
				return !strings.Contains(tables, "schema number 0")
			})
			shrinks := func(why string, most float64) {
				for _, m := range r.Machines {
					must.Eventually(t, why+" have left "+m.Name, func() bool { return metric(m, "copied_table_bytes") <= most })
				}
			}
			deploy("narrow")
			before := metric(r.Machines[0], "copied_table_bytes")
			deploy("narrow", "--erase", "lanes:Note", "--allow-breaking")
			shrinks("the erased values", before-3000*80)
			r.copiesShow("lane-8", "Price:10080 ")
			deploy("brief", "--expire", "lanes")
			shrinks("the expired records", 0)
			r.copiesShow("lane-8", "Price:0 ")
		})
	}
}

func TestATableThatIsTooLargeToCopyIsRefused(t *testing.T) {
	t.Parallel()
	r := newEmptyRig(t, local.Options{Machines: 1, Shards: 1, Lease: shortLease, ModuleMemoryMiB: 16})
	must.Pass(t, r.deploy(r.binary("tariffs"), "--judge-for", "0"))
	large := r.lanesFile(1200, strings.Repeat("x", 10_000))
	for n := 0; ; n++ {
		one := r.file("one.jsonl")
		must.Pass(t, os.WriteFile(one, fmt.Appendf(nil, `{"key":"large-%d","value":{"Note":"%s"}}`, n, strings.Repeat("x", 900<<10)), 0o600))
		if err := r.try("import", "lanes", one); err != nil {
			r.says(err, "nothing was imported", "take over 8 MiB together")
			break
		}
		must.Eventually(t, "the record is copied", func() bool { return metric(r.Machines[0], "copied_table_bytes") > float64((n+1)*900<<10) })
	}
	if got := r.send("/do/price/new?to=1"); !strings.Contains(got.body, "refused: the copied tables take over 8 MiB") {
		t.Errorf("a write to the full table gave %+v", got)
	}
	must.Eventually(t, "the operator is told", func() bool { return len(r.noticed("copied_table_full")) == 1 })
	r.copiesShow("new", "Price:0 ")

	must.Pass(t, r.deploy(r.binary("uncopied"), "--judge-for", "0"))
	r.ok("import", "lanes", large)
	r.says(r.deploy(r.binary("tariffs")), `table "lanes" is too large for state.Copied`, "8 MiB")
}

func TestAnImportIsCheckedFirstAndKeepsIndexesRight(t *testing.T) {
	t.Parallel()
	r := newEmptyRig(t, local.Options{Machines: 2, Shards: 1, Lease: shortLease})
	file := r.lanesFile(10_000, "")
	r.says(r.try("import", "lanes", file), "no version serves")
	must.Pass(t, r.deploy(r.binary("tariffs"), "--judge-for", "0"))
	r.says(r.try("import", "lames", file), `declares no table "lames"`)
	good := string(must.Get(os.ReadFile(file)))
	try := func(text string, flags ...string) error {
		must.Pass(t, os.WriteFile(file, []byte(text), 0o600))
		return r.try(append([]string{"import", "lanes", file}, flags...)...)
	}
	r.says(try(good+"\n"+`{"key":"lane-3","value":{}}`+"\n"+`{"key":"y","val`), "nothing was imported",
		`line 10002: line 4 has the key "lane-3" too`, "line 10003: it is not one whole JSON object")
	r.says(try("\n"), "the file has no records")
	if exported := r.ok("export", "lanes"); exported != "" {
		t.Errorf("bad files have left %.200s", exported)
	}

	// The process that the command has chosen is killed halfway, whichever that is.
	done := make(chan error)
	go func() { done <- try("\ufeff" + strings.ReplaceAll(good, "\n", "\r\n")) }()
	must.Eventually(t, "the import has begun", func() bool { return r.copiedRecords()[0] > 0 })
	for _, m := range r.Machines {
		m.Kill()
		r.start(m)
	}
	must.Pass(t, <-done)
	exported := r.ok("export", "lanes")
	if count := strings.Count(exported, "\n"); count != 10_000 {
		t.Errorf("the table has %d records", count)
	}
	moved := strings.ReplaceAll(exported, `"Origin":"P1"`, `"Origin":"moved"`)
	r.says(try(moved), "pass --replace")
	must.Pass(t, os.WriteFile(file, []byte(moved), 0o600))
	r.prints("0 records added, 100 replaced and 9900 unchanged", "import", "lanes", file, "--replace")
	for origin, want := range map[string]string{"P0": "100", "P1": "0", "moved": "100", "P99": "100"} {
		r.expectBody("/do/list/"+origin, want)
	}
	r.copiesShow("lane-100", "Origin:moved ")
	if audited := r.ok("audit"); !strings.Contains(audited, `; import into "lanes"`) {
		t.Errorf("no server has logged the import's writes:\n%s", audited)
	}
}
