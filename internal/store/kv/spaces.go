package kv

import "unicode"

// IsTable reports whether a space is one of the program's tables. None of the runtime's own begins with a letter.
func IsTable(space string) bool { return space != "" && unicode.IsLetter(rune(space[0])) }
