package ledger

import "example.com/cohortnet/internal/format/certificate"

// KeepReachableSeat gives claim the admitted address and seat key of its key, while that key is reachable with seatKey.
// Granting the claim then leaves the roster unchanged.
func (l *Ledger) KeepReachableSeat(claim *Claim, seatKey certificate.PublicKey) {
	if admitted := l.GetAdmission(claim.Key); admitted.Reachable && isEqualOptional(admitted.SeatKey, &seatKey) {
		claim.Address, claim.SeatKey = l.state.Members[claim.Key].Address, admitted.SeatKey
	}
}
