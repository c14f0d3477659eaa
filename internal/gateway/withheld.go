package gateway

// WithholdAnswers sets whether retries are refused their stored answers, as while a shard has lost writes.
func (g *Gateway) WithholdAnswers(withhold bool) { g.ledger.WithholdAnswers(withhold) }
