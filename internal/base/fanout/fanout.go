// Package fanout puts one question to several members at once.
package fanout

import "sync"

// All returns each member's answer and error, in the members' order.
func All[Member, Answer any](members []Member, ask func(Member) (Answer, error)) ([]Answer, []error) {
	answers, errs := make([]Answer, len(members)), make([]error, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { answers[i], errs[i] = ask(member) })
	}
	asking.Wait()
	return answers, errs
}

// Answers is All by member, without those that failed.
func Answers[Member comparable, Answer any](members []Member, ask func(Member) (Answer, error)) map[Member]Answer {
	answers, errs := All(members, ask)
	byMember := map[Member]Answer{}
	for i, member := range members {
		if errs[i] == nil {
			byMember[member] = answers[i]
		}
	}
	return byMember
}
