package manager_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
)

func apart(mode string) admin.Deploy {
	return judgedWithSettings("secrets = 'apart'\nm.key = '${secret:key}'\nm.mode = '" + mode + "'")
}

func (c *cluster) setKey(value string) admin.Rollout {
	c.Helper()
	return must(c.ChangeSecrets(c.Context(), admin.SecretsChange{Set: map[string]string{"key": value}}, nil))(c.T)
}

// runs waits until the first machine admits a version, and returns what it was told to run for that.
func (c *cluster) runs(version control.Version) (release *control.Release) {
	c.allAdmit(version)
	c.eventually("it has its orders", func() bool {
		c.puppets[0].with(func() { release = c.puppets[0].orders.Find(version).Release })
		return release != nil
	})
	return release
}

func TestARollbackRestoresEveryTextButNoSecret(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		_, err := c.Deploy(t.Context(), c.binary("b1"), apart("works"), nil)
		c.mentions(err, "the secret key has no value")
		c.equal(c.setKey("leaked").Version, 0)
		c.deploy("b1", apart("works"))
		c.deploy("b2", apart("works"))
		c.equal(c.setKey("rotated").Version, 3)
		const want = "\nm.key = \"rotated\"\nm.mode = 'works'"
		c.equal(string(c.runs(3).Config), want)

		_, err = c.Deploy(t.Context(), c.binary("b2"), apart(answers500), nil)
		c.mentions(err, "version 5 runs the build of version 2\nsettings: changes m.mode")
		c.equal(string(c.runs(5).Config), want)
		must(c.Rollback(t.Context(), admin.Deploy{To: 1}, nil))(t)
		c.equal(string(c.runs(6).Config), want)

		_, err = c.ChangeSecrets(t.Context(), admin.SecretsChange{Delete: "key"}, nil)
		c.mentions(err, "names the secret key")
		for _, value := range []string{"leaked", "rotated"} {
			c.equal(filesWith(c.dirs[c.addresses[0]], value), []string(nil))
		}
	})
}

func TestAVersionKeepsItsSecretsUnderANewLeaderAndItsStandbyIsNotAdopted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.setKey("first")
		c.deploy("b1", apart(""))
		c.deploy("b2", build(1, ""))
		c.equal(c.setKey("second").Version, 0)
		must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
		back := c.runs(3)
		c.equal([]any{back.Adopts, strings.Contains(string(back.Config), "second")}, []any{0, true})

		// The program rejects this value, so version 3 serves on.
		_, err := c.ChangeSecrets(t.Context(), admin.SecretsChange{Set: map[string]string{"key": needsBroken}}, nil)
		c.mentions(err, "version 4 was dropped")
		c.equal(must(c.Secrets(t.Context()))(t)[0].Stale, true)
		c.startManager(c.stopLeader())
		c.puppets[0].stop()
		c.puppets = nil
		c.addPuppet("newcomer")
		c.equal(c.runs(3).Config, back.Config)
	})
}

func TestASecretThatIsSetBehindADeployDoesNotUndoIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.setKey("first")
		c.deploy("b1", apart("one"))
		wait := c.begin("b2", apart("two"))
		c.eventually("the deploy is accepted", func() bool { return len(c.status().Rollouts) == 2 })
		c.equal(c.setKey("second").Binary, wait().Binary)
		c.equal(string(c.runs(3).Config), "\nm.key = \"second\"\nm.mode = 'two'")
	})
}

func TestARollbackToAFileThatHeldASecretDoesNotReviveIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.deploy("b1", judgedWithSettings("m.key = 'leaked'"))
		c.setKey("leaked")
		c.deploy("b2", apart(""))
		must(c.Rollback(t.Context(), admin.Deploy{DryRun: true}, nil))(t)
		c.setKey("rotated")
		_, err := c.Rollback(t.Context(), admin.Deploy{}, nil)
		c.mentions(err, "m.key may be a key that you have revoked")
	})
}

func TestABackupsSecretsOpenWithItsCredential(t *testing.T) {
	simulate(t, func(t *testing.T) {
		old := startCluster(t, 1, 1, shortLease)
		old.setKey("hunter2")
		old.deploy("b1", apart(""))
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		old.ok(old.Backup(t.Context(), file))
		old.ok(file.Close())
		old.equal(len(must(admin.ReadBackedUpBuild(file.Name()))(t).Secrets), 1)

		c := newCluster(t, 1, shortLease)
		c.startManager(c.addresses[0])
		c.ok(c.TakeOver(t.Context(), file.Name()))
		_, err := c.Resolve(t.Context(), apart("").Release.Config)
		c.mentions(err, "--former-credential")
		for _, former := range []*pki.Authority{old.authority, nil} {
			c.former = former
			c.startManager(c.stopLeader())
			c.equal(strings.Contains(string(must(c.Resolve(t.Context(), apart("").Release.Config))(t)), "hunter2"), true)
		}
	})
}
