package manager_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
)

// withCard returns a build whose table has a field Card of the given type, or with "" lacks it.
func withCard(typ string) admin.Deploy {
	form := schema.Form{ID: schema.ID(1 + len(typ)), Label: "User", Fields: []schema.Field{{Type: "struct"}}}
	if typ != "" {
		form.Fields = append(form.Fields, schema.Field{Path: "Card", Type: typ})
	}
	d := build(1, "")
	d.Release.Program.Tables = []schema.Table{{Name: "users", Forms: []schema.Form{form}, Writable: 1}}
	return d
}

func erasingCard() admin.Deploy {
	d := withCard("")
	d.Erase, d.AllowBreaking = []schema.FieldName{{Table: "users", Path: "Card"}}, true
	return d
}

// deployAll leaves time after each build for its sweep, and for the store to hear of its fields.
func (c *cluster) deployAll(builds ...admin.Deploy) {
	for _, d := range builds {
		c.deploy(time.Now().String(), d)
		time.Sleep(5 * time.Second)
	}
}

func (c *cluster) tryDeploy(d admin.Deploy) error {
	d.DryRun = true
	_, err := c.Deploy(c.Context(), "", d, nil)
	return err
}

// startWithUser returns a cluster whose store has a record in schema 0, and which serves the build.
func startWithUser(t *testing.T, first admin.Deploy) *cluster {
	c := startCluster(t, 1, 1, shortLease)
	c.addStore()
	c.deployAll(first)
	record := kv.Write{Key: kv.Key{Space: "users", Name: "ada"}, Value: []byte{3, 0, 0, 0xa0}, Always: true, Version: 1}
	_, _, err := c.storeClient().Swap(t.Context(), record)
	c.ok(err)
	return c
}

func TestRestoredManagersLearnTheFieldsOfLaterDeploys(t *testing.T) {
	for name, test := range map[string]struct {
		later   []admin.Deploy
		refusal string
	}{
		"added":                 {[]admin.Deploy{withCard("string")}, ""},
		"added as another type": {[]admin.Deploy{withCard("int")}, "the field Card is stored as int"},
		"added and removed":     {[]admin.Deploy{withCard("string"), withCard("")}, "the field Card was removed"},
		"added and erased":      {[]admin.Deploy{withCard("int"), withCard(""), erasingCard()}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startWithUser(t, withCard(""))
				restore := c.backUp()
				c.deployAll(test.later...)
				restore(false)
				c.reaches("done")
				if err := c.tryDeploy(withCard("string")); test.refusal == "" {
					c.ok(err)
				} else {
					c.mentions(err, test.refusal)
				}
			})
		})
	}
}

// Managers that knew only the old Card would advise erasing the new one.
func TestRestoredManagersLearnThatANameWasErasedAndUsedAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, withCard("string"))
		restore := c.backUp()
		again := withCard("int")
		again.AllowBreaking = true // It ends the window of version 1.
		c.deployAll(withCard(""), erasingCard(), again)
		restore(false)
		c.mentions(must(c.AwaitStore(t.Context()))(t).Unreadable, "the field Card is stored as int")
		c.equal(c.deploy("mended", withCard("int")).State, "done")
	})
}

func TestNewManagersLearnTheFieldsFromTheStoresBackup(t *testing.T) {
	var backup bytes.Buffer
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, withCard("string"))
		c.deployAll(withCard(""))
		c.ok(c.storeClient().Backup(t.Context(), &backup))
	})
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.addStore()
		c.ok(c.RestoreStore(t.Context(), c.storeClient(), bytes.NewReader(backup.Bytes())))
		c.mentions(c.tryDeploy(withCard("int")), "the field Card is stored as string")
		c.mentions(c.tryDeploy(withCard("string")), "the field Card was removed")
		c.deployAll(withCard(""), erasingCard())
		c.ok(c.tryDeploy(withCard("int")))
	})
}
