package schema

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

var (
	// ErrUnreadable marks a binary that could meet a record which it cannot read, or write back whole.
	ErrUnreadable = errors.New("this binary does not fit what the store may hold")
	// ErrBreaking marks a change that needs the operator's consent.
	ErrBreaking = errors.New("breaking schema change")
	// ErrRemoved marks a binary that would bring back the values of a removed field.
	ErrRemoved = errors.New("a removed field would return")
)

// Consent is what the operator has said about a version's tables.
type Consent struct {
	// Breaking allows a change that shuts out a version which runs or could be rolled back to.
	Breaking bool
	// Rollback is set if the build has served before, and so may see the fields that it had.
	Rollback bool
	// Erase names removed fields to forget, and Revive those whose old values are wanted back.
	Erase, Revive []FieldName
	// Expire names the tables whose records may be deleted sooner than before.
	Expire []string
	// At is when the version is admitted.
	At time.Time
}

func (c Consent) revives(name FieldName) bool {
	return slices.ContainsFunc(c.Revive, func(n FieldName) bool { return n.Table == name.Table && within(name.Path, n.Path) })
}

// Check says whether a binary that declares tables may be deployed, or rolled
// back to, now. The error names every table that is in the way.
func (c *Catalog) Check(tables []Table, consent Consent) error {
	err := eachTable(tables, func(t Table) error {
		err := cmp.Or(c.checkMerges(t), c.checkReads(t), c.checkFields(t, consent))
		if err == nil && !consent.Breaking {
			err = cmp.Or(c.checkDroppedForms(t), c.checkPackages(t), c.checkVarying(t, consent), c.checkUnguarded(t, consent),
				c.checkOthers(t, consent), c.checkOneWay(t), c.checkRefills(t, consent))
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(checkSize(tables), c.checkNames(tables, consent), c.checkCopies(tables, consent.Erase), c.checkExpiries(tables, consent))
}

// CheckReads is the part of Check that a survey of the records can turn against a version which has been admitted.
func (c *Catalog) CheckReads(tables []Table) error {
	return eachTable(tables, c.checkReads)
}

func eachTable(tables []Table, check func(Table) error) error {
	var problems []error
	for i, t := range tables {
		err := t.validate(tables[:i])
		if err == nil {
			err = check(t)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("table %q: %w", t.Name, err))
		}
	}
	return errors.Join(problems...)
}

func (t Table) validate(earlier []Table) error {
	switch {
	case t.Writable < 1 || t.Writable > len(t.Forms):
		return fmt.Errorf("it claims to write %d of %d forms", t.Writable, len(t.Forms))
	case slices.ContainsFunc(earlier, func(other Table) bool { return other.Name == t.Name }):
		return errors.New("it is declared twice")
	case t.Hashed():
		return errors.New("it is declared by the library of v0.6.0 or older; build the program again")
	}
	return nil
}

func (c *Catalog) checkReads(t Table) error {
	for _, set := range c.Held[t.Name] {
		if c.reads(t, set...) {
			continue
		}
		advice := "keep or add a conversion from it with state.From, until a later deploy has swept the table"
		if !set[0].isNumbered() {
			advice = "v0.6.0 or older stored them, so first deploy their type unchanged, or convert from it with state.Merge"
		}
		return fmt.Errorf("%w: some records may be only %s, which it cannot read, since it knows only %s; %s", ErrUnreadable, labels(set), labels(slices.Concat(t.Forms, t.Merged)), advice)
	}
	return c.checkRevival(t)
}

// checkFields checks each form of t that records have, or that it would write.
func (c *Catalog) checkFields(t Table, consent Consent) error {
	if c.mergesItsHistory(t) {
		return nil
	}
	use := c.use(t, consent)
	last, _ := c.last(t.Name)
	for i, f := range t.Forms {
		if i != use.Form && !c.holds(t, f) {
			continue
		}
		// A deploy is told at once what the conversion will lose. A rollback that converts no record is not held up.
		converts := i > use.Form || i > 0 && !consent.Rollback
		serving, _ := last.form(f.Number)
		if err := c.Histories[t.Name].checkFields(t.Name, f, serving, c.fields(t.Name, f.Number), converts, consent); err != nil {
			return err
		}
	}
	return nil
}

// checkOthers refuses a table after whose cut a version that runs, or that can be rolled back to,
// would no longer fit the records.
func (c *Catalog) checkOthers(t Table, consent Consent) error {
	after := c.only(t.Name)
	after.admit(math.MaxUint64, []Table{t}, consent)
	after.Cut(math.MaxUint64)
	written := after.find(math.MaxUint64).Uses[t.Name].stored(t)
	for _, r := range slices.Backward(c.Releases) {
		other, ok := r.table(t.Name)
		if !ok || r.Phase == Admitted || r.hashed() {
			continue
		}
		if r.Phase == Retired && cmp.Or(c.checkReads(other), c.checkFits(other)) != nil {
			continue
		}
		// What a version that runs cannot read already, as after a restore, is not held against t.
		err := cmp.Or(after.checkKnows(other, written), after.checkFits(other))
		switch {
		case err == nil:
		case r.Phase == Writing:
			return fmt.Errorf("%w: the last requests of version %d may fail, and there is no rolling back, since %w; "+
				"or pass --allow-breaking", ErrBreaking, r.Version, err)
		default:
			return fmt.Errorf("%w: the rollback window of version %d would end at once, since %w; "+
				"or wait until that window closes, or pass --allow-breaking", ErrBreaking, r.Version, err)
		}
	}
	return nil
}

// checkKnows says why a version that has served could not read the records that are written next.
func (c *Catalog) checkKnows(t Table, written Form) error {
	if c.reads(t, written) {
		return nil
	}
	return fmt.Errorf("it cannot read %s; convert back to %s with the second function of state.From", written.Label, t.Forms[0].Label)
}

// checkFits says why a version that has served could not go on with the fields that the records have.
func (c *Catalog) checkFits(t Table) error {
	for _, f := range t.Forms {
		if !c.holds(t, f) {
			continue
		}
		if err := c.checkCarries(t.Name, f); err != nil {
			return err
		}
	}
	return nil
}

// checkCarries is the part of checkFits that concerns the fields of one form.
func (c *Catalog) checkCarries(table string, f Form) error {
	declared := byPath(f.Fields)
	for _, field := range f.Fields {
		if c.Histories[table].erasing(f.Number, field.Path) {
			return fmt.Errorf("it declares %s, which would be erased; erase it in a later deploy", describe(field.Path))
		}
	}
	for _, was := range c.fields(table, f.Number) {
		now, declares := declared[was.Path]
		switch {
		case declares && now.Type != was.Type:
			return fmt.Errorf("it declares %s as %s; give the field another name", describe(was.Path), now.Type)
		case !declares && declared[parentOf(was.Path)].Closed:
			return fmt.Errorf("it cannot carry %s; first deploy a build in which that struct embeds a state.Rest", describe(was.Path))
		}
	}
	return nil
}

// checkOneWay refuses a conversion that has no way back, unless it serves already. Nothing can show that it loses nothing.
func (c *Catalog) checkOneWay(t Table) error {
	last, _ := c.last(t.Name)
	for _, f := range t.Forms[t.Writable:] {
		_, serves := Table{Forms: last.Forms[last.Writable:]}.form(f.Number)
		if c.holds(t, f) && !serves {
			return fmt.Errorf("%w: its conversion from %s has no way back, and records lose what it leaves out; "+
				"give state.From its second function, or pass --allow-breaking", ErrBreaking, f.Label)
		}
	}
	return nil
}

// checkNames refuses a name in consent that would do nothing, or erase a field that is in use.
func (c *Catalog) checkNames(tables []Table, consent Consent) error {
	for _, name := range consent.Erase {
		t, _ := Release{Tables: tables}.table(name.Table)
		erasures := c.erasures(t, Consent{Erase: []FieldName{name}})
		if len(erasures) == 0 {
			return fmt.Errorf("table %q: there is no removed field %s to erase; records must hold it, and the build must declare "+
				"the struct around it and not the field", name.Table, name.Path)
		}
		for _, r := range c.Releases {
			other, _ := r.table(name.Table)
			if r.Phase == Writing && slices.ContainsFunc(erasures, other.declares) {
				return fmt.Errorf("table %q: version %d still uses %s; remove it in one deploy, and erase it in a later one",
					name.Table, r.Version, describe(name.Path))
			}
		}
	}
	for _, name := range consent.Revive {
		t, _ := Release{Tables: tables}.table(name.Table)
		if !slices.ContainsFunc(t.Forms, func(f Form) bool { return t.declares(Erasure{Number: f.Number, Path: name.Path}) }) {
			return fmt.Errorf("table %q: the build has no field %s to revive", name.Table, name.Path)
		}
	}
	return nil
}

// declares reports whether t has the field that e erases.
func (t Table) declares(e Erasure) bool {
	f, _ := t.form(e.Number)
	return slices.ContainsFunc(f.Fields, func(field Field) bool { return field.Path == e.Path })
}
