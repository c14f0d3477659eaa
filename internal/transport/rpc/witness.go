package rpc

// OperatorCall is a call as [Server.Witness] sees it, which must not keep Request.
type OperatorCall struct {
	Peer
	Service string
	Op      uint16
	Request []byte
}

// Parse returns a request of the operation. One that is malformed, and so will be refused, may be incomplete.
func (o Op[Req, Resp]) Parse(request []byte) (req Req) {
	_ = decoding.Unmarshal(request, &req)
	return req
}

// dispatchWitnessed runs a call on its own goroutine, since the workers may have exited by the time that its witness returns.
func (s *session) dispatchWitnessed(k *served) {
	if err := s.witness(k); err != nil {
		s.reply(k.answer(nil, err))
		s.finish(k)
	} else if !s.intercepted(k) {
		s.serve(k)
	}
}
