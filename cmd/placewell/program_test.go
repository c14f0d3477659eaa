package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestBinaryMustSuitTheMachines(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	if err := checkBinary(self, "app", hostPlatform, false); err != nil {
		t.Errorf("on its own platform: %v", err)
	}
	if err := checkBinary(self, "app", "linux/other", true); err != nil {
		t.Errorf("with a twin: %v", err)
	}
	if err := checkBinary(self, "app", "linux/other", false); err == nil || !strings.Contains(err.Error(), "machines are linux/other") {
		t.Errorf("on another platform: %v", err)
	}
}

func TestClusterPlatform(t *testing.T) {
	machines := []admin.Machine{
		{Name: "a", Platform: "linux/arm64"}, {Name: "unheard"}, {Name: "b", Platform: "linux/amd64", State: admin.MachineExpired},
	}
	if platform, err := clusterPlatform(machines); platform != "linux/arm64" {
		t.Errorf("got %q and %v", platform, err)
	}
	machines[2].State = admin.MachineUp
	if _, err := clusterPlatform(machines); err == nil || !strings.Contains(err.Error(), "b is linux/amd64") {
		t.Errorf("with two platforms: %v", err)
	}
}

func TestWrongArgumentsFail(t *testing.T) {
	for line, want := range map[string]string{
		"backup file.zip":           "needs one of its commands",
		"restore":                   "needs one of its commands",
		"shard add":                 "usage: placewell shard add ADDRESS",
		"deploy":                    "usage: placewell deploy PROGRAM",
		"init . --managers a":       "not HOST:PORT",
		"init . --managers a:1,b:1": "1, 3, 5 or 7",
	} {
		t.Chdir(t.TempDir())
		root := rootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(strings.Fields(line))
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}
