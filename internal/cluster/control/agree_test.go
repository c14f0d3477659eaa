package control

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/schema"
)

func TestAProcessMustDeclareWhatWasDeployed(t *testing.T) {
	program := func(form schema.ID) *Program {
		return &Program{Tables: []schema.Table{{Name: "t", Forms: []schema.Form{{ID: form}}, Writable: 1}}}
	}
	if err := program(1).CheckAgainst(program(1)); err != nil {
		t.Error(err)
	}
	for want, change := range map[string]func(*Program){
		"modules":     func(p *Program) { p.Modules = []Module{{Name: "m"}} },
		"schemas":     func(p *Program) { p.Tables = program(2).Tables },
		"tables":      func(p *Program) { p.Tables = nil },
		"callers":     func(p *Program) { p.CallerHeader = "X-User" },
		"credentials": func(p *Program) { p.CredentialHeaders = []string{"X-Token"} },
		"cookies":     func(p *Program) { p.AttemptCookies = []string{"balancer"} },
		"attempts":    func(p *Program) { p.AttemptHeaders = []string{"X-Try"} },
		"causes":      func(p *Program) { p.TellCauses = true },
	} {
		running := program(1)
		change(running)
		if err := running.CheckAgainst(program(1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("other %s: got %v", want, err)
		}
	}
}
