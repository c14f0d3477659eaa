package queue

// Outlived reports whether a version is from before the store's generation.
func (p *Page) Outlived(version uint64) bool { return version < p.generation }
