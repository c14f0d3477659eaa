package decl

import (
	"reflect"
	"runtime"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
)

// ownPackage begins the names of the functions that the runtime lends to modules, such as New.
const ownPackage = "github.com/placewell/placewell."

// Owns records that a function is the module's, so that a crash or an allocation can be traced to it.
func (m *Module) Owns(function any) {
	f := runtime.FuncForPC(reflect.ValueOf(function).Pointer())
	if f != nil && !strings.HasPrefix(f.Name(), ownPackage) {
		m.functions = append(m.functions, f.Name())
	}
}

// codeOf says which of the modules each function belongs to.
func codeOf(modules []*Module) control.Code {
	code := control.Code{}
	for index, m := range modules {
		for _, function := range m.functions {
			code.Claim(index, function)
		}
	}
	return code
}
