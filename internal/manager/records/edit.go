package records

import "slices"

// Edit changes the CBOR of the value that w stores, if any.
func (w *Write) Edit(edit func([]byte) []byte) {
	if len(w.Value) > 0 {
		w.Value = slices.Concat(w.Value[:1], edit(w.Value[1:]))
	}
}

// Edited returns a copy of value whose CBOR has been changed.
func Edited[T any](value T, edit func([]byte) []byte) (edited T, err error) {
	var w Write
	if w.Value, err = Encode(value); err != nil {
		return edited, err
	}
	w.Edit(edit)
	err = decode(w.Value, &edited)
	return edited, err
}
