package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// TestTutorial runs the tutorial's commands, and requires each line that it shows of their output.
func TestTutorial(t *testing.T) {
	t.Parallel()
	needProgram(t, "curl")
	o, shop, address := operator{t: t, dir: t.TempDir()}, must.Get(filepath.Abs("../examples/shop")), ownBlock()+"1"+gatewayPort
	output, _ := background(t, o.command(t.Context(), "up", shop, "--http", address))
	must.Eventually(t, "the cluster is up", func() bool { return strings.Contains(output(), "Ctrl-C") })

	here := strings.NewReplacer("127.0.0.1:8080", address, "deploy . ", "deploy "+shop+" ", "/tmp/", o.dir+"/")
	tutorial := here.Replace(string(must.Get(os.ReadFile("../docs/tutorial.md"))))
	steps := regexp.MustCompile("(?m)^\\$ (.*)\n((?:[^$`].*\n)*)").FindAllStringSubmatch(tutorial, -1)
	if len(steps) == 0 {
		t.Fatal("the tutorial has no commands")
	}
	for _, step := range steps {
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", step[1])
		cmd.Dir = o.dir
		cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(placewell)+":"+os.Getenv("PATH"), "PLACEWELL_CREDENTIAL=", "no_proxy=*")
		out, err := cmd.CombinedOutput()
		if shownToFail := strings.Contains(step[2], "was dropped"); (err != nil) != shownToFail {
			t.Fatalf("%s\n%v: %s", step[1], err, out)
		}
		contains(t, string(out), strings.Split(step[2], "\n")...)
	}
}
