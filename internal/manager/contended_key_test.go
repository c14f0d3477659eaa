package manager

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/quotes"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAViewerIsNotToldAContendedKey(t *testing.T) {
	for text, kept := range map[string]string{
		`transactions queue for key "a\"⟧ secret" of table "sessions"; split the record`: `of table "sessions"; split the record`,
		`takes queue for key "secret that was cut sh`:                                    "takes queue for key",
	} {
		notices := []notice.Notice{{Subject: notice.Subject{Kind: notice.KeyContended}, Text: text}}
		markNotices(notices)
		if shown := quotes.Showing(pki.Viewer, nil).Text(notices[0].Text); strings.Contains(shown, "secret") || !strings.Contains(shown, kept) {
			t.Errorf("a viewer reads %s", shown)
		}
		if shown := quotes.Showing(pki.Admin, nil).Text(notices[0].Text); !strings.Contains(shown, "secret") {
			t.Errorf("an admin reads %s", shown)
		}
	}
}
