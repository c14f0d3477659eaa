package table

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
)

// A conversion should take from `previous` what the other form lacks. Where it does not, each
// write by the other version would erase that. So its result is merged with the form that it
// replaces, and a write is refused if that cannot be relied on.
//
// A part keeps its stored value only if the write did not change what the conversion gives
// for it, and the other form reads the same either way. The first condition spares a part
// that is derived from others. The second spares one that gives meaning to others, such as
// the unit of an amount. Both need the value from before the write, which is never guessed.

// A crossing is one direction of a two-way conversion. It works on encoded values, and decodes
// them afresh for each call, so a conversion that edits its arguments does no harm.
type crossing struct {
	from, to      *format
	convert, back func(from, previous any) any
}

// up returns the crossing from the form d.forms[i+1] to d.forms[i].
func (d *Declaration) up(i int) crossing {
	return crossing{d.forms[i+1], d.forms[i], d.conversions[i].Up, d.conversions[i].Down}
}

func (c crossing) reverse() crossing { return crossing{c.to, c.from, c.back, c.convert} }

// run applies the program's conversion. Previous may be nil.
func (c crossing) run(from, previous []byte) ([]byte, error) {
	value, err := c.from.decode(from)
	if err == nil {
		value, err = convert(c.convert, value, c.to, previous)
	}
	if err != nil {
		return nil, err
	}
	return c.to.encode(value)
}

// try is run for a value that the program did not ask to convert. It returns nil if that fails or panics.
func (c crossing) try(from, previous []byte) (data []byte) {
	defer func() { _ = recover() }()
	data, _ = c.run(from, previous)
	return data
}

// convert turns value into the form to, whose stored value is previous, or nil.
func convert(conversion func(from, previous any) any, value any, to *format, previous []byte) (any, error) {
	if previous == nil {
		return conversion(value, nil), nil
	}
	decoded, err := to.decode(previous)
	if err != nil {
		return nil, err
	}
	return conversion(value, decoded), nil
}

// upgrade converts value from the form d.forms[i+1] to the next newer one, for a record that has forms.
func (d *Declaration) upgrade(i int, value any, forms []form) (any, error) {
	up := d.up(i)
	previous := find(forms, up.to.ID)
	if up.back == nil || up.tie(forms).find(forms) == nil {
		return convert(up.convert, value, up.to, previous.data)
	}
	older, err := up.from.encode(value)
	if err != nil {
		return nil, err
	}
	newer, err := up.run(older, previous.data)
	if err != nil {
		return nil, err
	}
	return up.to.decode(up.mergeUp(older, newer, forms))
}

// mergeUp returns newer, which was converted from older, with the parts of the record's newer form that this lost.
func (c crossing) mergeUp(older, newer []byte, forms []form) []byte {
	tie := c.tie(forms)
	base := tie.find(forms)
	if base == nil {
		return newer
	}
	unchanged, previous := c.follow(tie.detour().find(forms), c.try(base, tie.newer.data), tie.newer.data)
	merged, _ := c.restore(older, newer, unchanged, previous, func(newer []byte) []byte { return c.reverse().try(newer, older) })
	return merged
}

// downgrade converts newer from the form d.forms[i] to the next older one, for a record that has forms.
// It also reports whether up gives newer back from the result, so that newer needs no base.
func (d *Declaration) downgrade(i int, newer []byte, forms []form) (older []byte, whole bool, err error) {
	up, down := d.up(i), d.up(i).reverse()
	previous, before := find(forms, down.to.ID), find(forms, up.to.ID)
	if older, err = down.run(newer, previous.data); err != nil {
		return nil, false, err
	}
	if previous.data != nil {
		if !before.refreshed && (!before.current || !previous.current) {
			before.data = up.mergeUp(previous.data, up.try(previous.data, before.data), forms)
		}
		unchanged := down.try(before.data, previous.data)
		var lists []string
		older, lists = down.restore(newer, older, unchanged, previous.data, func(older []byte) []byte { return up.try(older, newer) })
		if field := down.dropsFromList(before.data, unchanged, previous.data, lists); field != "" {
			return nil, false, down.refusal(field)
		}
	}
	// The older version cannot be stopped from rearranging a list, so up must be able to follow any change.
	again := up.try(older, newer)
	if field := up.dropsFromList(older, again, newer, []string{""}); field != "" {
		return nil, false, up.refusal(field)
	}
	return older, up.to.same(again, newer), nil
}

func (c crossing) refusal(field string) error {
	return fmt.Errorf("nothing was written, because the conversion from %s would lose %s%s; "+
		"it must find each element of the list in `previous`, and take that field from it", c.from.Label, c.to.typ, field)
}

// restore returns result, which was converted from source, with as many parts of previous as
// leave its meaning the same. Unchanged is what the conversion gives without the write. It also
// returns the paths of the lists that it could not keep. An input that could not
// be made is nil, and then nothing is restored.
func (c crossing) restore(source, result, unchanged, previous []byte, meaning func([]byte) []byte) (_ []byte, lists []string) {
	if bytes.Equal(unchanged, previous) {
		return result, nil // The conversion loses nothing.
	}
	r, u, p := c.to.valueOf(result), c.to.valueOf(unchanged), c.to.valueOf(previous)
	if !r.IsValid() || !u.IsValid() || !p.IsValid() {
		return result, nil
	}
	meant, decided := meaning(result), c.decided(source, result, previous)
	// try merges the parts that keep allows. If the other form then reads otherwise, it returns where.
	try := func(keep func(string) bool) (m *merger, merged []byte, upset []string) {
		m = &merger{keep: keep, decided: decided}
		value := reflect.New(c.to.typ)
		value.Elem().Set(m.merge("", r, u, p))
		merged, _ = c.to.encode(value.Interface())
		means := meaning(merged)
		if c.from.same(means, meant) || c.from.same(means, source) {
			return m, merged, nil
		}
		return m, nil, differences("", c.from.valueOf(means), c.from.valueOf(meant))
	}
	all, merged, _ := try(func(string) bool { return true })
	if merged != nil {
		return merged, all.unkept
	}
	none, _, _ := try(func(string) bool { return false })
	lists = none.unkept
	var kept []string
	keepInGroups(none.offered, func(paths ...string) []string {
		paths = slices.Concat(kept, paths)
		m, merged, upset := try(func(path string) bool { return slices.Contains(paths, path) })
		if merged != nil {
			result, kept, lists = merged, paths, m.unkept
		}
		return upset
	})
	return result, lists
}

// keepInGroups offers each path to keep, which refuses by returning the parts of the other form that would
// change. Paths that upset the same part, as an amount and its unit do, are then offered together.
func keepInGroups(paths []string, keep func(...string) []string) {
	upsetBy := map[string][]string{}
	var parts []string
	for _, path := range paths {
		for _, part := range keep(path) {
			parts, upsetBy[part] = including(parts, part), append(upsetBy[part], path)
		}
	}
	for _, part := range parts {
		keep(upsetBy[part]...)
	}
}

// valueOf decodes data, or returns the zero Value.
func (f *format) valueOf(data []byte) reflect.Value {
	value, err := f.decode(data)
	if err != nil {
		return reflect.Value{}
	}
	return reflect.ValueOf(value).Elem()
}

// same reports whether a and b encode one value. A type's own methods may encode it in several ways.
func (f *format) same(a, b []byte) bool {
	if a == nil || b == nil {
		return false
	}
	if !f.marshals || bytes.Equal(a, b) {
		return bytes.Equal(a, b)
	}
	x, y := f.valueOf(a), f.valueOf(b)
	return x.IsValid() && y.IsValid() && alike(x, y)
}
