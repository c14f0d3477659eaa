package route

// Replicas returns how many processes run a module.
func (r *Router) Replicas(module int) int { return len(r.table.Load().holders[module].links) }
