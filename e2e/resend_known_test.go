package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// The gateway knows curl by its User-Agent, and a program that uses libcurl sends one of its own.
func TestAClientThatResendsAPostByItselfPaysOnce(t *testing.T) {
	t.Parallel()
	g := startFragileGateway(t, nil)
	options := []string{"-s", "-m", "20", "--noproxy", "*", "-A", "shop/1.0"}
	args := append(append([]string{}, options...), g.url, "--next")
	args = append(append(args, options...), "-d", "a body", g.url+"/pay/closes/order")
	told, _ := exec.Command(needProgram(t, "curl"), args...).Output() // It is right to fail.
	g.mu.Lock()
	defer g.mu.Unlock()
	var wrong error
	if ran := g.runs["order"]; ran != 1 {
		wrong = fmt.Errorf("it paid %d times, and read %q", ran, told)
	}
	if g.runs["order"] == 0 {
		t.Fatal(wrong)
	}
	knownbug.Expect(t, "curl-resends-unkeyed-post", wrong)
}
