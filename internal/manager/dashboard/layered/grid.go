package layered

import (
	"cmp"
	"slices"
)

const sweeps = 12

// item is a node or a lane.
type item struct {
	Place
	height     float64
	neighbours []*item
	// wanted is the mean Y of its neighbours.
	wanted float64
}

func (it *item) join(other *item) {
	if !slices.Contains(it.neighbours, other) {
		it.neighbours, other.neighbours = append(it.neighbours, other), append(other.neighbours, it)
	}
}

type grid struct {
	items   []*item
	columns [][]*item
}

func (g *grid) add(column int, height float64) *item {
	it := &item{Place: Place{Column: column}, height: height}
	for len(g.columns) <= column {
		g.columns = append(g.columns, nil)
	}
	g.items, g.columns[column] = append(g.items, it), append(g.columns[column], it)
	return it
}

// arrange moves each item level with its neighbours, as far as the others in its
// column allow, and returns the height of the fullest column.
func (g *grid) arrange() (height float64) {
	for _, column := range g.columns {
		height = max(height, heightOf(column))
	}
	for _, column := range g.columns {
		for i, it := range column {
			it.Y = height * (float64(i) + 0.5) / float64(len(column))
		}
	}
	for range sweeps {
		for _, column := range g.columns {
			for _, it := range column {
				it.wanted = it.Y
				for i, other := range it.neighbours {
					it.wanted += (other.Y - it.wanted) / float64(i+1)
				}
			}
			slices.SortStableFunc(column, func(a, b *item) int { return cmp.Compare(a.wanted, b.wanted) })
			spread(column, height)
		}
	}
	return height
}

func heightOf(column []*item) (sum float64) {
	for _, it := range column {
		sum += it.height
	}
	return sum
}

// spread places items in their order, without overlap, nearest to where they want
// to be. Items that would overlap form a block, which moves as one.
func spread(column []*item, height float64) {
	type block struct{ shifts, items float64 } // a shift is from the packed position
	var blocks []block
	var top float64
	for _, it := range column {
		it.Y, top = top+it.height/2, top+it.height
		b := block{it.wanted - it.Y, 1}
		for n := len(blocks) - 1; n >= 0 && blocks[n].shifts/blocks[n].items > b.shifts/b.items; n-- {
			b, blocks = block{b.shifts + blocks[n].shifts, b.items + blocks[n].items}, blocks[:n]
		}
		blocks = append(blocks, b)
	}
	for _, b := range blocks {
		for _, it := range column[:int(b.items)] {
			it.Y += min(max(b.shifts/b.items, 0), height-top)
		}
		column = column[int(b.items):]
	}
}
