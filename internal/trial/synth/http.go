package synth

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

const idLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-"

var jsonType = []string{"application/json"}

// Answer serves a request that enters at the method. If it returns an error, it
// has written nothing, and the framework should report the failure.
func (m *Method) Answer(w http.ResponseWriter, r *http.Request) error { return m.answer(w, r, nil) }

func (m *Method) answer(w http.ResponseWriter, r *http.Request, flaw *Flaw) error {
	keyText, id := parameters(r.URL.RawQuery)
	key, err := strconv.ParseUint(keyText, 10, 62)
	if err != nil || id == "" || strings.Trim(id, idLetters) != "" {
		http.Error(w, "want ?key=NUMBER&id=TEXT, with letters, digits and - in the text", http.StatusBadRequest)
		return nil
	}
	reply, price, err := flaw.enter(r.Context(), m, int64(key), id)
	if err != nil {
		return err
	}
	w.Header()["Content-Type"] = jsonType
	_, _ = w.Write(reply.AppendJSON(make([]byte, 0, 80+96*len(reply.Counts)), m.Build.Label, price)) // the client has gone
	return nil
}

// parameters needs no unescaping, since a valid key or id has nothing to escape.
func parameters(query string) (key, id string) {
	for pair := range strings.SplitSeq(query, "&") {
		switch name, value, _ := strings.Cut(pair, "="); name {
		case "key":
			key = value
		case "id":
			id = value
		}
	}
	return key, id
}

// AppendJSON appends a request's answer. No name in a workload needs escaping.
func (r Reply) AppendJSON(b []byte, build string, price int64) []byte {
	b = append(append(append(b, `{"build":"`...), build...), `","digest":"`...)
	for shift := 60; shift >= 0; shift -= 4 {
		b = append(b, digits[r.Digest>>shift&15])
	}
	b = append(strconv.AppendInt(append(b, `","price":`...), price, 10), `,"counts":[`...)
	for i, c := range r.Counts {
		if i > 0 {
			b = append(b, ',')
		}
		for _, s := range [...]string{`{"table":"`, c.Table, `","key":"`, c.Key, `","op":"`, c.Op, `","count":`} {
			b = append(b, s...)
		}
		b = append(strconv.AppendInt(b, c.Count, 10), '}')
	}
	return append(b, "]}"...)
}

// Readers holds the function that reads a counter of each table.
type Readers map[string]func(ctx context.Context, key string) (int64, error)

// Answer serves "?table=T&key=A&key=B" with a JSON list of those counts. Errors
// are as for Method.Answer.
func (tables Readers) Answer(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	read, keys := tables[query.Get("table")], query["key"]
	if len(keys) > 0 && read == nil {
		http.Error(w, "no such table", http.StatusNotFound)
		return nil
	}
	counts, errs := make([]int64, len(keys)), make([]error, len(keys))
	var wg sync.WaitGroup
	for i, key := range keys {
		wg.Go(func() { counts[i], errs[i] = read(r.Context(), key) })
	}
	wg.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	w.Header()["Content-Type"] = jsonType
	_ = json.NewEncoder(w).Encode(counts) // the client has gone
	return nil
}
