package mirror

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/store/scratch"
)

// effects is what is known of the changes of a round's three copies together.
type effects struct {
	forms []control.StoredForm
	// copies counts those that changed each key. A new key that only one made is taken to be random, and its name is not compared.
	copies map[kv.Key]int
	// before has the records that were there already. Each copy is compared in what it leaves of them, even if it changes nothing.
	before map[kv.Key][]byte
	// schemas has the number in which each space was written, and mixed is set for one with several. Its fields do not correspond.
	schemas map[string]any
	mixed   map[string]bool
	// holding counts the copies that leave a value in each space, by its field. Added has the fields met that the old version does not declare.
	holding map[string]int
	added   map[string]bool
}

func effectsOf(results [3]result, forms []control.StoredForm) *effects {
	e := &effects{forms, map[kv.Key]int{}, map[kv.Key][]byte{}, map[string]any{}, map[string]bool{}, map[string]int{}, map[string]bool{}}
	for _, r := range results {
		for _, c := range r.changes {
			if e.copies[c.Key]++; c.Before != nil {
				e.before[c.Key] = c.Before
			}
		}
	}
	for _, r := range results {
		holds := map[string]bool{}
		for _, c := range e.withUnchanged(r.changes) {
			commands := commandsIn(c)
			if commands == nil {
				commands = []kv.LineCommand{{Value: c.Value}}
			}
			for _, command := range commands {
				if e.noteSchema(c.Key.Space, command.Value) {
					holds[nameOf(c.Key)] = true
				}
			}
		}
		for name := range holds {
			e.holding[name]++
		}
	}
	return e
}

func (e *effects) withUnchanged(changes []scratch.Change) []scratch.Change {
	all := slices.Clip(changes)
	for key, value := range e.before {
		if !slices.ContainsFunc(changes, func(c scratch.Change) bool { return c.Key == key }) {
			all = append(all, scratch.Change{Key: key, Before: value, Value: value})
		}
	}
	return all
}

func (e *effects) noteSchema(space string, value []byte) (isRecord bool) {
	forms, err := table.Inspect(value, nil)
	if err == nil {
		schema, known := e.schemas[space]
		e.schemas[space], e.mixed[space] = forms[0].Schema, e.mixed[space] || known && schema != forms[0].Schema
	}
	return err == nil
}

// commandsIn returns the sends and cancellations for one key of a task, if c is those.
func commandsIn(c scratch.Change) []kv.LineCommand {
	if _, commanded := c.Key.CommandedLine(); !commanded {
		return nil
	}
	commands, _ := kv.ParseLineCommands(c.Value) // The copy's store has validated them.
	return commands
}

// addTo gives a field that says what changed to every space that any of the copies changed, so that none counts as added.
func (e *effects) addTo(f fields, changes []scratch.Change) {
	for key := range e.copies {
		f[nameOf(key)] += 0
		if line, commanded := key.CommandedLine(); commanded {
			f[cancelField(line.Space)] += 0
		}
	}
	for _, c := range e.withUnchanged(changes) {
		e.addChange(f, c)
	}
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

func (e *effects) addChange(f fields, c scratch.Change) {
	place := ""
	if e.copies[c.Key] > 1 || c.Before != nil {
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

func (e *effects) addRecord(f fields, place string, c scratch.Change) {
	name := nameOf(c.Key)
	if kind, isTask := queue.KindOf(c.Key.Space); isTask {
		if task, err := queue.Parse(c.Key, kv.Record{}); err == nil {
			f.add("delay:"+kind, "", task.Time.Time().Sub(task.Sent.Time()).Round(time.Second))
		}
	}
	f.add(name, place, [...]any{c.Added, c.Value == nil})
	forms, err := table.Inspect(c.Value, nil)
	switch {
	case err != nil:
		f.add(name, place, c.Value)
	case !e.mixed[c.Key.Space]:
		var root *layout
		if at := slices.IndexFunc(e.forms, func(s control.StoredForm) bool { return s.Table == c.Key.Space && forms[0].Schema == s.Number }); at >= 0 {
			root = layoutOf(e.forms[at])
		}
		e.addStored(f, name, name+control.Within+".value", place, forms[0].Value, root, 0)
	}
}

// addStored adds the leaves of a decoded record, whose layout may be nil. Its fields lie within outer, and anything else is the field own.
func (e *effects) addStored(f fields, outer, own, place string, value any, l *layout, depth int) {
	switch v := value.(type) {
	case []any:
		if depth < maxDepth {
			f.add(own, place, len(v))
			for i, item := range v {
				e.addStored(f, outer, own, place+" "+strconv.Itoa(i), item, l.element(), depth+1)
			}
			return
		}
	case map[string]any:
		if depth < maxDepth {
			for key, part := range v {
				switch inner, fits := member(outer, ".", key); {
				case l.element() != nil: // It is a map, whose keys are a part of its value.
					f.add(own, place, key)
					e.addStored(f, outer, own, place+" "+strconv.Quote(key), part, l.element(), depth+1)
				case l.member(key).isAdded():
					e.added[inner] = true
				case fits:
					e.addStored(f, inner, inner, place, part, l.member(key), depth+1)
				default:
					f.add(own, place+" "+key, part)
				}
			}
			return
		}
	}
	f.add(own, place, value)
}

// isStored reports whether a field lies within what is written or sent.
func (e *effects) isStored(name string) bool {
	space, _, _ := strings.Cut(name, control.Within)
	return e.holding[space] > 0
}

// hasAlone reports whether one copy stores a field that the records of the other two leave out, as they may one that is empty.
func (e *effects) hasAlone(name string, one, a, b fields) bool {
	space, _, _ := strings.Cut(name, control.Within)
	_, inOne := one[name]
	_, inA := a[name]
	_, inB := b[name]
	return inOne && !inA && !inB && e.holding[space] == 3
}
