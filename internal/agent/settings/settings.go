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

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/base/redact"
	"github.com/placewell/placewell/internal/base/textfile"
)

// MaxSize is the size of the largest file.
const MaxSize = 1 << 20

// Values holds the checked settings of each module.
type Values struct {
	*redact.Settings
	modules  []*decl.Module
	tables   [][]byte
	spelling spelling
}

// Parse checks text against what the modules declare.
func Parse(text []byte, modules []*decl.Module) (*Values, error) {
	if len(text) > MaxSize {
		return nil, fmt.Errorf("settings: the file is larger than %d bytes", MaxSize)
	}
	if Apart(text) {
		return nil, errUnresolved
	}
	var file map[string]any
	if err := toml.Unmarshal(textfile.Decode(text), &file); err != nil {
		// The parser's own errors quote parts of the file.
		problem := "this is not valid TOML; check that text is in quotes, and that each number and date is in range"
		if strings.Contains(err.Error(), " already ") {
			problem = "a key or a table is given twice"
		}
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := syntax.Position()
			return nil, fmt.Errorf("settings: line %d, column %d: %s", line, column, problem)
		}
		return nil, errors.New("settings: " + problem)
	}

	v := &Values{modules: modules, tables: make([][]byte, len(modules)), Settings: redact.SettingsOf(file, Names(modules)...)}
	v.spelling = spellingOf(textfile.Decode(text))
	v.spelling.markRounded(file)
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
	if t := reflect.TypeOf(newConfig()).Elem(); t.Kind() == reflect.Pointer {
		return fmt.Errorf("its open function must take them as a %s and not as a pointer, for which Defaults and Validate would not run", t.Elem())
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
			return errors.New("they hold a value that TOML cannot express")
		}
	}
	_, err = v.For(module)
	return err
}

// For returns a new copy of a module's configuration, or nil if it takes none.
func (v *Values) For(module int) (_ any, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = v.Hide(fmt.Errorf("checking them panicked: %v", value))
		}
	}()
	newConfig := v.modules[module].NewConfig
	if newConfig == nil {
		return nil, nil
	}
	config := newConfig()
	if c, ok := config.(interface{ Defaults() }); ok {
		c.Defaults()
	}
	v.spelling.dropDefaults(v.modules[module].Name, config)
	if err := toml.NewDecoder(bytes.NewReader(v.tables[module])).DisallowUnknownFields().Decode(config); err != nil {
		if bad, ok := errors.AsType[*toml.DecodeError](err); ok && len(bad.Key()) > 0 {
			return nil, fmt.Errorf("%s does not fit the type %T", bad.Key()[0], config)
		}
		return nil, fmt.Errorf("they do not fit the type %T", config)
	}
	if c, ok := config.(interface{ Validate() error }); ok {
		return config, v.Hide(c.Validate())
	}
	return config, nil
}
