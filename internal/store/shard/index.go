package shard

import (
	"strings"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// pastPositions is above every position in a group.
var pastPositions = strings.Repeat("\xff", kv.MaxPosition+1)

// entries answers kv.StepRange.
func (v *View) entries(r *kv.Request) (answer kv.Answer) {
	if v.settings.refuses(&r.Write) {
		return kv.Answer{Status: kv.Fenced}
	}
	group, _ := r.Key.SplitEntry()
	end := position(r.Key.Space, r.Key.Slot(), group+pastPositions)
	for _, row := range v.scan(recordKey(r.Key), end, int(min(r.Step.Number, kv.MaxRange))) {
		var s stored
		key, err := splitKey(row.Key)
		v.check(row.Key, err)
		v.check(row.Key, s.parse(row.Value))
		if s.intent != nil {
			s.revision = 0
		}
		answer.Value = field.AppendUints(field.AppendBytes(answer.Value, key.Name), s.revision)
	}
	return answer
}
