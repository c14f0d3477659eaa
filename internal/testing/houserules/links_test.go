package houserules

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

var (
	markdownCode    = regexp.MustCompile("(?ms)^```.*?^```|^    [^\n]*|`[^`\n]*`")
	markdownLink    = regexp.MustCompile(`\]\(([^):\s]*)\)`)
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor     = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func anchors(page string) (all []string) {
	for _, heading := range markdownHeading.FindAllStringSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return all
}

func TestLinksLeadSomewhere(t *testing.T) {
	var pages []string
	for _, dir := range []string{".", "docs", "journal"} {
		pages = append(pages, must.Get(filepath.Glob(filepath.Join(root, dir, "*.md")))...)
	}
	if len(pages) == 0 {
		t.Fatal("no pages were found")
	}
	for _, page := range pages {
		prose := markdownCode.ReplaceAllString(string(must.Get(os.ReadFile(page))), "")
		for _, link := range markdownLink.FindAllStringSubmatch(prose, -1) {
			file, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if file != "" {
				target = filepath.Join(filepath.Dir(page), file)
			}
			_, err := os.Stat(target)
			if err != nil || anchor != "" && !slices.Contains(anchors(string(must.Get(os.ReadFile(target)))), anchor) {
				t.Errorf("%s links to %s, which does not exist", strings.TrimPrefix(page, root+"/"), link[1])
			}
		}
	}
}
