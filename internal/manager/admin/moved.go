package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
)

// mayHaveMoved names the settings that have a text which the serving binary does not know, if the serving file has a new text
// in a new place. Nothing tells a key that was renamed and replaced from one setting that was removed and another that was added.
func mayHaveMoved(serving, earlier *control.Release) (names []string) {
	listed := listedBy(serving, earlier)
	var lost []string
	taken := map[string]bool{}
	for _, then := range textsOf(earlier, knownTo(serving), listed) {
		if taken[then.place] = true; !then.shared {
			lost, names = append(lost, then.text), append(names, then.setting)
		}
	}
	for _, now := range textsOf(serving, knownTo(earlier), listed) {
		if taken[now.place] {
			continue
		}
		i := slices.Index(lost, now.text)
		if i < 0 {
			return names
		}
		lost = slices.Delete(lost, i, i+1)
	}
	return nil
}

// placedText is a text or a key of a map, in a file of settings.
type placedText struct {
	text string
	// setting is as flatten names it, and place leads on from there to the text.
	setting, place string
	// shared says that another binary knows that place too.
	shared bool
}

func textsOf(release *control.Release, other known, listed []string) (texts []placedText) {
	var walk func(value any, setting, place string, own, other known)
	walk = func(value any, setting, place string, own, other known) {
		switch value := value.(type) {
		case string:
			if mayBeSecret(value) {
				texts = append(texts, placedText{value, setting, place, other != nil})
			}
		case []any:
			for i, item := range value {
				walk(item, setting, fmt.Sprintf("%s[%d]", place, i), own, other)
			}
		case map[string]any:
			for key, inner := range value {
				if own.isMap() {
					walk(key, setting, fmt.Sprintf("%s{%q}", place, key), own, other)
				} else {
					key = strings.ToLower(key)
				}
				walk(inner, setting, fmt.Sprintf("%s.%q", place, key), own.child(key), other.child(key))
			}
		}
	}
	own := knownTo(release)
	for name, setting := range flatten(release.Config, listed...) {
		walk(setting.(given).value, name, name, own.setting(name), other.setting(name))
	}
	return texts
}
