package settings

import (
	"encoding"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// fit returns an error for each part of a value that t cannot hold, or that could be meant in two ways.
// TOML has no durations, so it replaces text such as "5s" that is meant for one with nanoseconds.
func fit(value *any, t reflect.Type, path string) (problems []error) {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	list, isList := (*value).([]any)
	table, isTable := (*value).(map[string]any)
	_, isRounded := (*value).(rounded)
	switch {
	case t == reflect.TypeFor[time.Duration]():
		text, _ := (*value).(string)
		d, err := time.ParseDuration(text)
		if err != nil && *value != int64(0) {
			return []error{fmt.Errorf(`%s must be a duration with a unit, in quotes, such as "1m30s"`, path)}
		}
		*value = int64(d)
	case isList && t.Kind() == reflect.Array && len(list) != t.Len():
		return []error{fmt.Errorf("%s must be a list of exactly %d items", path, t.Len())}
	case isList && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array):
		for i := range list {
			problems = append(problems, fit(&list[i], t.Elem(), path)...)
		}
	case isTable && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array):
		return []error{fmt.Errorf("%s must be a list, in square brackets or under [[double]] headers", path)}
	case isRounded && reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return []error{fmt.Errorf("%s has more digits than a TOML number keeps; put it in quotes", path)}
	case isTable && t.Kind() == reflect.Struct:
		return fitStruct(table, t, path)
	case isTable && t.Kind() == reflect.Map:
		return fitMap(table, t, path)
	case t == reflect.TypeFor[time.Time]() && isLocalTime(*value):
		return []error{fmt.Errorf("%s needs a time zone, as in 2030-01-31T09:00:00Z; without one, each machine would use its own", path)}
	default:
		if _, ok := convert(*value, t); !ok {
			return []error{fmt.Errorf("%s must be %s", path, describe(t))}
		}
	}
	return problems
}

func fitStruct(table map[string]any, t reflect.Type, path string) (problems []error) {
	if path != "" {
		path += "."
	}
	byName, spelled := fields(t), map[string]string{}
	names := slices.Sorted(maps.Keys(byName))
	for _, key := range slices.Sorted(maps.Keys(table)) {
		switch matches := matching(byName, key); {
		case len(matches) == 0:
			problems = append(problems, fmt.Errorf("no setting is named %q%s", path+key, strings.ToLower(suggest(key, names))))
		case len(matches) > 1:
			problems = append(problems, fmt.Errorf("%q could be any of %s; match the case of one", path+key, strings.Join(matches, ", ")))
		case spelled[matches[0]] != "":
			problems = append(problems, fmt.Errorf("%q and %q are the same setting; keep one", path+spelled[matches[0]], path+key))
		default:
			spelled[matches[0]] = key
			value := table[key]
			problems = append(problems, fit(&value, byName[matches[0]].Type, path+key)...)
			table[key] = value
		}
	}
	return problems
}

// fitMap names no key in its errors, since the keys of a map are part of its value.
func fitMap(table map[string]any, t reflect.Type, path string) []error {
	keys := map[string]any{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		value := table[key]
		if problems := fit(&value, t.Elem(), path+".*"); len(problems) > 0 {
			return problems
		}
		table[key], keys[key] = value, true
	}
	switch converted, ok := convert(keys, reflect.MapOf(t.Key(), reflect.TypeFor[bool]())); {
	case !ok:
		return []error{fmt.Errorf("each key of %s must be %s", path, describe(t.Key()))}
	case converted.Len() < len(keys):
		return []error{fmt.Errorf("two keys of %s mean the same; keep one", path)}
	}
	return nil
}

func isLocalTime(value any) bool {
	switch value.(type) {
	case toml.LocalDate, toml.LocalDateTime, toml.LocalTime:
		return true
	}
	return false
}

// convert decodes one value as a t. It drops the decoder's error, and any panic of t's own, since those quote the value.
func convert(value any, t reflect.Type) (converted reflect.Value, ok bool) {
	defer func() { _ = recover() }()
	holder := reflect.New(reflect.StructOf([]reflect.StructField{{Name: "Value", Type: t}}))
	text, err := toml.Marshal(map[string]any{"Value": value})
	return holder.Elem().Field(0), err == nil && toml.Unmarshal(text, holder.Interface()) == nil
}

// describe says what a value must be to fit t.
func describe(t reflect.Type) string {
	switch zero := reflect.Zero(t); {
	case reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return "a valid " + t.String()
	case zero.CanInt() || zero.CanUint():
		return "a whole number, without quotes, that fits the type " + t.Kind().String()
	case zero.CanFloat():
		return "a number, without quotes, that fits the type " + t.Kind().String()
	}
	switch t.Kind() {
	case reflect.Bool:
		return "true or false, without quotes"
	case reflect.String:
		return "text, in quotes"
	case reflect.Slice, reflect.Array:
		return "a list, in square brackets"
	case reflect.Struct, reflect.Map:
		return "a table"
	}
	return "a " + t.String()
}

// matching returns the names of the fields that a key may mean.
func matching(byName map[string]reflect.StructField, key string) []string {
	if _, exact := byName[key]; exact {
		return []string{key}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(byName)), func(name string) bool { return !strings.EqualFold(name, key) })
}

// fields returns a struct's fields by their TOML names.
func fields(t reflect.Type) map[string]reflect.StructField {
	byName := map[string]reflect.StructField{}
	for _, f := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(f.Tag.Get("toml"), ",")
		if name == "" && !f.Anonymous {
			name = f.Name
		}
		if f.IsExported() && name != "" && name != "-" {
			byName[name] = f
		}
	}
	return byName
}
