package notice

// Conditions holds those that one part of a member works out all together. The zero
// value is ready. It is not safe for concurrent use.
type Conditions struct{ raised map[Subject]string }

// Set raises conditions, which map subjects to their texts, and clears the others that it has raised.
// It leaves the board alone if nothing has changed, and keeps the map.
func (c *Conditions) Set(b *Board, conditions map[Subject]string) {
	for subject := range c.raised {
		if _, holds := conditions[subject]; !holds {
			b.Clear(subject)
		}
	}
	for subject, text := range conditions {
		if c.raised[subject] != text {
			b.Raise(subject, text)
		}
	}
	c.raised = conditions
}
