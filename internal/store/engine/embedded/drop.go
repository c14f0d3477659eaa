package embedded

import "slices"

// A keyRange is the keys with from <= key < to.
type keyRange struct{ from, to string }

func (r keyRange) has(key []byte) bool { return r.from <= string(key) && string(key) < r.to }

// A drop deletes a range from all that came before it: the database, any older generation,
// and the versions of its own generation that are below before.
type drop struct {
	keyRange
	before int32
}

// hides reports whether some drop deletes a version of key. Version 0 stands for whatever is older than the generation.
func hides(drops []drop, key []byte, version int32) bool {
	return slices.ContainsFunc(drops, func(d drop) bool { return version < d.before && d.has(key) })
}

// addDrop joins a drop to the last if it can. A shard drops its tails twice a second, and every lookup goes through the list.
func (g *generation) addDrop(keys keyRange) {
	if keys.from >= keys.to {
		return
	}
	earlier := g.drops
	if last := len(earlier) - 1; last >= 0 && earlier[last].to == keys.from && !g.writtenSince(earlier[last]) {
		keys.from, earlier = earlier[last].from, earlier[:last]
	}
	g.drops = append(slices.Clip(earlier), drop{keys, int32(len(g.versions))})
}

// writtenSince reports whether a key of d's range has a later version.
func (g *generation) writtenSince(d drop) bool {
	for _, lane := range g.lanes[(d.from + "\x00")[0] : int(d.to[0])+1] {
		first, _ := slices.BinarySearch(lane, d.before)
		for _, number := range lane[first:] {
			if key, _ := g.row(number); d.has(key) {
				return true
			}
		}
	}
	return false
}

// pastDrops moves the database's iterator out of any dropped range, and reports whether it is still valid.
func (r *reader) pastDrops(valid bool, dropped []keyRange) bool {
	for valid {
		at := slices.IndexFunc(dropped, func(keys keyRange) bool { return keys.has(r.rows.Key()) })
		if at < 0 {
			break
		}
		valid = r.rows.SeekGE([]byte(dropped[at].to))
	}
	return valid
}

func within(dropped []keyRange, key string) bool {
	return slices.ContainsFunc(dropped, func(keys keyRange) bool { return keys.from <= key && key < keys.to })
}
