// Package settings reads a version's TOML file into its modules' configurations.
// Its errors name the setting and never quote the file, which may hold secrets.
package settings

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/agent/decl"
)

// MaxSize is the size of the largest file.
const MaxSize = 1 << 20

// Values holds the checked settings of each module.
type Values struct {
	modules []*decl.Module
	tables  [][]byte
}

// Parse checks text against what the modules declare.
func Parse(text []byte, modules []*decl.Module) (*Values, error) {
	if len(text) > MaxSize {
		return nil, fmt.Errorf("settings: the file is larger than %d bytes", MaxSize)
	}
	var file map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &file); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := syntax.Position()
			return nil, fmt.Errorf("settings: line %d, column %d: %w", line, column, err)
		}
		return nil, fmt.Errorf("settings: %w", err)
	}

	v := &Values{modules: modules, tables: make([][]byte, len(modules))}
	var problems []error
	var names []string
	for i, m := range modules {
		names = append(names, m.Name)
		if err := v.read(i, file[m.Name]); err != nil {
			problems = append(problems, fmt.Errorf("settings of module %q: %w", m.Name, err))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(file)) {
		if !slices.Contains(names, name) {
			problems = append(problems, fmt.Errorf("settings: no module is named %q%s", name, suggest(name, names)))
		}
	}
	if err := errors.Join(problems...); err != nil {
		return nil, err
	}
	return v, nil
}

func (v *Values) read(module int, value any) (err error) {
	newConfig := v.modules[module].NewConfig
	if newConfig == nil {
		if value != nil {
			return errors.New("it takes none; declare it with placewell.DefineWith")
		}
		return nil
	}
	if value != nil {
		table, ok := value.(map[string]any)
		if !ok {
			return fmt.Errorf("they must be in a table, under [%s]", v.modules[module].Name)
		}
		if err := errors.Join(fit(&value, reflect.TypeOf(newConfig()), "")...); err != nil {
			return err
		}
		if v.tables[module], err = toml.Marshal(table); err != nil {
			return err
		}
	}
	_, err = v.For(module)
	return err
}

// For returns a new copy of a module's configuration, or nil if it takes none.
func (v *Values) For(module int) (any, error) {
	newConfig := v.modules[module].NewConfig
	if newConfig == nil {
		return nil, nil
	}
	config := newConfig()
	if c, ok := config.(interface{ Defaults() }); ok {
		c.Defaults()
	}
	if err := toml.NewDecoder(bytes.NewReader(v.tables[module])).DisallowUnknownFields().Decode(config); err != nil {
		if bad, ok := errors.AsType[*toml.DecodeError](err); ok && len(bad.Key()) > 0 {
			err = fmt.Errorf("%s: %w", strings.Join(bad.Key(), "."), err)
		}
		return nil, err
	}
	if c, ok := config.(interface{ Validate() error }); ok {
		return config, c.Validate()
	}
	return config, nil
}

// fit returns an error for each key in a value that t has no field for. TOML has no
// durations, so it replaces text such as "5s" that is meant for one with nanoseconds.
func fit(value *any, t reflect.Type, path string) (problems []error) {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
		t = t.Elem()
	}
	switch v := (*value).(type) {
	case string:
		if t == reflect.TypeFor[time.Duration]() {
			d, err := time.ParseDuration(v)
			if err != nil {
				return []error{fmt.Errorf(`%s must be a duration, such as "1m30s"`, strings.TrimSuffix(path, "."))}
			}
			*value = int64(d)
		}
	case []any:
		for i := range v {
			problems = append(problems, fit(&v[i], t, path)...)
		}
	case map[string]any:
		if t.Kind() == reflect.Map || t.Kind() == reflect.Struct {
			problems = fitTable(v, t, path)
		}
	}
	return problems
}

func fitTable(table map[string]any, t reflect.Type, path string) (problems []error) {
	for _, key := range slices.Sorted(maps.Keys(table)) {
		var inner reflect.Type
		if t.Kind() == reflect.Map {
			inner = t.Elem()
		} else if inner = fields(t)[strings.ToLower(key)]; inner == nil {
			hint := suggest(key, slices.Sorted(maps.Keys(fields(t))))
			problems = append(problems, fmt.Errorf("no setting is named %q%s", path+key, hint))
			continue
		}
		value := table[key]
		problems = append(problems, fit(&value, inner, path+key+".")...)
		table[key] = value
	}
	return problems
}

// fields returns the types of a struct's fields by their TOML names in lower case.
func fields(t reflect.Type) map[string]reflect.Type {
	types := map[string]reflect.Type{}
	for _, f := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(f.Tag.Get("toml"), ",")
		if name == "" && !f.Anonymous {
			name = f.Name
		}
		if f.IsExported() && name != "" && name != "-" {
			types[strings.ToLower(name)] = f.Type
		}
	}
	return types
}
