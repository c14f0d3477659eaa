package main

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestRevokingAnAdminByNameFailsWhileOlderFilesAreValid(t *testing.T) {
	for args, sure := range map[string]bool{"admin ann": false, "viewer ann": true, "ann.json": true} {
		var out strings.Builder
		err := reportRevoked(&out, strings.Fields(args), admin.Revoked{Unnamed: true})
		if (err == nil) != sure || strings.Contains(out.String(), "revoked: ") != sure {
			t.Errorf("revoke %s said %q, and returned %v", args, &out, err)
		}
	}
}
