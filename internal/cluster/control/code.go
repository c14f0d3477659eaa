package control

import "strings"

// Code maps the names of functions, types and packages to the module that they belong to.
// The names are spelled as in a stack trace, but with no "(*" and ")" around a receiver and
// no type arguments: "example.com/shop.Stock.Reserve", "example.com/shop.Stock" and
// "example.com/shop". A name that several modules use maps to NoModule.
type Code map[string]int

var plainName = strings.NewReplacer("(*", "", ")", "", "[...]", "", "-fm", "")

// Claim gives a module one of its functions, along with the function's type and package.
func (c Code) Claim(module int, function string) {
	for name := plainName.Replace(function); name != ""; name = enclosing(name) {
		if owner, taken := c[name]; taken && owner != module {
			c[name] = NoModule
		} else {
			c[name] = module
		}
	}
}

// Owner returns the module that a function belongs to, or NoModule.
func (c Code) Owner(function string) int {
	for name := plainName.Replace(function); name != ""; name = enclosing(name) {
		if owner, taken := c[name]; taken {
			return owner
		}
	}
	return NoModule
}

// enclosing returns the function, type or package that holds name, or "" for a package.
// The linker escapes the dots in the last element of a package's path.
func enclosing(name string) string {
	if dot := strings.LastIndexByte(name, '.'); dot > strings.LastIndexByte(name, '/') {
		return name[:dot]
	}
	return ""
}
