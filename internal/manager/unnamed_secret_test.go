package manager_test

import (
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

// onceQueued returns a follower of a rollout, which acts on the first report.
func onceQueued(act func()) func(admin.Rollout) {
	var once sync.Once
	return func(admin.Rollout) { once.Do(act) }
}

func TestSettingASecretFailsIfARollbackBringsAFileThatDoesNotNameIt(t *testing.T) {
	start := func(t *testing.T) *cluster {
		c := startCluster(t, 1, 3, shortLease)
		c.setKey("leaked")
		c.deploy("b1", judgedWithSettings("m.key = 'leaked'"))
		c.deploy("b2", apart(""))
		return c
	}
	rotation := admin.SecretsChange{Set: map[string]string{"key": "rotated"}}
	const want = `does not name the secrets ["key"]`

	t.Run("the rollback comes first", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			c, err := start(t), error(nil)
			must(c.Rollback(t.Context(), admin.Deploy{}, onceQueued(func() { _, err = c.ChangeSecrets(t.Context(), rotation, nil) })))(t)
			c.mentions(err, want)
		})
	})
	t.Run("the rollback overtakes it", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			c := start(t)
			_, err := c.ChangeSecrets(t.Context(), rotation, onceQueued(func() { must(c.Rollback(t.Context(), admin.Deploy{WithSettings: true}, nil))(t) }))
			c.mentions(err, want)
		})
	})
}

func TestASecretThatNoFileNamesMayBeSetBesideOneThatServes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithKey(t, "b1")
		change := admin.SecretsChange{Set: map[string]string{"key": "second", "spare": "x"}}
		c.equal(must(c.ChangeSecrets(t.Context(), change, nil))(t).Version, 2)
	})
}
