package mirroring

import (
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/queue"
)

// unfit says why no route can be tried, if none can.
func unfit(old, next *control.Release) string {
	switch {
	case next.Program.Release < release.Current:
		return fmt.Sprintf("it is built with %s", next.Program.Release)
	case len(next.Program.Contained) == 0:
		return "no module is Contained"
	case old.Program.Release < release.Current:
		return fmt.Sprintf("version %d is built with %s", old.Version, old.Program.Release)
	}
	return ""
}

func uncontained(program *control.Program, r control.Route) string {
	if slices.Contains(program.Contained, r.Module) {
		return ""
	}
	return "module " + program.ModuleName(r.Module) + " is not Contained"
}

// newEffects returns the fields of the tables and tasks that only the new version declares.
func newEffects(old, next *control.Program) (fields []string) {
	for _, t := range next.Tables {
		if slices.ContainsFunc(old.Tables, func(o schema.Table) bool { return o.Name == t.Name }) {
			continue
		}
		if kind, isTask := queue.KindOf(t.Name); isTask {
			fields = append(fields, "send:"+kind, "delay:"+kind, "cancel:"+kind)
		} else {
			fields = append(fields, "write:"+t.Name)
		}
	}
	return fields
}

// barred names the modules that the old version has, and that only one of the two declares Contained.
func barred(old, next *control.Program) (names []string) {
	for i := range old.Modules {
		name := old.ModuleName(i)
		if slices.Contains(old.Contained, i) != slices.ContainsFunc(next.Contained, func(j int) bool { return next.ModuleName(j) == name }) {
			names = append(names, name)
		}
	}
	return names
}

// storedForms describes the schemas that both versions have, if their records' bytes would not say what is a map or what is new.
func storedForms(old, next *control.Program) (forms []control.StoredForm) {
	for _, t := range next.Tables {
		at := slices.IndexFunc(old.Tables, func(o schema.Table) bool { return o.Name == t.Name })
		if at < 0 {
			continue
		}
		for _, was := range old.Tables[at].Forms {
			if i := slices.IndexFunc(t.Forms, func(f schema.Form) bool { return f.Number == was.Number }); i >= 0 {
				form := control.StoredForm{Table: t.Name, Number: was.Number, Fields: t.Forms[i].Fields, Added: addedPaths(was.Fields, t.Forms[i].Fields)}
				if len(form.Added) > 0 || slices.ContainsFunc(form.Fields, func(f schema.Field) bool { return strings.Contains(f.Type, "map[") }) {
					forms = append(forms, form)
				}
			}
		}
	}
	return forms
}

func addedPaths(old, next []schema.Field) (paths []string) {
	had := map[string]bool{}
	for _, f := range old {
		had[f.Path] = true
	}
	for _, f := range next {
		if !had[f.Path] {
			paths = append(paths, f.Path)
		}
	}
	return paths
}
