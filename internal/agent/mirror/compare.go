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
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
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
	f[name] += xxhash.Sum64String(fmt.Sprintf("%q %T %v", place, value, value))
}

// addTree adds the leaves of a decoded value. The names of its members begin with prefix.
func (f fields) addTree(name, prefix, place string, value any, depth int) {
	switch v := value.(type) {
	case []any:
		if depth < maxDepth {
			f.add(name, place, len(v))
			for i, item := range v {
				f.addTree(name, prefix, place+" "+strconv.Itoa(i), item, depth+1)
			}
			return
		}
	case map[string]any:
		if depth < maxDepth {
			for key, member := range v {
				if len(prefix)+len(key) > maxName {
					f.add(name, place+" "+key, member)
				} else {
					f.addTree(prefix+key, prefix+key+".", place, member, depth+1)
				}
			}
			return
		}
	}
	f.add(name, place, value)
}

func (f fields) addAnswer(answer *relay.Answer) {
	header := http.Header(maps.Collect(answer.Header.All))
	maps.Copy(header, answer.Trailer)
	for name, values := range header {
		// These follow from the body, or say nothing of the version.
		if name = http.CanonicalHeaderKey(name); name != "Content-Length" && name != "Etag" && name != "Date" && !strings.HasPrefix(name, "Placewell-") {
			f.add("header:"+strings.ToValidUTF8(name[:min(len(name), maxName)], "?"), "", values)
		}
	}
	body := answer.Body
	if header.Get("Content-Encoding") == "gzip" {
		if zipped, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
			body, _ = io.ReadAll(io.LimitReader(zipped, maxUnzipped)) // What could be read is compared.
		}
	}
	var value any = string(body)
	if json.Valid(body) {
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.UseNumber()
		_ = decoder.Decode(&value) // It is valid.
	}
	if _, isObject := value.(map[string]any); isObject {
		f.add("answer", "", nil)
	}
	f.addTree("answer", "answer:", "", value, 0)
}

// effects is what is known of the changes of a round's three copies together.
type effects struct {
	// copies counts those that changed each key. A key that only one did is taken to be random, and its name is not compared.
	copies map[kv.Key]int
	// schemas has the number in which each space was written, and mixed is set for one with several. Its fields do not correspond.
	schemas map[string]any
	mixed   map[string]bool
}

func effectsOf(results [3]result) effects {
	e := effects{map[kv.Key]int{}, map[string]any{}, map[string]bool{}}
	for _, r := range results {
		for _, c := range r.changes {
			e.copies[c.Key]++
			commands := commandsIn(c)
			if commands == nil {
				e.noteSchema(c.Key.Space, c.Value)
			}
			for _, command := range commands {
				e.noteSchema(c.Key.Space, command.Value)
			}
		}
	}
	return e
}

func (e effects) noteSchema(space string, value []byte) {
	if forms, err := table.Inspect(value, nil); err == nil {
		schema, known := e.schemas[space]
		e.schemas[space], e.mixed[space] = forms[0].Schema, e.mixed[space] || known && schema != forms[0].Schema
	}
}

// commandsIn returns the sends and cancellations for one key of a task, if c is those.
func commandsIn(c scratch.Change) []kv.LineCommand {
	if _, commanded := c.Key.CommandedLine(); !commanded {
		return nil
	}
	commands, _ := kv.ParseLineCommands(c.Value) // The copy's store has validated them.
	return commands
}

// fieldsOf gives a field that says what changed to every space that any of the copies changed, so that none counts as added.
func (e effects) fieldsOf(r *result) fields {
	f := fields{}
	if r.answer.Outcome == relay.Done {
		f.addAnswer(&r.answer)
	}
	for key := range e.copies {
		f[nameOf(key)] += 0
		if line, commanded := key.CommandedLine(); commanded {
			f[cancelField(line.Space)] += 0
		}
	}
	for _, c := range r.changes {
		e.addChange(f, c)
	}
	return f
}

func nameOf(key kv.Key) string {
	if kind, isTask := queue.KindOf(key.Space); isTask {
		return "send:" + kind
	}
	if counter, isCounter := strings.CutPrefix(key.Space, kv.CounterPrefix); isCounter {
		return "counter:" + counter
	}
	return "write:" + key.Space
}

func cancelField(space string) string {
	return "cancel:" + strings.TrimPrefix(space, queue.SpacePrefix)
}

func (e effects) addChange(f fields, c scratch.Change) {
	place := ""
	if e.copies[c.Key] > 1 {
		place = c.Key.Name
	}
	commands, sent := commandsIn(c), 0
	if commands == nil {
		e.addRecord(f, place, c)
	}
	for _, command := range commands {
		if command.Cancels() {
			f.add(cancelField(c.Key.Space), place, sent)
			continue
		}
		e.addRecord(f, place+" "+strconv.Itoa(sent), scratch.Change{Key: kv.Pin(c.Key.Space, 0, command.Name), Value: command.Value})
		sent++
	}
}

func (e effects) addRecord(f fields, place string, c scratch.Change) {
	name := nameOf(c.Key)
	if kind, isTask := queue.KindOf(c.Key.Space); isTask {
		if task, err := queue.Parse(c.Key, kv.Record{}); err == nil {
			f.add("delay:"+kind, "", task.Time.Time().Sub(task.Sent.Time()).Round(time.Second))
		}
	}
	f.add(name, place, [...]any{c.Added, c.Value == nil})
	if forms, err := table.Inspect(c.Value, nil); err == nil && !e.mixed[c.Key.Space] {
		f.addTree(name+".value", name+".", place, forms[0].Value, 0)
	}
}

// compare fills in the fields of a Round.
func compare(results [3]result, expected []string) (round Round) {
	var all [3]fields
	if results[0].status != results[1].status || results[1].status != results[2].status {
		// Everything else then follows from that.
		for i := range all {
			all[i] = fields{}
			all[i].add(control.StatusField, "", results[i].status)
		}
	} else {
		e := effectsOf(results)
		for i := range all {
			all[i] = e.fieldsOf(&results[i])
		}
	}
	names := maps.Clone(all[0])
	maps.Copy(names, all[1])
	for _, name := range slices.Sorted(maps.Keys(names)) {
		_, inFirst := all[0][name]
		_, inLast := all[2][name]
		switch {
		case slices.ContainsFunc(expected, func(e string) bool { return control.CoversField(e, name) }):
		case !inFirst && !inLast:
			round.added = append(round.added, name)
		case alone(name, all[1], all[0], all[2]):
			round.Differed = append(round.Differed, name)
		case alone(name, all[0], all[1], all[2]) || alone(name, all[2], all[0], all[1]):
			round.noise = append(round.noise, name)
		}
	}
	return round
}

// alone reports whether a and b both have a field, and one lacks it or differs from a value on which they agree.
func alone(name string, one, a, b fields) bool {
	value, inOne := one[name]
	inA, hasA := a[name]
	inB, hasB := b[name]
	return hasA && hasB && (!inOne || inA == inB && value != inA)
}
