package adversary

import "example.com/cohortnet/internal/wire"

// Wire format offsets and ranges that package wire does not export.
const (
	kindOffset         = 9
	firstDirectoryKind = 60
)

// isServiceRequest reports whether frame asks the peer for anything but a directory matter.
// Liars deal honestly with the directory, because they need their seats and tickets.
func isServiceRequest(frame []byte) bool {
	return len(frame) > kindOffset && frame[kindOffset] < firstDirectoryKind
}

// isSeatRequest reports whether the peer sends frame as a member. Liars leave their other requests
// intact, because the attacker's providers need to stay registered.
func isSeatRequest(frame []byte) bool {
	return wire.Seat.Matches(frame) || wire.ReportShard.Matches(frame)
}

func dropServiceRequest(_ *Liar, exchange *Exchange) verdict {
	return dropIf(isServiceRequest(exchange.Request))
}

func dropSeatRequest(_ *Liar, exchange *Exchange) verdict {
	return dropIf(isSeatRequest(exchange.Request))
}
