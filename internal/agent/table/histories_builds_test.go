package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
)

// optional lists the fields that a build may have. Every struct but the outermost also has an ID.
var optional = []string{"A", "B", "In.A", "In.B", "List.A", "List.B", "Map.A", "Ptr.A"}

// A build is one declaration of the table. Amount's unit is ten times finer with each number.
type build struct {
	number uint64
	// fields says of each optional field that it has whether that is narrow, which is another type.
	fields map[string]bool
	rest   bool
	// older is how many earlier numbers it converts from.
	older  uint64
	oneWay bool
	*Declaration
}

func (b build) String() string {
	return fmt.Sprintf("{number %d, %v, rest %v, older %d, one way %v}", b.number, b.fields, b.rest, b.older, b.oneWay)
}

// successor returns a build that differs from b a little, whether or not the rules allow that.
func (b build) successor(r *rand.Rand) build {
	b.fields = maps.Clone(b.fields)
	for range r.IntN(3) {
		path := optional[r.IntN(len(optional))]
		_, has := b.fields[path]
		switch n := r.IntN(12); {
		case n < 2 && b.number < 4:
			b.number++
			b.older++
			b.oneWay = r.IntN(4) == 0
		case n < 4:
			b.older = r.Uint64N(b.older + 1)
		case n < 5:
			b.rest = r.IntN(4) > 0
		case n < 6 || !has:
			b.fields[path] = n < 6
		default:
			delete(b.fields, path)
		}
	}
	return b.declared()
}

func (b build) declared() build {
	t := b.structAt("")
	scale := func(by func(int64) int64) func(any) any {
		return func(value any) any {
			amount := reflect.ValueOf(value).Elem().FieldByName("Amount")
			amount.SetInt(by(amount.Int()))
			return value
		}
	}
	options := Options{Number: b.number, Private: true}
	for i := range b.older {
		c := Conversion{Old: t, New: t, Up: scale(func(n int64) int64 { return n * 10 }), Options: Options{Number: b.number - i - 1}}
		if i > 0 || !b.oneWay {
			c.Down = scale(func(n int64) int64 { return n / 10 })
		}
		options.From = append(options.From, c)
	}
	b.Declaration = Declare("t", t, options)
	return b
}

func (b build) structAt(prefix string) reflect.Type {
	var fields []reflect.StructField
	add := func(name string, t reflect.Type) { fields = append(fields, reflect.StructField{Name: name, Type: t}) }
	for _, name := range []string{"A", "B"} {
		if narrow, has := b.fields[prefix+name]; narrow {
			add(name, reflect.TypeFor[int32]())
		} else if has {
			add(name, reflect.TypeFor[int64]())
		}
	}
	if prefix == "" {
		add("Amount", reflect.TypeFor[int64]())
		add("In", b.structAt("In."))
		add("List", reflect.SliceOf(b.structAt("List.")))
		add("Map", reflect.MapOf(reflect.TypeFor[int](), b.structAt("Map.")))
		add("Ptr", reflect.PointerTo(b.structAt("Ptr.")))
		return reflect.StructOf(fields)
	}
	add("ID", reflect.TypeFor[int64]())
	if b.rest && prefix != "In." {
		add("Rest", restType)
	}
	return reflect.StructOf(fields)
}

// A cell is one number in a record: a field of the struct that has an ID.
type cell struct {
	path string
	id   int64
}

func (c cell) owner() cell {
	outer, _, _ := strings.Cut(c.path, ".")
	return cell{outer + ".ID", c.id}
}

// finest is the number whose unit the model uses.
const finest = 4

// view returns the cells of a value.
func (b build) view(value any) map[cell]int64 {
	cells := map[cell]int64{}
	look := func(prefix string, v reflect.Value) {
		var id int64
		if prefix != "" {
			id = v.FieldByName("ID").Int()
		}
		for f, field := range v.Fields() {
			if field.CanInt() {
				cells[cell{prefix + f.Name, id}] = field.Int()
			}
		}
	}
	v := reflect.ValueOf(value).Elem()
	look("", v)
	look("In.", v.FieldByName("In"))
	for _, name := range []string{"List", "Map"} {
		for _, elem := range v.FieldByName(name).Seq2() {
			look(name+".", elem)
		}
	}
	if p := v.FieldByName("Ptr"); !p.IsNil() {
		look("Ptr.", p.Elem())
	}
	for range finest - b.number {
		cells[cell{path: "Amount"}] *= 10
	}
	return cells
}

// change edits a value at random. With fine, it uses the precision of b's own unit.
func (b build) change(r *rand.Rand, value any, fine bool) {
	v := reflect.ValueOf(value).Elem()
	set := func(v reflect.Value) reflect.Value {
		if field := v.FieldByName([]string{"A", "B"}[r.IntN(2)]); field.IsValid() {
			field.SetInt(1 + r.Int64N(1000))
		}
		return v
	}
	fresh := func(t reflect.Type) reflect.Value {
		elem := reflect.New(t).Elem()
		elem.FieldByName("ID").SetInt(r.Int64())
		return set(elem)
	}
	set(v)
	set(v.FieldByName("In"))
	amount, step := v.FieldByName("Amount"), int64(1)
	for i := uint64(0); i < b.number && !fine; i++ {
		step *= 10
	}
	amount.SetInt(amount.Int() + step)

	list := v.FieldByName("List")
	list.Set(reflect.Append(list, fresh(list.Type().Elem())))
	r.Shuffle(list.Len(), reflect.Swapper(list.Interface()))
	list.SetLen(min(list.Len(), 3))
	set(list.Index(0))

	// The entries move to other keys.
	old := v.FieldByName("Map")
	entries, keys := reflect.MakeMap(old.Type()), r.Perm(3)
	for from, to := range keys {
		entry := old.MapIndex(reflect.ValueOf(from))
		if !entry.IsValid() || slices.Min(keys[:from+1]) == 2 {
			entry = fresh(old.Type().Elem())
		}
		entries.SetMapIndex(reflect.ValueOf(to), entry)
	}
	old.Set(entries)

	if p := v.FieldByName("Ptr"); p.IsNil() || r.IntN(4) == 0 {
		p.Set(fresh(p.Type().Elem()).Addr())
	}
}
