package mirror

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
)

// A result is compared field by field. These are the names, which an operator gives to --expect-change:
//
//	status            the status, or that the request failed
//	header:NAME       a header or a trailer
//	answer            a body that is not a JSON object, and the length of an array
//	answer:a.b        a member of a JSON body, in all the items of any arrays on its way
//	write:TABLE       which records change, and write:TABLE.Field what they hold then
//	                  write:TABLE.(twice) is a second change to a record, whose result could not be learned
//	counter:NAME      by how much which keys change
//	send:TASK         how many are sent, send:TASK.Field their arguments, and delay:TASK when they are due
//	cancel:TASK       which keys are cancelled, and after how many of their sends

const (
	// A value that is deeper than maxDepth is a part of its parent. So is one whose name would be longer than maxName.
	maxDepth, maxName = 12, 100
	maxUnzipped       = 1 << 20
)

// fields maps each name to the sum of the digests of its values, so their order does not matter.
type fields map[string]uint64

// add is given a value with its place, which tells it from the others of its name.
func (f fields) add(name, place string, value any) {
	f[name] += xxhash.Sum64String(fmt.Sprintf("%q %T %#v", place, value, value))
}

// member returns the name of a field's member, or false if that would be too long.
func member(name, separator, key string) (_ string, fits bool) {
	return name + control.Within + separator + strings.ReplaceAll(key, control.Within, "?"), len(name)+len(key) < maxName
}

// addJSON adds the leaves of a decoded answer. The separator comes before the names of its members.
func (f fields) addJSON(name, separator, place string, value any, depth int) {
	switch v := value.(type) {
	case []any:
		if depth < maxDepth {
			f.add(name, place, len(v))
			for i, item := range v {
				f.addJSON(name, separator, place+" "+strconv.Itoa(i), item, depth+1)
			}
			return
		}
	case map[string]any:
		if depth < maxDepth {
			for key, part := range v {
				if inner, fits := member(name, separator, key); fits {
					f.addJSON(inner, ".", place, part, depth+1)
				} else {
					f.add(name, place+" "+key, part)
				}
			}
			return
		}
	}
	f.add(name, place, value)
}

// addAnswers leaves out all the bodies, and says why, if one is too long.
func addAnswers(all [3]fields, results [3]result, expects func(string) bool) scratch.Cause {
	var bodies [3][]byte
	for i := range results {
		if answer := &results[i].answer; answer.Outcome == relay.Done {
			bodies[i] = all[i].addHeader(answer)
		}
	}
	switch {
	case expects("answer"):
		return ""
	case slices.ContainsFunc(bodies[:], func(body []byte) bool { return len(body) > maxUnzipped }):
		return "its answer holds over 1 MiB"
	}
	for i := range results {
		if results[i].answer.Outcome == relay.Done {
			all[i].addBody(bodies[i])
		}
	}
	return ""
}

// addHeader returns the body, unzipped to just beyond maxUnzipped at most.
func (f fields) addHeader(answer *relay.Answer) (body []byte) {
	header := http.Header(maps.Collect(answer.Header.All))
	for name, values := range answer.Trailer {
		header[name] = slices.Concat(header[name], values)
	}
	for name, values := range header {
		// These follow from the body, or say nothing of the version.
		if name = http.CanonicalHeaderKey(name); name != "Content-Length" && name != "Etag" && name != "Date" && !strings.HasPrefix(name, "Placewell-") {
			f.add("header:"+strings.ToValidUTF8(name[:min(len(name), maxName)], "?"), "", values)
		}
	}
	if header.Get("Content-Encoding") == "gzip" {
		if zipped, err := gzip.NewReader(bytes.NewReader(answer.Body)); err == nil {
			if body, err := io.ReadAll(io.LimitReader(zipped, maxUnzipped+1)); err == nil {
				return body
			}
		}
	}
	return answer.Body
}

func (f fields) addBody(body []byte) {
	var value any = string(body)
	if json.Valid(body) {
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.UseNumber()
		_ = decoder.Decode(&value) // It is valid.
	}
	if _, isObject := value.(map[string]any); isObject {
		f.add("answer", "", nil)
	}
	f.addJSON("answer", ":", "", value, 0)
}

func (t *Trial) expects(field string) bool {
	return slices.ContainsFunc(t.Expected, func(named string) bool { return control.CoversField(named, field) })
}

// compare fills in the fields of a Round.
func (t *Trial) compare(results [3]result) (round Round) {
	expects := t.expects
	all, e := [3]fields{{}, {}, {}}, effectsOf(results, t.Stored)
	for i := range all {
		all[i].add(control.StatusField, "", results[i].status)
	}
	switch {
	case results[1].status == statusNoRoute:
		round.partly = "the new version has no such route"
	case !expects(control.StatusField) && (results[0].class() != results[1].class() || results[1].class() != results[2].class()):
		// All else follows from that, and the status decides.
	default:
		round.partly = addAnswers(all, results, expects)
		for i := range all {
			e.addTo(all[i], results[i].changes)
		}
		for space, mixed := range e.mixed {
			if mixed && !expects(nameOf(kv.Key{Space: space})) {
				round.partly = "the two versions write its records with different schema numbers"
			}
		}
	}
	names := maps.Clone(all[0])
	maps.Copy(names, all[1])
	maps.Copy(names, all[2])
	for _, name := range slices.Sorted(maps.Keys(names)) {
		// only reports whether the copy at i is the odd one. What is stored or sent has a schema, which alone says what is new there.
		only := func(i int) bool {
			return alone(name, all[i], all[(i+1)%3], all[(i+2)%3]) || e.hasAlone(name, all[i], all[(i+1)%3], all[(i+2)%3])
		}
		_, inFirst := all[0][name]
		_, inLast := all[2][name]
		switch {
		case expects(name):
		case only(1):
			round.differed = append(round.differed, name)
		case !inFirst && !inLast && !e.isStored(name):
			round.added = append(round.added, name)
		case only(0) || only(2):
			round.noise = append(round.noise, name)
		case inFirst && inLast && all[0][name] != all[2][name]:
			round.varied = append(round.varied, name)
		}
	}
	round.added = append(round.added, slices.DeleteFunc(slices.Sorted(maps.Keys(e.added)), expects)...)
	return round
}

// alone reports whether a and b both have a field, and one lacks it or differs from a value on which they agree.
func alone(name string, one, a, b fields) bool {
	value, inOne := one[name]
	inA, hasA := a[name]
	inB, hasB := b[name]
	return hasA && hasB && (!inOne || inA == inB && value != inA)
}
