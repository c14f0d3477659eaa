package kv

import "unicode"

// WalkSpace has a record for each walk through a table that is under way, which lists the slots that it has finished.
const WalkSpace = "/walks"

// IsTable reports whether a space is one of the program's tables. None of the runtime's own begins with a letter.
func IsTable(space string) bool { return space != "" && unicode.IsLetter(rune(space[0])) }
