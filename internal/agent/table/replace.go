package table

import "github.com/placewell/placewell/internal/cluster/schema"

// replace returns the record that follows old once it has a new value, which give encodes in the schema d.forms[place].
func (d *Declaration) replace(old []byte, use schema.Use, whole bool, give func(stored) (data []byte, place int, _ error)) ([]byte, error) {
	s, err := d.open(old, use, whole)
	if err != nil {
		return nil, err
	}
	// The stored value is encoded before a conversion or the program can change it.
	var before []byte
	if s.place > 0 {
		if before, err = d.forms[s.place].encode(s.value); err != nil {
			return nil, err
		}
	}
	data, place, err := give(s)
	if err != nil {
		return nil, err
	}
	if s.place > 0 {
		if _, err := d.convert(before, s.place, 0); err != nil {
			return nil, err
		}
	}
	next, err := d.write(data, place, s, use, whole)
	if err == nil && d.onlyReorders(s, old, next) {
		return old, nil
	}
	return next, err
}
