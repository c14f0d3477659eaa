package replica

import (
	"fmt"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// Deed says what an operator asks of a replica, or "" if it only looks. It reports false for a call that it does not know.
func Deed(call rpc.OperatorCall) (text string, known bool) {
	if call.Service != operatorService {
		return "", false
	}
	if call.Op == uint16(opReplace) {
		return fmt.Sprintf("replace a member: %+v", opReplace.Parse(call.Request)), true
	}
	text, known = map[uint16]string{
		uint16(opDescribe): "", uint16(opFound): "found a group", uint16(opRecover): "recover a group",
		uint16(opBackup): "read a replica's state", uint16(opCopyAhead): "copy a group's state to a spare",
	}[call.Op]
	return text, known
}

// NeedsNoLeader reports whether a call is one of those that give a group without a leader its first.
func NeedsNoLeader(call rpc.OperatorCall) bool {
	return call.Service == operatorService && (call.Op == uint16(opFound) || call.Op == uint16(opRecover))
}
