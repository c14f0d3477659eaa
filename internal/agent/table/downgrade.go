package table

import (
	"bytes"
	"reflect"
)

// A conversion back to an older form should take from `previous` what the newer form
// lacks. Where it does not, each write would erase that, although a rollback or a version
// that still runs needs it. So the result is merged with the form that it replaces.
//
// A part keeps its stored value only if the write did not change what the conversion
// gives for it, and the newer form reads the same either way. The first condition spares
// a part that is derived from others. The second spares one that gives meaning to others,
// such as the unit of an amount.

// maxTrials bounds the parts that are tried one by one, when not all of them can be kept.
const maxTrials = 32

// downgrade converts value from the form d.forms[i] to the next older one, for a record that has forms.
func (d *Declaration) downgrade(i int, value any, forms []form) (any, error) {
	stored := find(forms, d.forms[i+1].ID)
	if stored.data == nil {
		return d.conversions[i].Down(value, nil), nil
	}
	previous, err := d.forms[i+1].decode(stored.data)
	if err != nil {
		return nil, err
	}
	result := d.conversions[i].Down(value, previous)
	var before any // the newer form of previous
	if newer := find(forms, d.forms[i].ID); newer.current && stored.current {
		before, err = d.forms[i].decode(newer.data)
	} else {
		before, err = d.upgradeForm(forms, i+1, i)
	}
	if err != nil {
		return nil, err
	}
	unchanged := d.conversions[i].Down(before, previous)
	if reflect.DeepEqual(unchanged, previous) {
		return result, nil // The conversion loses nothing.
	}
	return d.restore(i, value, result, unchanged, previous), nil
}

// restore returns result with as many parts of previous as leave its newer form the same.
func (d *Declaration) restore(i int, value, result, unchanged, previous any) any {
	meaning := d.meaning(i, result, value)
	try := func(keep func(part int) bool) (merged any, parts int, ok bool) {
		m := merger{keep: keep}
		merged = m.merge(reflect.ValueOf(result), reflect.ValueOf(unchanged), reflect.ValueOf(previous)).Interface()
		return merged, m.parts, meaning != nil && bytes.Equal(d.meaning(i, merged, value), meaning)
	}
	all, parts, ok := try(func(int) bool { return true })
	if ok {
		return all
	}
	best, kept := result, map[int]bool{}
	for part := range min(parts, maxTrials) {
		kept[part] = true
		merged, _, ok := try(func(part int) bool { return kept[part] })
		if kept[part] = ok; ok {
			best = merged
		}
	}
	return best
}

// meaning returns the encoded newer form of older, or nil if it has none.
func (d *Declaration) meaning(i int, older, newer any) (data []byte) {
	// A merged value is none that the program made, so the conversion may panic on it.
	defer func() { _ = recover() }()
	data, _ = d.forms[i].encode(d.conversions[i].Up(older, newer))
	return data
}

// A merger numbers the parts that a conversion has lost, and puts back those that keep names.
type merger struct {
	keep  func(part int) bool
	parts int
}

// merge changes none of its arguments, which may share memory with the program's value.
func (m *merger) merge(result, unchanged, previous reflect.Value) reflect.Value {
	t := result.Type()
	whole := t == timeType || t == bigIntType || marshallerOf(t) != nil
	switch {
	case alike(unchanged, previous):
	case !whole && t.Kind() == reflect.Struct:
		return m.mergeFields(result, unchanged, previous)
	case t.Kind() == reflect.Pointer && !result.IsNil() && !unchanged.IsNil() && !previous.IsNil():
		merged := reflect.New(t.Elem())
		merged.Elem().Set(m.merge(result.Elem(), unchanged.Elem(), previous.Elem()))
		return merged.Convert(t)
	case alike(result, unchanged):
		if m.parts++; m.keep(m.parts - 1) {
			return previous
		}
	case !whole && t.Kind() == reflect.Map && result.Len() > 0:
		return m.mergeEntries(result, unchanged, previous)
	case !whole && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) && result.Len() > 0 && unchanged.Len() == previous.Len():
		return m.mergeElements(result, unchanged, previous)
	}
	return result
}

func (m *merger) mergeFields(result, unchanged, previous reflect.Value) reflect.Value {
	merged := reflect.New(result.Type()).Elem()
	merged.Set(result)
	fields, _ := storedFields(result.Type(), "") // The declaration has checked them.
	for _, f := range fields {
		merged.FieldByIndex(f.index).Set(m.merge(result.FieldByIndex(f.index), unchanged.FieldByIndex(f.index), previous.FieldByIndex(f.index)))
	}
	return merged
}

// mergeEntries counts a map as one part, since its entries have no order to number them by.
func (m *merger) mergeEntries(result, unchanged, previous reflect.Value) reflect.Value {
	if m.parts++; !m.keep(m.parts - 1) {
		return result
	}
	merged, all := reflect.MakeMapWithSize(result.Type(), result.Len()), merger{keep: func(int) bool { return true }}
	for key, entry := range result.Seq2() {
		if u, p := unchanged.MapIndex(key), previous.MapIndex(key); u.IsValid() && p.IsValid() {
			entry = all.merge(entry, u, p)
		}
		merged.SetMapIndex(key, entry)
	}
	return merged
}

// mergeElements pairs the elements of a list by their places, counted from its start up to the
// first change and from its end back to the last. If the length is the same, it also pairs those
// between that are equal in place, or the only one between. Nothing says which others are the same.
func (m *merger) mergeElements(result, unchanged, previous reflect.Value) reflect.Value {
	n, was := result.Len(), unchanged.Len()
	head, tail := 0, 0
	for head < min(n, was) && alike(result.Index(head), unchanged.Index(head)) {
		head++
	}
	for head+tail < min(n, was) && alike(result.Index(n-1-tail), unchanged.Index(was-1-tail)) {
		tail++
	}
	merged := reflect.New(result.Type()).Elem()
	if result.Kind() == reflect.Slice {
		merged.Set(reflect.MakeSlice(result.Type(), n, n))
	}
	for i := range n {
		element, from := result.Index(i), i
		if i >= n-tail {
			from += was - n
		}
		if i < head || i >= n-tail || n == was && (head+tail == n-1 || alike(element, unchanged.Index(i))) {
			element = m.merge(element, unchanged.Index(from), previous.Index(from))
		}
		merged.Index(i).Set(element)
	}
	return merged
}

func alike(a, b reflect.Value) bool { return reflect.DeepEqual(a.Interface(), b.Interface()) }
