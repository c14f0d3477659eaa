package table

import "github.com/placewell/placewell/internal/cluster/schema"

// LayoutsOf returns the layouts that the managers would have for a table. A build of v0.9.0 did not say which methods a type has.
func LayoutsOf(t Any, fromV09 bool) map[uint64]*schema.Layout {
	layouts := map[uint64]*schema.Layout{}
	for _, f := range t.declaration().forms {
		fields := append([]schema.Field(nil), f.Fields...)
		for i := range fields {
			fields[i].CBOR = fields[i].CBOR && !fromV09
		}
		layouts[f.Number] = schema.LayoutOf(fields)
	}
	return layouts
}
