package records

// Servers lets a new leader know the zone of a dead member, and reach a spare that knows only former managers.
const Servers = Key[map[string]Server]("servers")

// Server is what the log keeps of a manager or a store server.
type Server struct {
	Manager bool
	Zone    string
	// Former is heal.Server.Former.
	Former uint64
}
